package io.tierflow.partition.backup;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.DataFiles;
import io.tierflow.archive.RestorePlan;
import io.tierflow.archive.schema.RestoreRecord;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.RestoreReport;
import io.tierflow.protocol.schema.SlotRange;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a partition's plans in order, from a stored position on: those of the backup, and
 * then those of each record of the archive. It reads the plans ahead.
 */
final class StepQueue {
  /**
   * @param step null for a plan without steps
   * @param position the record to store with the step
   */
  record Item(RestorePlan.@Nullable Step step, RestoreRecord position) {}

  private static final class PlanRead {
    @Nullable RestorePlan plan;
  }

  private final ArchiveClient archive;
  private final BackupId backupId;
  private final int baseNumber;
  private final long firstSequence;
  private final List<SlotRange> slots;
  private final Runnable onPlanRead;
  private final ArrayDeque<PlanRead> reads = new ArrayDeque<>();

  /** Of the next plan to read. 0 is the backup. */
  private long nextSequence;

  private int nextStepIndex;
  private @Nullable RestorePlan basePlan;

  StepQueue(
      ArchiveClient archive,
      Restore restore,
      List<SlotRange> slots,
      RestoreRecord start,
      Runnable onPlanRead) {
    this.archive = archive;
    this.slots = slots;
    this.onPlanRead = onPlanRead;
    backupId = BackupId.parse(restore.getBackupId()).orElseThrow();
    baseNumber = restore.getBaseNumber();
    firstSequence = restore.getFirstSequence();
    nextSequence =
        start.getIsLoaded() ? getSequenceAfter(start.getSequence()) : start.getSequence();
    nextStepIndex = start.getIsLoaded() ? 0 : start.getNextStep();
  }

  /** Returns null while the next plan is being read, and after the record {@code lastSequence}. */
  @Nullable Item pollItem(long lastSequence) {
    while (nextSequence <= lastSequence && reads.size() < ArchiveClient.MAX_CONCURRENT_CALL_COUNT) {
      readPlan(nextSequence);
      nextSequence = getSequenceAfter(nextSequence);
    }
    RestorePlan plan = reads.isEmpty() ? null : reads.getFirst().plan;
    if (plan == null) {
      return null;
    }
    RestorePlan.Step step = plan.steps().isEmpty() ? null : plan.steps().get(nextStepIndex++);
    RestoreRecord.Builder position =
        RestoreRecord.newBuilder()
            .setBaseNumber(baseNumber)
            .setSequence(plan.sequence())
            .setCutMillis(plan.cutMillis())
            .setNextStep(nextStepIndex);
    if (nextStepIndex == plan.steps().size()) {
      position.setIsLoaded(true).addAllOrigins(plan.origins());
      reads.removeFirst();
      nextStepIndex = 0;
    }
    return new Item(step, position.build());
  }

  boolean isAtEnd(long lastSequence) {
    return reads.isEmpty() && nextSequence > lastSequence;
  }

  /** Thread-safe. Returns the files that have the object of {@code item}. */
  DataFiles getFiles(BackupRepository repository, Item item) {
    return item.position().getSequence() == 0
        ? repository.getBackup(backupId)
        : repository.getArchive(backupId.clusterId());
  }

  /** Sets the sizes of the backup's objects, as far as {@code position} and in all. */
  void describeProgress(RestoreRecord position, RestoreReport.Builder report) {
    if (basePlan != null && position.getBaseNumber() == baseNumber) {
      int stepCount = basePlan.steps().size();
      report
          .setDoneBytes(
              basePlan.sumSizeBytes(
                  position.getSequence() == 0 ? position.getNextStep() : stepCount))
          .setTotalBytes(basePlan.sumSizeBytes(stepCount));
    }
  }

  private long getSequenceAfter(long sequence) {
    return Math.max(sequence + 1, firstSequence);
  }

  private void readPlan(long sequence) {
    PlanRead read = new PlanRead();
    reads.add(read);
    archive.callUntilSuccess(
        repository ->
            sequence == 0
                ? RestorePlan.create(repository.getBackup(backupId).readManifest(), slots)
                : RestorePlan.create(
                    repository.getArchive(backupId.clusterId()).readRecord(sequence), slots),
        plan -> {
          read.plan = plan;
          basePlan = sequence == 0 ? plan : basePlan;
          onPlanRead.run();
        });
  }
}
