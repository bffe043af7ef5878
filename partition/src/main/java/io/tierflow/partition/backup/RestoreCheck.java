package io.tierflow.partition.backup;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.RestorePlan;
import io.tierflow.archive.schema.RestoreRecord;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.RestoreReport;
import io.tierflow.protocol.schema.SlotRange;
import java.util.List;

/** Reads every object that a partition will load, and stores nothing. */
final class RestoreCheck {
  private final ArchiveClient archive;
  private final StepQueue steps;
  private final long lastSequence;
  private final Runnable onPassed;
  private RestoreRecord position = RestoreRecord.getDefaultInstance();
  private int pendingCount;

  RestoreCheck(ArchiveClient archive, Restore restore, List<SlotRange> slots, Runnable onPassed) {
    this.archive = archive;
    this.onPassed = onPassed;
    archive.detectUnreadableFiles();
    lastSequence = restore.getLastSequence();
    steps = new StepQueue(archive, restore, slots, position, this::verifySteps);
  }

  void verifySteps() {
    while (pendingCount < ArchiveClient.MAX_CONCURRENT_RESTORE_CALL_COUNT) {
      StepQueue.Item item = steps.pollItem(lastSequence);
      if (item == null) {
        break;
      }
      position = item.position();
      RestorePlan.Step step = item.step();
      if (step != null) {
        pendingCount++;
        archive.callUntilSuccess(
            ArchiveClient.toCall(
                repository -> steps.getFiles(repository, item).verifyObject(step.object())),
            _ -> {
              pendingCount--;
              verifySteps();
            });
      }
    }
    if (hasPassed()) {
      onPassed.run();
    }
  }

  /** The failure refuses the restore, unlike an outage. */
  void describeProgress(RestoreReport.Builder report) {
    steps.describeProgress(position, report);
    report
        .setIsChecked(hasPassed())
        .setSequence(position.getSequence())
        .setFailure(archive.getPermanentFailure())
        .setDelay(archive.getFailure());
  }

  void close() {
    archive.close();
  }

  private boolean hasPassed() {
    return pendingCount == 0 && steps.isAtEnd(lastSequence);
  }
}
