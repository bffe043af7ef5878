package io.tierflow.partition.backup;

import io.tierflow.partition.command.PartitionState;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.BackupReport;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs this term's attempts at the backup that the metadata lists as running. */
public final class BackupSource {
  private final PartitionState state;
  private final BooleanSupplier hasPendingReclamation;
  private final Runnable onProgress;
  private @Nullable BackupAttempt attempt;

  public BackupSource(
      PartitionState state, BooleanSupplier hasPendingReclamation, Runnable onProgress) {
    this.state = state;
    this.hasPendingReclamation = hasPendingReclamation;
    this.onProgress = onProgress;
  }

  public void advanceBackup() {
    Backup backup = state.environment.metadata.getBackups().getRunning();
    if (attempt != null && !attempt.canComplete(backup)) {
      close();
    }
    if (!backup.getIsPrepared()) {
      return;
    }
    if (attempt == null) {
      attempt = new BackupAttempt(state, backup, onProgress);
      attempt.start();
    }
    attempt.setCut(backup.getCutCheckpoint());
    // A reclamation decides whether the backup must include the definitions.
    if (backup.getCutCheckpoint() != 0 && !hasPendingReclamation.getAsBoolean()) {
      attempt.deliverCut(backup.getCutCheckpoint());
    }
  }

  public Optional<BackupReport> createReport() {
    return Optional.ofNullable(attempt).map(BackupAttempt::createReport);
  }

  public void close() {
    if (attempt != null) {
      attempt.close();
      attempt = null;
    }
  }
}
