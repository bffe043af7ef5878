package io.tierflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tierflow.protocol.UnknownFormatException;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.testing.SimulatedFileStore;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogFormat.BatchHeader;
import io.tierflow.storage.log.LogFormat.SegmentHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Damage to a log that has already recycled segments. */
@Timeout(value = 50, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogDamageTest {
  private final LogFixture fixture = new LogFixture(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<LogEntry> entries = new ArrayList<>();
  private SimulatedFileStore backup;
  private List<String> segmentNames;

  @BeforeEach
  void writeLog() {
    GroupLog group = fixture.openGroup(1);
    entries.addAll(fixture.appendEntries(group, 150));
    group.setFlushedIndex(150);
    fixture.runBackgroundTasks();
    entries.addAll(fixture.appendEntries(group, 33));
    fixture.runBackgroundTasks();
    assertThat(group.getBaseIndex()).isPositive();
    entries.subList(0, (int) group.getBaseIndex()).clear();
    // The restart appends an empty batch, so that no entry is in the last one.
    fixture.restartProcess();
    fixture.runBackgroundTasks();
    backup = fixture.files.createCopy();
    segmentNames = fixture.listSegmentNames();
  }

  @Test
  void bitFlipIsReportedOrChangesNothing() {
    int reportedCount = 0;
    for (int trial = 0; trial < 3000; trial++) {
      fixture.files.restoreFrom(backup);
      fixture.files.flipRandomBit();
      reportedCount += isDamageReported() ? 1 : 0;
    }
    assertThat(reportedCount).isBetween(1000, 2999);
  }

  @Test
  void overwrittenRangeIsReportedOrChangesNothing() {
    for (int trial = 0; trial < 1000; trial++) {
      fixture.files.restoreFrom(backup);
      byte[] bytes = new byte[1 + random.nextInt(60)];
      if (random.nextBoolean()) {
        random.nextBytes(bytes);
      }
      try (FileStore.File file =
          fixture.files.openFile(segmentNames.get(random.nextInt(segmentNames.size() - 2)))) {
        file.write(random.nextLong(file.getSize()), ByteBuffer.wrap(bytes));
      }
      isDamageReported();
    }
  }

  @Test
  void missingSegmentIsReportedUnlessUnused() {
    for (String name : segmentNames) {
      fixture.files.restoreFrom(backup);
      fixture.files.deleteFile(name);
      assertThat(isDamageReported()).as(name).isEqualTo(!name.equals(segmentNames.getLast()));
    }
  }

  @Test
  void missingNewestSegmentsAreReported() {
    segmentNames.reversed().subList(0, 2).forEach(fixture.files::deleteFile);
    assertThat(isDamageReported()).isTrue();
  }

  @Test
  void truncatedSegmentIsReported() {
    for (String name : segmentNames) {
      for (int sizeBytes : List.of(0, 10, 64, 1000, 4095)) {
        fixture.files.restoreFrom(backup);
        fixture.files.openFile(name).truncate(sizeBytes);
        assertThat(isDamageReported()).as("%s at %d", name, sizeBytes).isTrue();
      }
    }
  }

  @Test
  void segmentOfAnotherDiskIsReported() {
    assertThatThrownBy(() ->
            RecoveredLog.recoverLog(
                fixture.files, LogFixture.SETTINGS, LogFixture.DISK_ID + 1, Runnable::run))
        .isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void readReportsDamageAfterRecovery() {
    fixture.files.flipBit(segmentNames.get(1), 64 + 150, 0);
    assertThatThrownBy(() -> fixture.readAllEntries(fixture.openGroup(1)))
        .isInstanceOf(DamagedDiskException.class);
  }

  /** Valid checksums take the random bytes past the checks that stop accidental damage. */
  @Test
  void fuzzedBatchWithValidChecksumIsAcceptedOrReported() {
    SegmentHeader segment = new SegmentHeader(LogFixture.DISK_ID, 1, 4096, 64);
    int reportedCount = 0;
    for (int trial = 0; trial < 5000; trial++) {
      ByteBuffer batch = createFuzzedBatch();
      int bodyBytes =
          random.nextInt(20) == 0
              ? random.nextInt() >> random.nextInt(24)
              : batch.limit() - LogFormat.BATCH_HEADER_BYTES;
      int checksum = LogFormat.computeChecksum(batch, LogFormat.BATCH_HEADER_BYTES);
      LogFormat.encodeBatchHeader(batch, segment, 64, new BatchHeader(bodyBytes, checksum, false));
      fixture.files.wipeFiles();
      new SegmentFiles(fixture.files, LogFixture.SETTINGS, LogFixture.DISK_ID)
          .createSegment(1)
          .file
          .write(64, batch);
      Throwable failure =
          catchThrowable(() -> {
            fixture.restartProcess();
            fixture.readAllEntries(fixture.openGroup(1));
          });
      if (failure != null) {
        assertThat(failure)
            .as("trial %d", trial)
            .isInstanceOfAny(DamagedDiskException.class, UnknownFormatException.class);
        reportedCount++;
      }
    }
    assertThat(reportedCount).isBetween(500, 4900);
  }

  private ByteBuffer createFuzzedBatch() {
    ByteBuffer batch = ByteBuffer.allocate(2048).position(LogFormat.BATCH_HEADER_BYTES);
    for (int index = 1; index <= 6; index++) {
      RecordType type =
          random.nextInt(4) > 0 ? RecordType.ENTRY : RecordType.values()[random.nextInt(7)];
      long entryIndex = random.nextInt(8) > 0 ? index : random.nextLong() >> random.nextInt(64);
      LogFormat.encodeRecord(
          batch, LogRecord.ofEntry(type, 1, fixture.createEntry(entryIndex, 1, 5)));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      batch.put(random.nextInt(batch.position()), (byte) random.nextInt());
    }
    return batch.flip();
  }

  /** Fails if the log opens with other contents than it had. */
  private boolean isDamageReported() {
    try {
      fixture.restartProcess();
    } catch (DamagedDiskException e) {
      return true;
    }
    assertThat(fixture.readAllEntries(fixture.openGroup(1))).isEqualTo(entries);
    return false;
  }
}
