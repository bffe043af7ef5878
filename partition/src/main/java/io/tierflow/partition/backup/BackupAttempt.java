package io.tierflow.partition.backup;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.BackupReport;
import io.tierflow.runtime.LoopContext;
import java.util.HexFormat;

/**
 * A base and the log that has committed since before it. Together they give the partition at the
 * cut of every checkpoint from that of the base on, without any pause.
 */
final class BackupAttempt {
  private final PartitionState state;
  private final BackupId backupId;
  private final long attemptId;
  private final Runnable onProgress;
  private final ArchiveClient archive;
  private final boolean includesDefinitions;
  private final LogUpload log;
  private final BaseUpload base;
  private long begunCheckpoint;
  private long deliveredCheckpoint;

  BackupAttempt(PartitionState state, Backup backup, Runnable onProgress) {
    this.state = state;
    this.onProgress = onProgress;
    backupId = BackupId.parse(backup.getId()).orElseThrow();
    LoopContext context = state.environment.context;
    // Terms repeat after the restore of a disk, so they would not keep the objects apart.
    attemptId = context.random().nextLong();
    archive =
        state.environment.archives.openClient(
            context.loop(), backup.getSettings().getLocation(), ArchiveAccess.Purpose.BACKUP);
    includesDefinitions = state.counters.retainsDefinitions;
    ObjectWriter writer =
        new ObjectWriter(
            archive,
            repository -> repository.getBackup(backupId),
            "partition-" + state.getPartitionId() + "/" + HexFormat.of().toHexDigits(attemptId));
    log = new LogUpload(state, writer);
    base =
        new BaseUpload(
            state,
            writer,
            includesDefinitions,
            backup.getSettings().getBytesPerSecond(),
            onProgress);
  }

  void start() {
    archive.callUntilSuccess(
        ArchiveClient.toCall(repository -> repository.getBackup(backupId).requireMarker()),
        _ -> {
          log.start();
          base.start();
        });
  }

  boolean canComplete(Backup backup) {
    return backup.getId().equals(backupId.toString())
        && includesDefinitions == state.counters.retainsDefinitions
        && !log.hasOverflowed();
  }

  void setCut(long checkpoint) {
    log.setCut(checkpoint);
  }

  /** Does nothing until the base is stored, and the log up to the end of the cut. */
  void deliverCut(long checkpoint) {
    if (checkpoint <= begunCheckpoint || !base.isStored() || base.getCheckpoint() > checkpoint) {
      return;
    }
    PartitionBackup tail = log.findCut(checkpoint);
    if (tail == null) {
      return;
    }
    begunCheckpoint = checkpoint;
    PartitionBackup.Builder builder =
        base.getResult().toBuilder()
            .setPartitionId(state.getPartitionId())
            .setCheckpoint(checkpoint)
            .setNextTimeMillis(tail.getNextTimeMillis())
            .addAllLog(tail.getLogList());
    if (tail.hasHeader()) {
      builder.setHeader(tail.getHeader());
    }
    if (tail.hasDirectory()) {
      builder.setDirectory(tail.getDirectory());
    }
    PartitionBackup part = builder.build();
    archive.callUntilSuccess(
        ArchiveClient.toCall(repository -> repository.getBackup(backupId).writePart(part)),
        _ -> {
          deliveredCheckpoint = Math.max(deliveredCheckpoint, checkpoint);
          onProgress.run();
        });
  }

  BackupReport createReport() {
    BackupReport.Builder report =
        BackupReport.newBuilder()
            .setBackupId(backupId.toString())
            .setAttemptId(attemptId)
            .setCopiedBytes(base.getCopiedBytes())
            .setDeliveredCheckpoint(deliveredCheckpoint)
            .setNoticeTerm(state.pipeline.cutPauses.getNoticeTerm(deliveredCheckpoint))
            .setFailure(archive.getFailure());
    if (base.isStored()) {
      report.setBaseCheckpoint(base.getCheckpoint());
    }
    return report.build();
  }

  void close() {
    archive.close();
    log.close();
    base.close();
  }
}
