package io.tierflow.storage.state.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpaceBudgetTest {
  /** The minimum of free space is 1600, of which compactions leave 400. */
  @ParameterizedTest
  @CsvSource({"2200, 1000, 500", "1210, 10, 200", "1000, 0, 500", "50, 0, 25"})
  void avoidsTheMinimumOfFreeSpaceUntilTheNodeIsBelowIt(
      long availableBytes, long spareBytes, long expectedTargetBytes) {
    assertThat(SpaceBudget.divideSpace(availableBytes, spareBytes, 1600))
        .isEqualTo(new SpaceBudget(expectedTargetBytes, availableBytes));
  }
}
