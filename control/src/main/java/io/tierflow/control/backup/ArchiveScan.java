package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.InvalidBackupException;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.protocol.schema.Restore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The next records after a standby's point.
 *
 * @param endSequence that of the record after {@code records}
 * @param obstacle why that record will never continue them, or the empty string
 * @param needsUpgrade whether that record has a higher feature level than the standby
 * @param hasFailedRead whether the store has failed the read of that record
 */
record ArchiveScan(
    List<ArchiveRecord> records,
    long endSequence,
    String obstacle,
    boolean needsUpgrade,
    boolean hasFailedRead) {
  private static final int MAX_POINT_COUNT = 64;

  private ArchiveScan(
      List<ArchiveRecord> records, long endSequence, String obstacle, boolean needsUpgrade) {
    this(records, endSequence, obstacle, needsUpgrade, false);
  }

  /** Blocks. The primary has written all records up to {@code writtenSequence}. */
  static ArchiveScan readRecords(
      ArchiveFiles files, Restore restore, long writtenSequence, int maxLevel) {
    List<ArchiveRecord> records = new ArrayList<>();
    long sequence = Math.max(restore.getLastSequence() + 1, restore.getFirstSequence());
    for (int pointCount = 0; pointCount < MAX_POINT_COUNT; sequence++) {
      ArchiveRecord record;
      try {
        record =
            sequence <= writtenSequence ? files.readRecord(sequence) : files.findRecord(sequence);
      } catch (InvalidBackupException problem) {
        return new ArchiveScan(records, sequence, ArchiveClient.describeFailure(problem), false);
      } catch (IOException failure) {
        return new ArchiveScan(records, sequence, "", false, true);
      }
      if (record == null) {
        break;
      }
      if (!ArchiveFiles.isChainedFrom(record.getStartSequence(), restore.getFirstSequence())) {
        return new ArchiveScan(records, sequence, "the archive has stopped or has a gap", false);
      }
      if (record.getCut().getFeatureLevel() > maxLevel) {
        return new ArchiveScan(records, sequence, "", true);
      }
      records.add(record);
      pointCount += isPoint(record, restore) ? 1 : 0;
    }
    return new ArchiveScan(records, sequence, "", false);
  }

  /** A replay that ends before the backup's cut would undo some of its records. */
  static boolean isPoint(ArchiveRecord record, Restore restore) {
    return record.getCut().getCheckpoint() >= restore.getCheckpoint();
  }
}
