package io.tierflow.storage.log;

import static java.util.stream.Collectors.toMap;

import io.tierflow.runtime.FileStore;
import io.tierflow.storage.disk.DamagedDiskException;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A log that has been read and checked, and to which nothing has been written yet. */
public final class RecoveredLog {
  final SegmentFiles files;
  final LogIndex index;
  final @Nullable Segment unusedSegment;

  RecoveredLog(SegmentFiles files, LogIndex index, @Nullable Segment unusedSegment) {
    this.files = files;
    this.index = index;
    this.unusedSegment = unusedSegment;
  }

  /**
   * Reads the log in {@code files}, or creates one if there is none. Blocks until everything that
   * it has read is durable.
   *
   * @param scanPool reads several segments at a time, or runs each task on the calling thread
   * @throws DamagedDiskException if synced data is corrupt or missing, or has another disk id
   */
  public static RecoveredLog recoverLog(
      FileStore files, LogSettings settings, long diskId, Executor scanPool) {
    return LogRecovery.recoverLog(new SegmentFiles(files, settings, diskId), scanPool);
  }

  public Map<Integer, Long> getBaseIndexesByGroupId() {
    return index.getGroups().entrySet().stream()
        .collect(toMap(Map.Entry::getKey, group -> group.getValue().state.getBaseIndex()));
  }

  /** Only for a log that no {@link WriteAheadLog} has taken over. */
  public void closeFiles() {
    index.getSegments().forEach(segment -> segment.file.close());
    if (unusedSegment != null) {
      unusedSegment.file.close();
    }
  }
}
