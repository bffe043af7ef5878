package io.tierflow.partition.backup;

import io.tierflow.partition.command.PartitionState;
import io.tierflow.protocol.schema.ArchiveReport;
import io.tierflow.protocol.schema.ArchiveState;
import io.tierflow.protocol.schema.Metadata;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the cuts that the control leader asks for to the log archive. It has no part in a
 * commit: it reads the Raft log afterwards, from the position in the archive's last record.
 */
public final class ArchiveSource {
  private final PartitionState state;
  private final Runnable onProgress;
  private @Nullable CutUpload upload;

  public ArchiveSource(PartitionState state, Runnable onProgress) {
    this.state = state;
    this.onProgress = onProgress;
  }

  /** Whether the next record continues from a position in each log. */
  public static boolean needsLog(Metadata metadata) {
    ArchiveState archive = metadata.getBackups().getArchive();
    return archive.getStartSequence() != 0 && !archive.getIsComplete();
  }

  public void advanceArchive() {
    Metadata metadata = state.environment.metadata;
    long cutCheckpoint = metadata.getBackups().getArchive().getCutCheckpoint();
    if (upload != null && upload.getCutCheckpoint() != cutCheckpoint) {
      close();
    }
    if (upload != null) {
      upload.readLog();
      return;
    }
    if (!needsLog(metadata)) {
      state.session.retainEntries(Long.MAX_VALUE);
    }
    if (cutCheckpoint != 0) {
      upload = new CutUpload(state, metadata, onProgress);
      upload.start();
    }
  }

  public void onSessionProgress() {
    if (upload != null) {
      upload.readLog();
    }
  }

  public Optional<ArchiveReport> createReport() {
    return Optional.ofNullable(upload).map(CutUpload::createReport);
  }

  public void close() {
    if (upload != null) {
      upload.close();
      upload = null;
    }
  }
}
