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

  private final PartitionState state;
  private final long restoreId;
  private final String backupId;
  private final List<SlotRange> slots;
  private final Runnable onProgress;
  private final ArchiveClient archive;
  private final ArrayDeque<UnappliedEntry> unappliedEntries = new ArrayDeque<>();

  /** As of the last proposal. Null until it is read from the store. */
  private @Nullable RestoreRecord record;

  private @Nullable RestorePlan plan;
  private boolean isLoading;
  private int verifiedStepCount;
  private boolean isCalling;
  private ByteBudget.@Nullable Reservation pendingReservation;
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
    if (record == null || record.getIsLoaded() || isCalling || !findCheckFailure().isEmpty()) {
      return;
    }
    if (plan == null) {
      callArchive(
          repository -> RestorePlan.create(repository.getBackup(backupId).readManifest(), slots),
          created -> plan = created);
    } else if (!isLoading) {
      verifyNextStep(plan);
    } else if (state.counters.deploymentSequence >= restore.getDeploymentCount()
        && state.session.isAcceptingProposals()
        && !state.environment.hasNearlyFullDisk(state.getPartitionId())) {
      // An installation could remove a definition that the plan holds for the sake of an instance.
      loadNextStep(plan, record.getNextStep());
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
    if (pendingReservation != null) {
      pendingReservation.close();
    }
    unappliedEntries.forEach(entry -> entry.reservation().close());
  }

  /** Once the control leader has begun to load, nothing refuses the restore. */
  private String findCheckFailure() {
    if (isLoading) {
      return "";
    }
    return hasOwnRecords ? Restores.NOT_EMPTY_REASON : checkFailure;
  }

  private void verifyNextStep(RestorePlan current) {
    if (verifiedStepCount < current.steps().size()) {
      StoredObject object = current.steps().get(verifiedStepCount).object();
      callArchive(
          ArchiveClient.toCall(repository -> repository.getBackup(backupId).verifyObject(object)),
          _ -> verifiedStepCount++);
    }
  }

  /** A failure ends the check, and is retried during the load. */
  private <T> void callArchive(ArchiveClient.Call<T> call, Consumer<T> onSuccess) {
    isCalling = true;
    Consumer<T> continuation =
        result -> {
          onSuccess.accept(result);
          endCall();
        };
    if (isLoading) {
      archive.callUntilSuccess(call, continuation);
      return;
    }
    archive.callOnce(
        call,
        continuation,
        failure -> {
          checkFailure = failure;
          endCall();
        });
  }

  private void endCall() {
    isCalling = false;
    Restore restore = state.environment.metadata.getRestore();
    if (restore.getId() == restoreId && Restores.isPausing(restore)) {
      advanceLoad(restore);
    }
    if (!isCalling) {
      onProgress.run();
    }
  }

  private void loadNextStep(RestorePlan current, int stepIndex) {
    RestoreRecord.Builder next = RestoreRecord.newBuilder().setNextStep(stepIndex + 1);
    if (stepIndex == current.steps().size()) {
      next.setNextStep(stepIndex).setIsLoaded(true).addAllOrigins(current.origins());
      proposeEntry(
          MutationBatch.newBuilder(),
          next.build(),
          state.environment.archiveBudget.reserveBytes(0, () -> {}));
      return;
    }
    RestorePlan.Step step = current.steps().get(stepIndex);
    isCalling = true;
    pendingReservation =
        state.environment.archiveBudget.reserveBytes(
            step.object().getContentBytes(),
            () ->
                callArchive(
                    repository -> step.readMutations(repository.getBackup(backupId)),
                    batch -> {
                      proposeEntry(batch, next.build(), requireNonNull(pendingReservation));
                      pendingReservation = null;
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
