package io.tierflow.storage.state.compaction;

import static io.tierflow.storage.state.compaction.CompactionPacer.MIN_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionPacerTest {
  @Test
  void keepsTheMinimumRateWithoutBacklog() {
    assertThat(computeRate()).isEqualTo(MIN_BYTES_PER_SECOND);
    assertThat(computeRate(8, 8, 8, 8)).isEqualTo(MIN_BYTES_PER_SECOND);
  }

  @Test
  void compactsSynchronizedGroupsFasterThanStaggeredOnes() {
    assertThat(computeRate(20, 20, 20, 20)).isGreaterThan(2 * computeRate(5, 10, 15, 20));
  }

  @Test
  void exceedsWhatACoreCanCompactBeforeOneBusyGroupStopsFlushes() {
    assertThat(computeRate(44, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)).isGreaterThan(1L << 30);
  }

  private static long computeRate(int... sortedRunCounts) {
    return CompactionPacer.computeBytesPerSecond(IntStream.of(sortedRunCounts));
  }
}
