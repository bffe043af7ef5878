package io.tierflow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelClockTest {
  private static final long SECONDS = 1_900_000_000;

  @Test
  void readsTheKernelsTimeAndErrorBound() {
    long startSeconds = Instant.now().getEpochSecond();
    KernelClock clock = KernelClock.readState();
    assumeTrue(clock.epochSeconds() != 0, "a sandbox refuses adjtimex");

    assertThat(clock.epochSeconds()).isBetween(startSeconds, Instant.now().getEpochSecond());
    assertThat(clock.maxErrorMicros()).isBetween(0L, 16_000_000L);
  }

  @ParameterizedTest
  @CsvSource({"50000,999,true", "16000000,0,false", "50000,3500000,false", "50000,-60000,false"})
  void verifiesOnlyItsOwnSynchronizedTime(long maxErrorMicros, long shiftMillis, boolean expected) {
    assertThat(new KernelClock(SECONDS, maxErrorMicros).verifiesTime(SECONDS * 1000 + shiftMillis))
        .isEqualTo(expected);
  }
}
