package io.tierflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PurgeWatermarkTest {
  @Test
  void followsTheSlowestSlot() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 4);
    long heldMillis = cluster.ledger.getTimeMillis() + 10_000;
    cluster.ledger.heldBoundBySlot.put(77, heldMillis);
    cluster.runSeconds(40);
    assertThat(cluster.getMetadata().getPurgeWatermarkMillis()).isEqualTo(heldMillis);

    cluster.ledger.heldBoundBySlot.clear();
    cluster.runSeconds(20);
    assertThat(cluster.getMetadata().getPurgeWatermarkMillis())
        .isGreaterThan(cluster.ledger.getTimeMillis() - 15_000);
  }

  @Test
  void standsStillWhileASlotIsReleasedAndNotAcquired() {
    TestCluster cluster = TestCluster.startCluster(2, 3, 1);
    long heldMillis = cluster.ledger.getTimeMillis();
    cluster.ledger.heldBoundBySlot.put(Slots.COUNT - 1, heldMillis);
    cluster.ledger.acquisitionsBlocked = true;
    cluster.expectOk(TestCluster.createResize(2));
    cluster.runSeconds(30);
    assertThat(cluster.ledger.ownerBySlot[Slots.COUNT - 1]).isZero();
    cluster.getLeader(0).kill();
    cluster.runSeconds(30);
    assertThat(cluster.getMetadata().getPurgeWatermarkMillis()).isLessThanOrEqualTo(heldMillis);

    cluster.ledger.acquisitionsBlocked = false;
    cluster.runSeconds(30);
    assertThat(cluster.getMetadata().getPurgeWatermarkMillis()).isEqualTo(heldMillis);
  }

  @Test
  void advancesDuringAResize() {
    TestCluster cluster = TestCluster.startCluster(3, 3, 4);
    cluster.ledger.bytesPerSlot = 1 << 20;
    cluster.expectOk(TestCluster.createResize(8));
    cluster.runSeconds(40);

    assertThat(cluster.getMetadata().hasResize()).isTrue();
    assertThat(cluster.getMetadata().getPurgeWatermarkMillis())
        .isGreaterThan(cluster.ledger.getTimeMillis() - 20_000);
  }

  /** A delivery passes its match time from slot to slot, and the reports sample at other times. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsABoundThatPassesBetweenPartitions(long seed) {
    TestCluster cluster = TestCluster.startCluster(seed, 3, 2);
    cluster.network.setLossProbability(0.05);
    long heldMillis = cluster.ledger.getTimeMillis();
    cluster.ledger.heldBoundBySlot.put(0, heldMillis);
    for (int slot = 0, count = 0; count < 12; count++) {
      cluster.scheduler.runFor(
          Duration.ofMillis(cluster.scheduler.getRandom().nextInt(13_000, 18_000)));
      cluster.ledger.heldBoundBySlot.remove(slot);
      slot = Slots.COUNT - 1 - slot;
      cluster.ledger.heldBoundBySlot.put(slot, heldMillis);
    }

    assertThat(cluster.getMetadata().getPurgeWatermarkMillis()).isEqualTo(heldMillis);
  }
}
