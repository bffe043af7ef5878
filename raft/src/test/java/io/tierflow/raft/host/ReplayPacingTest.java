package io.tierflow.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 returns, and the leader's log still has the 20 MB that it has missed. */
class ReplayPacingTest {
  private static final int BYTES_PER_SECOND = 4_000_000;
  private static final int ENTRY_BYTES = 100_000;

  private final TestCluster cluster =
      TestCluster.start(1, TestCluster.SETTINGS.withSnapshotBytesPerSecond(BYTES_PER_SECOND), 3);
  private final TestNode leader = cluster.getNode(0);
  private final TestNode absent = cluster.getNode(2);

  @BeforeEach
  void writeDuringAbsence() {
    cluster.nodes.forEach(node -> node.logStorage.setRetainedEntryCount(Integer.MAX_VALUE));
    cluster.setLoadEnabled(false);
    absent.killProcess();
    for (int i = 0; i < 200; i++) {
      writeEntry(5);
    }
    cluster.runForMillis(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayRunsAtTheThrottledRate(boolean isCongested) {
    leader.settleThrottle(isCongested);
    long expectedMillis = 200L * ENTRY_BYTES * 1000 / BYTES_PER_SECOND * (isCongested ? 8 : 1);
    absent.start();
    cluster.runForMillis(expectedMillis * 8 / 10);
    assertThat(getLag()).isPositive();
    cluster.runForMillis(expectedMillis * 3 / 10);
    assertThat(getLag()).isZero();
  }

  @Test
  void slowPeerHasOneSmallReadInFlight() {
    AtomicLong matchIndex = new AtomicLong();
    AtomicLong maxInFlightCount = new AtomicLong();
    cluster.network.addFilter((fromNodeId, toNodeId, envelope) -> {
      RaftMessage message = envelope.getRaft();
      if (fromNodeId == 2) {
        matchIndex.accumulateAndGet(message.getFollowerStatus().getMatchIndex(), Math::max);
      }
      if (toNodeId != 2 || message.getAppend().getEntriesCount() == 0) {
        return SimulatedNetwork.Filter.PASS;
      }
      long lastIndex = message.getAppend().getEntriesList().getLast().getIndex();
      maxInFlightCount.accumulateAndGet(lastIndex - matchIndex.get(), Math::max);
      return TimeUnit.MILLISECONDS.toNanos(90);
    });
    absent.start();
    cluster.runForMillis(2_000);
    maxInFlightCount.set(0);
    cluster.runForMillis(2_000);
    assertThat(maxInFlightCount.get()).isBetween(1L, 3L);
  }

  @Test
  void replayEndsOnALossyNetwork() {
    cluster.network.setLossProbability(0.1);
    absent.start();
    cluster.runForMillis(30_000);
    assertThat(getLag()).isZero();
  }

  @Test
  void replayEndsUnderWritesAtFiveTimesTheLimit() {
    absent.start();
    for (int i = 0; i < 1_200; i++) {
      writeEntry(5);
    }
    assertThat(getLag()).isLessThan(10);
  }

  @Test
  void commitThatNeedsThePeerDoesNotWaitForTheLimit() {
    leader.settleThrottle(true);
    absent.start();
    cluster.waitUntil(
        "node 2 votes", () -> absent.getStatus() != null && absent.getStatus().admitted());
    assertThat(getLag()).isGreaterThan(100);
    cluster.dropMessages(message -> message.hasAppend() && message.getReceiver().getNodeId() == 1);
    long commitIndex = leader.getStatus().commitIndex();
    writeEntry(0);
    cluster.scheduler.waitUntil(
        "the entry commits",
        () -> leader.getStatus().commitIndex() > commitIndex,
        Duration.ofSeconds(2));
  }

  private void writeEntry(int pauseMillis) {
    leader.executeTask(
        () -> cluster.getGroup().proposeWrite(leader.sessionsByGroupId.get(0), ENTRY_BYTES));
    cluster.runForMillis(pauseMillis);
  }

  private long getLag() {
    ReplicaStatus status = absent.getStatus();
    return leader.getStatus().appliedIndex() - status.appliedIndex();
  }
}
