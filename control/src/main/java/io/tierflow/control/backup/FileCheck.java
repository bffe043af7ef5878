package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Runs reads of files concurrently and through outages, up to the first invalid file. */
final class FileCheck {
  private final ArchiveClient archive;
  private final List<ArchiveClient.Action> reads;
  private final ObjIntConsumer<String> onEnded;
  private int startedCount;
  private int pendingCount;

  /** The index of the first read that is known to fail, or the number of reads. */
  private int endIndex;

  private String problem = "";

  /** {@code onEnded} gets the first problem, if any, and the number of reads before it. */
  FileCheck(
      ArchiveClient archive, List<ArchiveClient.Action> reads, ObjIntConsumer<String> onEnded) {
    this.archive = archive;
    this.reads = reads;
    this.onEnded = onEnded;
    endIndex = reads.size();
  }

  void startReads() {
    while (startedCount < endIndex && pendingCount < Purpose.CHECK.getThreadCount()) {
      int index = startedCount++;
      pendingCount++;
      archive.callUntilAnswered(
          ArchiveClient.toCall(reads.get(index)),
          _ -> endRead(),
          failure -> {
            if (index < endIndex) {
              endIndex = index;
              problem = failure;
            }
            endRead();
          });
    }
    if (pendingCount == 0) {
      onEnded.accept(problem, endIndex);
    }
  }

  private void endRead() {
    pendingCount--;
    startReads();
  }
}
