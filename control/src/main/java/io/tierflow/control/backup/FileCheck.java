package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.UnreadableFileException;
import java.util.List;

/**
 * Runs reads of files concurrently and through outages, up to the first invalid or unreadable file.
 */
final class FileCheck {
  interface Listener {
    /**
     * @param problem the first one, or the empty string
     * @param intactCount the number of reads before it
     * @param isUnreadable whether the store fails to serve that file, which may be intact
     */
    void onEnded(String problem, int intactCount, boolean isUnreadable);
  }

  private final ArchiveClient archive;
  private final List<ArchiveClient.Action> reads;
  private final Listener listener;
  private int startedCount;
  private int pendingCount;

  /** The index of the first read that is known to fail, or the number of reads. */
  private int endIndex;

  private String problem = "";
  private boolean isUnreadable;

  FileCheck(ArchiveClient archive, List<ArchiveClient.Action> reads, Listener listener) {
    this.archive = archive;
    this.reads = reads;
    this.listener = listener;
    endIndex = reads.size();
  }

  void startReads() {
    while (startedCount < endIndex && pendingCount < Purpose.CHECK.getThreadCount()) {
      int index = startedCount++;
      pendingCount++;
      archive.runUntilAnswered(
          reads.get(index),
          this::endRead,
          failure -> {
            if (index < endIndex) {
              endIndex = index;
              problem = ArchiveClient.describeFailure(failure);
              isUnreadable = failure instanceof UnreadableFileException;
            }
            endRead();
          });
    }
    if (pendingCount == 0) {
      listener.onEnded(problem, endIndex, isUnreadable);
    }
  }

  private void endRead() {
    pendingCount--;
    startReads();
  }
}
