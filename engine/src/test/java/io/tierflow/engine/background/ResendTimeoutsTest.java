package io.tierflow.engine.background;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.outbox.ResendTimeouts;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResendTimeoutsTest {
  private final ResendTimeouts timeouts = new ResendTimeouts();

  @ParameterizedTest
  @CsvSource({"0, 40", "10, 40", "30, 120", "125, 500", "9223372036854775807, 500"})
  void firstTimeoutIsFourRoundTripsWithinTheBounds(long delayMillis, long expectedMillis) {
    timeouts.recordAnswer(1, delayMillis);

    assertThat(timeouts.getFirstTimeoutMillis(1)).isEqualTo(expectedMillis);
  }

  @Test
  void partitionWithoutAnAnswerHasTheMaximumTimeout() {
    timeouts.recordAnswer(1, 1);

    assertThat(timeouts.getFirstTimeoutMillis(2)).isEqualTo(ResendTimeouts.MAX_TIMEOUT_MILLIS);
  }

  @Test
  void estimateFallsAtOnceAndRisesByOneStepPerAnswer() {
    timeouts.recordAnswer(1, 400);
    timeouts.recordAnswer(1, 16);
    assertThat(timeouts.getFirstTimeoutMillis(1)).isEqualTo(64);

    timeouts.recordAnswer(1, 10_000);
    assertThat(timeouts.getFirstTimeoutMillis(1)).isEqualTo(76);
  }

  @Test
  void estimateOfZeroRisesToALastingDelay() {
    timeouts.recordAnswer(1, 0);
    for (int answerCount = 0; answerCount < 40; answerCount++) {
      timeouts.recordAnswer(1, 100);
    }

    assertThat(timeouts.getFirstTimeoutMillis(1)).isEqualTo(400);
  }

  @Test
  void eachResendWaitsLongerUpToTheMaximum() {
    assertThat(LongStream.iterate(40, ResendTimeouts::getNextTimeoutMillis).limit(9))
        .containsExactly(40L, 60L, 90L, 135L, 202L, 303L, 454L, 500L, 500L);
  }
}
