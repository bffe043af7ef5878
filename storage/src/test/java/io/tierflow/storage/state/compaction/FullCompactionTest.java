package io.tierflow.storage.state.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullCompactionTest {
  private static final long FILE_BYTES = 100;

  /** Ten files that share their boundary keys, as a range deletion makes them do. */
  private static final SortedRun JOINED_RUN =
      new SortedRun(
          6,
          IntStream.range(0, 10)
              .mapToObj(index -> createFile(FILE_BYTES, 10 * index, 10 * index + 10, 0))
              .toList());

  private static final SortedRun SMALL_RUN =
      new SortedRun(
          5,
          IntStream.range(0, 10)
              .mapToObj(index -> createFile(5, 10 * index, 10 * index + 9, 0))
              .toList());

  @Test
  void rewritesJoinedFilesOnceForAllSourceFilesThatFit() {
    FullCompaction pass = new FullCompaction(FILE_BYTES, _ -> true, false);
    TableLayout layout = new TableLayout(List.of(SMALL_RUN, JOINED_RUN));

    assertThat(pass.selectStep(layout, new SpaceBudget(200, 2000)))
        .isEqualTo(new Compaction(layout.getFiles(), 6, FILE_BYTES, 1050));
  }

  @Test
  void reservesNothingForFilesThatTheStepDeletes() {
    FullCompaction pass = new FullCompaction(FILE_BYTES, _ -> false, false);
    TableLayout layout = new TableLayout(List.of(SMALL_RUN, JOINED_RUN));

    assertThat(pass.selectStep(layout, new SpaceBudget(200, 400)))
        .returns(0L, Compaction::requiredBytes);
  }

  @Test
  void skipsOversizedFilesWhoseDeletionsAreInANewerRun() {
    FullCompaction pass = new FullCompaction(FILE_BYTES, _ -> false, false);
    SortedRun deletions = new SortedRun(0, List.of(createFile(500, 0, 100, 1000)));
    TableLayout layout = new TableLayout(List.of(deletions, SMALL_RUN, JOINED_RUN));

    assertThat(pass.selectStep(layout, new SpaceBudget(200, 400))).isNull();
    assertThat(pass.hasSkippedFiles()).isTrue();
  }

  /** The live half exceeds the budget too, so one merge of all runs cannot replace the steps. */
  @Test
  @ExpectedFailure(message = "step for the joined files")
  void reclaimsHalfOfJoinedFilesThatExceedTheFreeSpace() {
    SortedRun separateRun =
        new SortedRun(
            6,
            IntStream.range(0, 10)
                .mapToObj(index -> createFile(FILE_BYTES, 10 * index, 10 * index + 9, 0))
                .toList());
    assertThat(selectStepForDeletedHalf(separateRun)).as("step for separate files").isNotNull();

    assertThat(selectStepForDeletedHalf(JOINED_RUN)).as("step for the joined files").isNotNull();
  }

  private static Compaction selectStepForDeletedHalf(SortedRun oldestRun) {
    SortedRun deletions =
        new SortedRun(
            5,
            IntStream.range(0, 10)
                .mapToObj(index -> createFile(5, 10 * index, 10 * index + 9, 5))
                .toList());
    return new FullCompaction(FILE_BYTES, _ -> true, false)
        .selectStep(new TableLayout(List.of(deletions, oldestRun)), new SpaceBudget(200, 400));
  }

  private static TableFile createFile(
      long sizeBytes, int firstKey, int lastKey, int deletionCount) {
    return new TableFile(
        sizeBytes + "-" + firstKey,
        sizeBytes,
        ByteString.copyFrom(new byte[] {(byte) firstKey}),
        ByteString.copyFrom(new byte[] {(byte) lastKey}),
        deletionCount + 10,
        deletionCount);
  }
}
