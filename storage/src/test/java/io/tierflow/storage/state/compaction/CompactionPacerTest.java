package io.tierflow.storage.state.compaction;

import static io.tierflow.storage.state.compaction.CompactionPacer.MIN_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** A store of 1,000 bytes is read with twice the mean garbage, and written without it. */
  @ParameterizedTest
  @CsvSource({"10, 750", "0.2, 400", "0.1, 200"})
  void reclaimsGarbageAtLeastAsFastAsFlushesCreateIt(double spareRatio, long garbageBytes) {
    assertThat(CompactionPacer.computeReclaimRate(garbageBytes, spareRatio))
        .isBetween(2_000 + garbageBytes, 2 * (2_000 + garbageBytes));
  }

  private static long computeRate(int... sortedRunCounts) {
    return CompactionPacer.computeBytesPerSecond(IntStream.of(sortedRunCounts));
  }
}
