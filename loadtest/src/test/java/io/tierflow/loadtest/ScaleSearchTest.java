package io.tierflow.loadtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalDouble;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScaleSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.07, 1, 1.2, 9.9})
  void endsWithinFivePercentOfTheCapacity(double capacity) {
    ScaleSearch search = new ScaleSearch();
    double highestSustained = 0;
    int stepCount = 0;
    for (OptionalDouble scale = OptionalDouble.of(1); scale.isPresent(); stepCount++) {
      boolean isSustained = scale.getAsDouble() <= capacity;
      highestSustained = isSustained ? scale.getAsDouble() : highestSustained;
      scale = search.chooseNextScale(scale.getAsDouble(), isSustained);
    }

    assertThat(highestSustained).isBetween(capacity / 1.05, capacity);
    assertThat(stepCount).isLessThanOrEqualTo(12);
  }
}
