package io.tierflow.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.HealthProbe;
import io.tierflow.protocol.schema.NodeHealth;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthPolicyTest {
  private static final long MILLISECOND = 1_000_000;
  private static final HealthSettings SETTINGS =
      new HealthSettings(
          100 * MILLISECOND,
          2_000 * MILLISECOND,
          50 * MILLISECOND,
          900 * MILLISECOND,
          10_000 * MILLISECOND);

  @ParameterizedTest
  @CsvSource({"74, false, DEGRADED", "74, true, HEALTHY", "500, true, DEGRADED"})
  void busiestNodeOfAnOverloadedClusterKeepsItsGroups(
      long delayMillis, boolean isOverloaded, NodeHealth expected) {
    HealthPolicy policy = new HealthPolicy(SETTINGS, () -> isOverloaded);
    HealthProbe peer = HealthProbe.newBuilder().setNodeDelayNanos(15 * MILLISECOND).build();
    NodeHealth health = NodeHealth.HEALTHY;

    for (int index = 0; index < 10; index++) {
      health =
          policy.updateHealth(
              index * SETTINGS.probeIntervalNanos(),
              delayMillis * MILLISECOND,
              List.of(peer, peer),
              2);
    }

    assertThat(health).isEqualTo(expected);
  }
}
