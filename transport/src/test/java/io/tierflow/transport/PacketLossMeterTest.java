package io.tierflow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacketLossMeterTest {
  private final PacketLossMeter meter = new PacketLossMeter();

  @Test
  void countsEachSmallWriteAsAPacketAndEachRetransmissionOnce() {
    IntStream.range(0, 50).forEach(_ -> meter.recordWrite(100));
    assertThat(meter.computeLoss(5, 1_000)).isEqualTo(0.1);
    assertThat(meter.computeLoss(5, 1_000)).isZero();
  }

  @Test
  void countsTheSegmentsOfALargeWrite() {
    meter.recordWrite(200_000);
    assertThat(meter.computeLoss(2, 1_000)).isEqualTo(0.01);
  }

  @Test
  void oneRetransmissionOnAnIdleConnectionIsNoTotalLoss() {
    assertThat(meter.computeLoss(1, 1_000)).isEqualTo(0.25);
  }
}
