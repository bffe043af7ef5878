package io.tierflow.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlignedClockTest {
  @Test
  void ticksFallOnMultiplesAndAreAboutOneIntervalApart() {
    for (long nowNanos = 0; nowNanos < 200; nowNanos++) {
      long delayNanos = AlignedClock.computeTickDelayNanos(nowNanos, 50);
      assertThat((nowNanos + delayNanos) % 50).isZero();
      assertThat(delayNanos).isBetween(25L, 75L);
    }
  }

  @Test
  void isInPhaseWithTheWallClock() {
    // The thread may be preempted between two readings, so the best of many pairs counts.
    long phaseErrorMillis =
        IntStream.range(0, 100).mapToLong(_ -> measurePhaseErrorMillis()).min().orElseThrow();

    assertThat(phaseErrorMillis).isLessThan(100);
  }

  private static long measurePhaseErrorMillis() {
    long offsetMillis = System.currentTimeMillis() - AlignedClock.getNanos() / 1_000_000;
    return Math.abs(Math.floorMod(offsetMillis + 1_500, 3_000) - 1_500);
  }
}
