package io.tierflow.storage.state.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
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
                .mapToObj(index -> createRun(index < 8 ? 0 : busyLevel, index))
                .toList());

    assertThat(MergePolicy.selectMerge(layout, 8, 10_000, 100, 500))
        .returns(expectedLevel, Compaction::outputLevel)
        .returns(expectedBytes, Compaction::requiredBytes);
  }

  private static SortedRun createRun(int level, int index) {
    ByteString key = ByteString.copyFromUtf8("key");
    return new SortedRun(level, List.of(new TableFile(index + ".sst", 100, key, key, 1, 0)));
  }
}
