package io.tierflow.engine.background;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResendTimeoutsTest {
  private final ResendTimeouts timeouts = new ResendTimeouts();

  @Test
  void aSlowPartitionAnswersBeforeAnyTimeoutUntilOneQuickAnswerResetsThem() {
    for (int index = 0; index < 50; index++) {
      timeouts.recordAnswer(1, 900);
    }
    long firstMillis = timeouts.getFirstTimeoutMillis(1);
    assertThat(firstMillis).isGreaterThan(2 * 900);
    assertThat(ResendTimeouts.getNextTimeoutMillis(firstMillis)).isEqualTo(firstMillis);

    timeouts.recordAnswer(1, 5);
    assertThat(timeouts.getFirstTimeoutMillis(1)).isLessThan(50);
  }
}
