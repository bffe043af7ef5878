package io.tierflow.node.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.raft.api.RaftSettings;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerLinkTest {
  /** A rolling restart that changes election-timeout runs both values at once. */
  @ParameterizedTest
  @ValueSource(longs = {90, 2_000, 9_000})
  void linkBetweenDifferentElectionTimeoutsHasNoDelay(long electionTimeoutMillis) {
    List<HealthSettings> settings =
        List.of(createSettings(450), createSettings(electionTimeoutMillis));
    List<PeerLink> links = settings.stream().map(PeerLink::new).toList();

    for (long nowNanos = 0; nowNanos < SECONDS.toNanos(10); nowNanos += MILLISECONDS.toNanos(1)) {
      for (int index = 0; index < 2; index++) {
        long intervalNanos = settings.get(index).probeIntervalNanos();
        if (nowNanos % intervalNanos == 0) {
          links.get(index).sampleDelay(nowNanos, intervalNanos, 0);
          links.get(1 - index).onProbe(links.get(index).createProbe(nowNanos).build(), nowNanos);
        }
      }
      for (PeerLink link : links) {
        assertThat(link.findReport(nowNanos)).as("report at %d ns", nowNanos).isNotNull();
        assertThat(link.createProbe(nowNanos).getLinkDelayNanos()).isZero();
      }
    }
  }

  private static HealthSettings createSettings(long electionTimeoutMillis) {
    return HealthSettings.create(
        RaftSettings.createDefault().withTimeouts(electionTimeoutMillis / 9, electionTimeoutMillis),
        HealthSettings.DEFAULT_SLOW_DELAY);
  }
}
