package io.tierflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.runtime.FileStore;
import io.tierflow.storage.disk.VerificationTask;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Half of each entry is a text that all entries have. */
class LogCompressionTest {
  private static final LogSettings SETTINGS = new LogSettings(4096, 32_768, 64);

  private final LogFixture fixture = new LogFixture(1, SETTINGS, 5);
  private final GroupLog group = fixture.openGroup(1);

  @Test
  void entriesAreCompressedOnlyFromFeatureLevel5() {
    LogFixture previous = new LogFixture(1, SETTINGS, 4);
    GroupLog previousGroup = previous.openGroup(1);
    List<LogEntry> entries = fixture.appendEntries(group, 80);
    for (LogEntry entry : entries) {
      previousGroup.appendEntry(entry);
      previous.syncSession();
    }

    assertThat(sumSegmentBytes(previous)).isGreaterThan(80 * 320);
    assertThat(sumSegmentBytes(fixture)).isLessThan(80 * 250);
    assertThat(fixture.readAllEntries(group)).isEqualTo(entries);
  }

  @Test
  void restartedLogReadsTheEntriesOfBothDictionariesOfASegment() {
    List<LogEntry> entries = new ArrayList<>(fixture.appendEntries(group, 5));
    fixture.restartProcess();
    GroupLog reopened = fixture.openGroup(1);
    entries.addAll(fixture.appendEntries(reopened, 5));

    assertThat(sumSegmentBytes(fixture)).isLessThan(SETTINGS.segmentBytes());
    assertThat(fixture.readAllEntries(reopened)).isEqualTo(entries);
  }

  /** Otherwise the memory of a read, and the time of a replay, would grow with the ratio. */
  @Test
  void readsAndTheRetentionCountTheSizeBeforeCompressionAlsoAfterARestart() {
    LogEntry.Builder entry =
        LogEntry.newBuilder().setTerm(1).setMutations(ByteString.copyFrom(new byte[1000]));
    for (int index = 1; index <= 300; index++) {
      group.appendEntry(entry.setIndex(index).build());
      fixture.syncSession();
    }
    fixture.restartProcess();
    GroupLog reopened = fixture.openGroup(1);
    AtomicReference<List<LogEntry>> result = new AtomicReference<>();

    reopened.readEntries(200, 5000, result::set);
    fixture.runBackgroundTasks();
    reopened.setRetainedIndex(300);
    reopened.setFlushedIndex(300);
    fixture.runBackgroundTasks();

    assertThat(result.get()).hasSize(5);
    assertThat(reopened.getBaseIndex()).isGreaterThan(300 - SETTINGS.retentionBytes() / 1000);
  }

  /** The last segment is never deleted, and would hold all of these entries. */
  @Test
  void highlyCompressibleEntriesDoNotOutlastTheRetention() {
    LogFixture large = new LogFixture(1, new LogSettings(64 << 10, 256 << 10, 64), 5);
    GroupLog log = large.openGroup(1);
    LogEntry.Builder entry =
        LogEntry.newBuilder().setTerm(1).setMutations(ByteString.copyFrom(new byte[10_000]));
    for (int index = 1; index <= 200; index++) {
      log.appendEntry(entry.setIndex(index).build());
      log.setRetainedIndex(index);
      log.setFlushedIndex(index);
      large.runBackgroundTasks();
    }

    assertThat((200 - log.getBaseIndex()) * 10_000).isLessThan(256 << 10);
  }

  @Test
  void eachFlippedByteIsReportedOrChangesNoEntry() {
    int dictionaryHitCount = 0;
    for (int offset = 64; offset < 1600; offset += 7) {
      LogFixture damaged = new LogFixture(1, SETTINGS, 5);
      GroupLog log = damaged.openGroup(1);
      List<LogEntry> entries = damaged.appendEntries(log, 6);
      List<Long> corruptIndexes = new ArrayList<>();
      log.setCorruptionListener(corruptIndexes::add);
      flipByte(damaged, offset);

      List<LogEntry> read = damaged.readAllEntries(log);

      assertThat(read).isEqualTo(entries.subList(0, read.size()));
      assertThat(corruptIndexes).isEqualTo(read.size() < 6 ? List.of(read.size() + 1L) : List.of());
      dictionaryHitCount += read.size() == 2 ? 1 : 0;
    }
    assertThat(dictionaryHitCount).as("the third entry and its dictionary").isGreaterThan(400 / 7);
  }

  private static void flipByte(LogFixture target, int offset) {
    try (FileStore.File file = target.files.openFile(target.listSegmentNames().getFirst())) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      file.read(offset, buffer);
      file.write(offset, buffer.put(0, (byte) ~buffer.get(0)).flip());
    }
  }

  private static long sumSegmentBytes(LogFixture source) {
    return source.log.listVerificationTasks().stream().mapToLong(VerificationTask::sizeBytes).sum();
  }
}
