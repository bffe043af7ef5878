package io.tierflow.partition.backup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.RestorePlan;
import io.tierflow.archive.schema.RestoreRecord;
import io.tierflow.archive.schema.SlotOrigin;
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
import org.jspecify.annotations.Nullable;

/**
 * Verifies the objects of a partition's {@link RestorePlan}s, and later copies them into its log.
 * Each entry holds the position after it, so a new leader continues there.
 */
final class SlotLoader {
  static final ByteString STORAGE_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("r"));

  private static final int DELAY_REPORT_LEVEL = 5;

  /** A slow or repeated call delays no other within this distance. The budget bounds the bytes. */
  private static final int MAX_READ_AHEAD_COUNT = 256;

  private static final SlotRange ALL_SLOTS = Slots.createRange(0, Slots.COUNT);

  private record UnappliedEntry(
      long index, RestoreRecord position, ByteBudget.@Nullable Reservation reservation) {}

  private static final class Download {
    final RestoreRecord position;
    ByteBudget.@Nullable Reservation reservation;
    @Nullable ByteString entry;

    Download(RestoreRecord position) {
      this.position = position;
    }
  }

  private final PartitionState state;
  private final long restoreId;
  private final List<SlotRange> slots;
  private final Runnable onProgress;
  private final ArrayDeque<UnappliedEntry> unappliedEntries = new ArrayDeque<>();

  /** For the steps after the proposed position. */
  private final ArrayDeque<Download> downloads = new ArrayDeque<>();

  /** As of the last proposal. Null until it is read from the store. */
  private @Nullable RestoreRecord proposed;

  private RestoreRecord applied = RestoreRecord.getDefaultInstance();
  private boolean hasOwnRecords;
  private @Nullable RestoreCheck check;

  /** Both are set during the load of one backup and its records. */
  private @Nullable ArchiveClient archive;

  private @Nullable StepQueue steps;

  SlotLoader(PartitionState state, Restore restore, List<SlotRange> slots, Runnable onProgress) {
    this.state = state;
    this.slots = slots;
    this.onProgress = onProgress;
    restoreId = restore.getId();
  }

  /** The partition has stopped serving, so what the store then holds is final. */
  void start() {
    KeyValueReader store = state.session.getStore();
    KeyRange allSlots = SlotDirectory.getKeyRange(ALL_SLOTS);
    state.pipeline.runAfterApply(() ->
        state.runInBackground(
            () ->
                Map.entry(
                    Objects.requireNonNullElse(store.get(STORAGE_KEY), ByteString.EMPTY),
                    store.scan(List.of(allSlots), 1, 1).getFirst()),
            stored -> {
              applied = Records.parseRecord(RestoreRecord.parser(), stored.getKey());
              proposed = applied;
              hasOwnRecords = stored.getKey().isEmpty() && !stored.getValue().isEmpty();
            }));
  }

  void advanceLoad(Restore restore) {
    while (!unappliedEntries.isEmpty()
        && unappliedEntries.getFirst().index() <= state.session.getAppliedIndex()) {
      UnappliedEntry entry = unappliedEntries.removeFirst();
      applied = entry.position();
      releaseReservation(entry.reservation());
      onProgress.run();
    }
    // A later base in the log means that the metadata is stale.
    if (proposed == null || proposed.getBaseNumber() > restore.getBaseNumber()) {
      return;
    }
    if (restore.getPhase() == Restore.Phase.CHECKING) {
      if (check == null) {
        check = new RestoreCheck(openArchive(restore), restore, slots, onProgress);
        check.verifySteps();
      }
    } else if (state.counters.deploymentSequence >= restore.getDeploymentCount()
        && state.session.isAcceptingProposals()) {
      // An installation could remove a definition that the plan holds for the sake of an instance.
      if (steps == null || proposed.getBaseNumber() < restore.getBaseNumber()) {
        beginLoad(restore);
      }
      loadSteps(restore.getLastSequence());
    }
  }

  /** Whether the store holds all records of the point that {@code restore} names. */
  boolean isLoaded(Restore restore) {
    return applied.getIsLoaded()
        && applied.getBaseNumber() == restore.getBaseNumber()
        && applied.getSequence() == restore.getLastSequence();
  }

  /** Requires {@link #isLoaded}. */
  List<SlotOrigin> getOrigins() {
    return applied.getOriginsList();
  }

  RestoreReport createReport() {
    RestoreReport.Builder report = RestoreReport.newBuilder().setRestoreId(restoreId);
    boolean reportsDelay = state.environment.metadata.getFeatureLevel() >= DELAY_REPORT_LEVEL;
    if (state.environment.metadata.getRestore().getPhase() == Restore.Phase.CHECKING) {
      if (hasOwnRecords) {
        report.setFailure(Restores.NOT_EMPTY_REASON);
      } else if (check != null) {
        check.describeProgress(report);
      }
      return (reportsDelay ? report : report.clearDelay()).build();
    }
    if (steps != null) {
      steps.describeProgress(applied, report);
    }
    if (state.environment.hasNearlyFullDisk(state.getPartitionId())) {
      report.setDelay("the disk of a replica is nearly full");
    } else if (archive != null) {
      report.setFailure(archive.getPermanentFailure()).setDelay(archive.getFailure());
    }
    if (!reportsDelay) {
      report.setFailure(report.getDelay()).clearDelay();
    }
    return report
        .setBaseNumber(applied.getBaseNumber())
        .setHasBase(applied.getIsLoaded() || applied.getSequence() > 0)
        .setSequence(Math.max(0, applied.getSequence() - (applied.getIsLoaded() ? 0 : 1)))
        .setCutMillis(applied.getCutMillis())
        .build();
  }

  void close() {
    stopCalls();
    unappliedEntries.forEach(entry -> releaseReservation(entry.reservation()));
  }

  private void stopCalls() {
    if (check != null) {
      check.close();
    }
    if (archive != null) {
      archive.close();
    }
    while (!downloads.isEmpty()) {
      releaseReservation(downloads.removeLast().reservation);
    }
  }

  private ArchiveClient openArchive(Restore restore) {
    return state.environment.archives.openClient(
        state.environment.context.loop(), restore.getLocation(), ArchiveAccess.Purpose.LOG);
  }

  private void beginLoad(Restore restore) {
    stopCalls();
    if (requireNonNull(proposed).getBaseNumber() < restore.getBaseNumber()) {
      RestoreRecord start =
          RestoreRecord.newBuilder().setBaseNumber(restore.getBaseNumber()).build();
      MutationBatch.Builder deletion =
          MutationBatch.newBuilder().addMutations(SlotDirectory.createDeletion(ALL_SLOTS));
      proposeEntry(serializeEntry(deletion, start), start, null);
    }
    archive = openArchive(restore);
    if (restore.hasStandby()) {
      // A newer backup can replace such a file.
      archive.detectUnreadableFiles();
    }
    steps = new StepQueue(archive, restore, slots, requireNonNull(proposed), this::continueLoad);
  }

  private void continueLoad() {
    Restore restore = state.environment.metadata.getRestore();
    if (restore.getId() == restoreId && Restores.isPausing(restore)) {
      advanceLoad(restore);
    }
  }

  /** Reads ahead, and proposes in the order of the plans. */
  private void loadSteps(long lastSequence) {
    while (true) {
      while (!downloads.isEmpty() && downloads.getFirst().entry != null) {
        Download download = downloads.removeFirst();
        proposeEntry(requireNonNull(download.entry), download.position, download.reservation);
      }
      if (downloads.size() >= MAX_READ_AHEAD_COUNT
          || downloads.stream().filter(download -> download.entry == null).count()
              >= ArchiveClient.MAX_CONCURRENT_RESTORE_CALL_COUNT
          || state.environment.hasNearlyFullDisk(state.getPartitionId())) {
        return;
      }
      StepQueue.Item item = requireNonNull(steps).pollItem(lastSequence);
      if (item == null) {
        return;
      }
      startDownload(requireNonNull(archive), requireNonNull(steps), item);
    }
  }

  /** The budget is granted in order, so the first download never waits for a later one. */
  private void startDownload(ArchiveClient client, StepQueue queue, StepQueue.Item item) {
    Download download = new Download(item.position());
    downloads.add(download);
    RestorePlan.Step step = item.step();
    if (step == null) {
      download.entry = serializeEntry(MutationBatch.newBuilder(), item.position());
      return;
    }
    download.reservation =
        state.environment.archiveBudget.reserveBytes(
            step.object().getContentBytes(),
            () ->
                client.callUntilSuccess(
                    repository ->
                        serializeEntry(
                            step.readMutations(queue.getFiles(repository, item)), item.position()),
                    entry -> {
                      download.entry = entry;
                      continueLoad();
                    }));
  }

  /** The values have their stored form, so the entry bypasses the pipeline's compression. */
  private void proposeEntry(
      ByteString entry, RestoreRecord position, ByteBudget.@Nullable Reservation reservation) {
    proposed = position;
    unappliedEntries.add(
        new UnappliedEntry(state.session.proposeSerializedEntry(entry), position, reservation));
  }

  private static ByteString serializeEntry(MutationBatch.Builder batch, RestoreRecord position) {
    return batch
        .addMutations(Mutation.newBuilder().setKey(STORAGE_KEY).setValue(position.toByteString()))
        .build()
        .toByteString();
  }

  private static void releaseReservation(ByteBudget.@Nullable Reservation reservation) {
    if (reservation != null) {
      reservation.close();
    }
  }
}
