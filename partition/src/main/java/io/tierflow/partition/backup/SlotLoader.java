package io.tierflow.partition.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.RestorePlan;
import io.tierflow.archive.schema.RestoreRecord;
import io.tierflow.archive.schema.SlotOrigin;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.engine.codec.Records;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.partition.host.ByteBudget;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.RestoreReport;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValueReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the objects of a partition's {@link RestorePlan}, and later copies them into its log.
 * Each entry holds the position after it, so a new leader continues there.
 */
final class SlotLoader {
  static final ByteString STORAGE_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("r"));

  private record UnappliedEntry(long index, ByteBudget.Reservation reservation) {}

  private static final class Download {
    ByteBudget.@Nullable Reservation reservation;
    MutationBatch.@Nullable Builder batch;
  }

  private final PartitionState state;
  private final long restoreId;
  private final String backupId;
  private final List<SlotRange> slots;
  private final Runnable onProgress;
  private final ArchiveClient archive;
  private final ArrayDeque<UnappliedEntry> unappliedEntries = new ArrayDeque<>();

  /** For the steps from the record's next one on. */
  private final ArrayDeque<Download> downloads = new ArrayDeque<>();

  /** As of the last proposal. Null until it is read from the store. */
  private @Nullable RestoreRecord record;

  private @Nullable RestorePlan plan;
  private boolean isLoading;
  private int verifiedStepCount;
  private int requestedCheckCount;
  private boolean isReadingPlan;
  private boolean hasOwnRecords;
  private String checkFailure = "";

  SlotLoader(PartitionState state, Restore restore, List<SlotRange> slots, Runnable onProgress) {
    this.state = state;
    this.slots = slots;
    this.onProgress = onProgress;
    restoreId = restore.getId();
    backupId = restore.getBackupId();
    archive =
        state.environment.archives.openClient(
            state.environment.context.loop(), restore.getLocation());
  }

  /** The partition has stopped serving, so what the store then holds is final. */
  void start() {
    KeyValueReader store = state.session.getStore();
    KeyRange allSlots = SlotDirectory.getKeyRange(Slots.createRange(0, Slots.COUNT));
    state.pipeline.runAfterApply(() ->
        state.runInBackground(
            () ->
                Map.entry(
                    Objects.requireNonNullElse(store.get(STORAGE_KEY), ByteString.EMPTY),
                    store.scan(List.of(allSlots), 1, 1).getFirst()),
            stored -> {
              record = Records.parseRecord(RestoreRecord.parser(), stored.getKey());
              hasOwnRecords = stored.getKey().isEmpty() && !stored.getValue().isEmpty();
            }));
  }

  void advanceLoad(Restore restore) {
    while (!unappliedEntries.isEmpty()
        && unappliedEntries.getFirst().index() <= state.session.getAppliedIndex()) {
      unappliedEntries.removeFirst().reservation().close();
      onProgress.run();
    }
    isLoading = restore.getPhase() != Restore.Phase.CHECKING;
    if (record == null || record.getIsLoaded() || isReadingPlan || !findCheckFailure().isEmpty()) {
      return;
    }
    if (plan == null) {
      isReadingPlan = true;
      callArchive(
          repository -> RestorePlan.create(repository.getBackup(backupId).readManifest(), slots),
          created -> {
            plan = created;
            isReadingPlan = false;
            onProgress.run();
          });
    } else if (!isLoading) {
      verifySteps(plan);
    } else if (state.counters.deploymentSequence >= restore.getDeploymentCount()
        && state.session.isAcceptingProposals()) {
      // An installation could remove a definition that the plan holds for the sake of an instance.
      loadSteps(plan, record.getNextStep());
    }
  }

  /** Whether the store holds all records. */
  boolean isLoaded() {
    return record != null && record.getIsLoaded() && unappliedEntries.isEmpty();
  }

  /** Requires {@link #isLoaded}. */
  List<SlotOrigin> getOrigins() {
    return requireNonNull(record).getOriginsList();
  }

  RestoreReport createReport() {
    RestoreReport.Builder report =
        RestoreReport.newBuilder().setRestoreId(restoreId).setIsLoaded(isLoaded());
    if (plan != null && record != null) {
      report
          .setIsChecked(verifiedStepCount == plan.steps().size())
          .setDoneBytes(plan.sumSizeBytes(isLoading ? record.getNextStep() : verifiedStepCount))
          .setTotalBytes(plan.sumSizeBytes(plan.steps().size()));
    }
    if (!isLoading) {
      return report.setFailure(findCheckFailure()).build();
    }
    return report
        .setFailure(
            state.environment.hasNearlyFullDisk(state.getPartitionId())
                ? "the disk of a replica is nearly full"
                : archive.getFailure())
        .build();
  }

  void close() {
    archive.close();
    downloads.reversed().forEach(download -> requireNonNull(download.reservation).close());
    unappliedEntries.forEach(entry -> entry.reservation().close());
  }

  /** Once the control leader has begun to load, nothing refuses the restore. */
  private String findCheckFailure() {
    if (isLoading) {
      return "";
    }
    return hasOwnRecords ? Restores.NOT_EMPTY_REASON : checkFailure;
  }

  private void verifySteps(RestorePlan current) {
    while (requestedCheckCount < current.steps().size()
        && requestedCheckCount - verifiedStepCount < ArchiveClient.MAX_CONCURRENT_CALL_COUNT) {
      StoredObject object = current.steps().get(requestedCheckCount++).object();
      callArchive(
          ArchiveClient.toCall(repository -> repository.getBackup(backupId).verifyObject(object)),
          _ -> {
            if (++verifiedStepCount == current.steps().size()) {
              onProgress.run();
            }
          });
    }
  }

  /** A failure ends the check, and is retried during the load. */
  private <T> void callArchive(ArchiveClient.Call<T> call, Consumer<T> onSuccess) {
    Consumer<T> continuation = onSuccess.andThen(_ -> continueLoad());
    if (isLoading) {
      archive.callUntilSuccess(call, continuation);
      return;
    }
    archive.callOnce(
        call,
        continuation,
        failure -> {
          checkFailure = failure;
          isReadingPlan = false;
          onProgress.run();
        });
  }

  private void continueLoad() {
    Restore restore = state.environment.metadata.getRestore();
    if (restore.getId() == restoreId && Restores.isPausing(restore)) {
      advanceLoad(restore);
    }
  }

  /** Reads ahead, and proposes in the order of the plan. The last entry has only the record. */
  private void loadSteps(RestorePlan current, int firstIndex) {
    int stepCount = current.steps().size();
    int nextIndex = firstIndex;
    while (!downloads.isEmpty() && downloads.getFirst().batch != null) {
      Download download = downloads.removeFirst();
      proposeEntry(
          requireNonNull(download.batch),
          RestoreRecord.newBuilder().setNextStep(++nextIndex).build(),
          requireNonNull(download.reservation));
    }
    if (nextIndex == stepCount) {
      proposeEntry(
          MutationBatch.newBuilder(),
          RestoreRecord.newBuilder()
              .setNextStep(stepCount)
              .setIsLoaded(true)
              .addAllOrigins(current.origins())
              .build(),
          state.environment.archiveBudget.reserveBytes(0, () -> {}));
    }
    while (nextIndex + downloads.size() < stepCount
        && downloads.size() < ArchiveClient.MAX_CONCURRENT_CALL_COUNT
        && !state.environment.hasNearlyFullDisk(state.getPartitionId())) {
      startDownload(current.steps().get(nextIndex + downloads.size()));
    }
  }

  /** The budget is granted in order, so the first download never waits for a later one. */
  private void startDownload(RestorePlan.Step step) {
    Download download = new Download();
    downloads.add(download);
    download.reservation =
        state.environment.archiveBudget.reserveBytes(
            step.object().getContentBytes(),
            () ->
                archive.callUntilSuccess(
                    repository -> step.readMutations(repository.getBackup(backupId)),
                    batch -> {
                      download.batch = batch;
                      continueLoad();
                    }));
  }

  /** The values have their stored form, so the entry bypasses the pipeline's compression. */
  private void proposeEntry(
      MutationBatch.Builder batch, RestoreRecord next, ByteBudget.Reservation reservation) {
    record = next;
    batch.addMutations(Mutation.newBuilder().setKey(STORAGE_KEY).setValue(next.toByteString()));
    unappliedEntries.add(
        new UnappliedEntry(state.session.proposeEntry(batch.build()), reservation));
  }
}
