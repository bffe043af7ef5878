package io.tierflow.node.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.event.SearchCalls;
import io.tierflow.history.index.IndexMerge;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.protocol.Lineage;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.SearchAnswer;
import io.tierflow.protocol.schema.Timeline;
import io.tierflow.runtime.DiskSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class IndexCopyTest {
  /** Its first timeline ended at checkpoint 50. */
  private static final Metadata METADATA =
      Metadata.newBuilder()
          .setClusterId(7)
          .setCheckpoint(200)
          .addTimelines(Timeline.newBuilder().setId(1).setFirstCheckpoint(1))
          .addTimelines(
              Timeline.newBuilder().setId(2).setInheritedCheckpoint(50).setFirstCheckpoint(100))
          .build();

  private DiskSpace diskSpace = new DiskSpace(() -> 1L << 40, 0);

  @TempDir Path directory;

  @Test
  void waitsUntilTheCopyLeavesTheReserveOfTheDisk() throws Exception {
    writeEnds("former", 2, 110, 1);
    long reserveBytes = 1L << 30;
    AtomicInteger checkCount = new AtomicInteger();
    diskSpace =
        new DiskSpace(
            () -> checkCount.incrementAndGet() == 1 ? reserveBytes : 2 * reserveBytes,
            reserveBytes);

    copyIndex(-1);

    assertThat(checkCount).hasValueGreaterThan(1);
    assertThat(listInstanceKeys()).containsExactly(1L);
    assertThat(diskSpace.getReservedBytes()).isZero();
  }

  @Test
  void copiesAFileOfSeveralChunksAfterAFailure() throws Exception {
    writeEnds("former", 2, 110, LongStream.rangeClosed(1, 30_000).toArray());
    assertThat(Files.size(directory.resolve("former"))).isGreaterThan(1 << 20);

    copyIndex(1);

    assertThat(listInstanceKeys()).hasSize(30_000);
  }

  @ParameterizedTest
  @CsvSource({"110, 120", "120, 110"})
  void continuesTheNewerFileWithTheHistoryOfBoth(long formerCheckpoint, long ownCheckpoint)
      throws Exception {
    writeEnds("former", 2, formerCheckpoint, 1, 2);
    writeEnds("own", 2, ownCheckpoint, 2, 3);

    copyIndex(-1);

    assertThat(listInstanceKeys()).containsExactly(1L, 2L, 3L);
    assertThat(IndexMerge.readPosition(openDatabase("own")).cursor().getCheckpoint())
        .isEqualTo(120);
    assertThat(directory.resolve("own.copy")).doesNotExist();
  }

  @Test
  void omitsWhatARestoreOfAllDisksHasUndone() throws Exception {
    writeEnds("former", 1, 40, 1);
    writeEnds("former", 1, 150, 2);
    writeEnds("own", 2, 110, 3);

    copyIndex(-1);

    assertThat(listInstanceKeys()).containsExactly(1L, 3L);
  }

  @Test
  void keepsItsFileIfTheFormerNodeHasNoneOrADamagedOne() throws Exception {
    writeEnds("own", 2, 110, 3);

    copyIndex(-1);
    Files.writeString(directory.resolve("former"), "not a database ".repeat(1_000));
    copyIndex(-1);

    assertThat(listInstanceKeys()).containsExactly(3L);
  }

  @ParameterizedTest
  @CsvSource({"own, 120", "own, 105", "former, 120", "former, 105"})
  void keepsTheIntactFileIfTheMergeFindsAnAlteredRow(String damagedName, long damagedCheckpoint)
      throws Exception {
    writeEnds(damagedName.equals("own") ? "former" : "own", 2, 110, 1, 2);
    writeEnds(damagedName, 2, damagedCheckpoint, 2);
    try (Session session = new Session(openDatabase(damagedName).openWriter())) {
      session.executeUpdate(Sql.createSql("UPDATE history_instance SET business_id = 'altered'"));
      session.commitTransaction();
    }

    copyIndex(-1);

    assertThat(listInstanceKeys()).containsExactly(1L, 2L);
    assertThat(IndexMerge.readPosition(openDatabase("own")).cursor().getCheckpoint())
        .isEqualTo(110);
  }

  private void copyIndex(int failedCallIndex) {
    IndexCopy.Source source =
        new IndexCopy.Source() {
          private int callCount;

          @Override
          public void readChunk(long offset, Consumer<SearchAnswer> callback) {
            callback.accept(
                callCount++ == failedCallIndex
                    ? SearchCalls.NO_LOCAL_INDEX
                    : IndexCopy.readChunk(directory.resolve("former"), offset));
          }

          @Override
          public void finishCopy(Consumer<ControlResponse> callback) {
            callback.accept(
                ControlResponse.newBuilder().setStatus(ControlResponse.Status.OK).build());
          }
        };
    new IndexCopy(source, 1, directory.resolve("own"), METADATA, diskSpace).run();
  }

  private void writeEnds(String name, long timelineId, long checkpoint, long... instanceKeys)
      throws IOException {
    ReadResponse.Builder response = ReadResponse.newBuilder();
    for (long key : instanceKeys) {
      response
          .addEventsBuilder()
          .setId("%08d-%08d".formatted(checkpoint, key))
          .setCheckpoint(checkpoint)
          .setInstanceKey(key)
          .getInstanceBuilder()
          .setAction(Instance.Action.COMPLETED);
    }
    response
        .getResolvedBuilder()
        .setCursor(
            Lineage.createCursor(METADATA, checkpoint).toBuilder().setTimelineId(timelineId));
    RetentionLimits limits = new RetentionLimits(Duration.ofDays(1), Long.MAX_VALUE);
    try (IndexSink sink = IndexSink.openSink(openDatabase(name), limits)) {
      sink.writeResponses(List.of(response.build()));
    }
  }

  private List<Object> listInstanceKeys() throws SQLException {
    try (Session session = new Session(openDatabase("own").openReader(Duration.ofMinutes(1)))) {
      return session
          .queryValues(Sql.createSql("SELECT instance_key FROM history_instance ORDER BY 1"))
          .stream()
          .map(List::getFirst)
          .toList();
    }
  }

  private SqliteDatabase openDatabase(String name) {
    return new SqliteDatabase(directory.resolve(name));
  }
}
