package io.tierflow.storage.state.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergePolicyTest {
  /** Eight idle files of level 0 lie above one busy run. */
  @ParameterizedTest
  @CsvSource({"1, 0, 500", "2, 1, 800"})
  void limitsOnlyAMergeThatWritesOneFile(int busyLevel, int expectedLevel, long expectedBytes) {
    TableLayout layout =
        new TableLayout(
            IntStream.range(0, 9)
                .mapToObj(index -> createRun(index < 8 ? 0 : busyLevel, index, 100))
                .toList());

    assertThat(MergePolicy.selectMerge(layout, 8, 10_000, 100, 500))
        .returns(expectedLevel, Compaction::outputLevel)
        .returns(expectedBytes, Compaction::requiredBytes);
  }

  /** Each flushed file has 100 bytes. */
  @ParameterizedTest
  @CsvSource({
    "7, 700, true, true",
    "7, 1500, false, true",
    "18, 3800, false, true",
    "19, 3800, true, false",
    "7, 4000, false, false",
    "19, 4000, false, false"
  })
  void smallerMergesWaitOnlyForAFullCompactionThatIsDueWithinTwentyRuns(
      int flushCount, long oldestBytes, boolean isDue, boolean awaits) {
    TableLayout layout =
        new TableLayout(
            Stream.concat(
                    IntStream.range(0, flushCount).mapToObj(index -> createRun(0, index, 100)),
                    Stream.of(createRun(SortedRun.LAST_LEVEL, flushCount, oldestBytes)))
                .toList());

    assertThat(MergePolicy.isFullCompactionDue(layout)).isEqualTo(isDue);
    assertThat(MergePolicy.awaitsFullCompaction(layout)).isEqualTo(awaits);
  }

  private static SortedRun createRun(int level, int index, long sizeBytes) {
    ByteString key = ByteString.copyFromUtf8("key");
    return new SortedRun(level, List.of(new TableFile(index + ".sst", sizeBytes, key, key, 1, 0)));
  }
}
