package io.tierflow.control;

import io.tierflow.control.deployment.DeletedResources;
import io.tierflow.control.deployment.DeploymentRegistry;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.DefinitionReferences;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.Reclamation;
import io.tierflow.protocol.schema.ReferenceScan;
import io.tierflow.protocol.schema.ScanSchedule;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.BlockingExecutor;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.LoopContext;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes the deleted resources to which no slot refers.
 *
 * <p>A scan reads each slot from one snapshot that follows the deletion. From then on, a reference
 * arises only from a pending start, which can create its instance in a slot that is already
 * scanned. A scan without a reference therefore proves only that no start is pending, and seals the
 * resource. After that no reference can arise, so a later scan without one permits the removal.
 *
 * <p>No slot moves between a scan and its reclamations. Each partition can thus check that its own
 * log has finished the scan, which a restored one has not.
 */
final class DefinitionReclaimer {
  private static final long MIN_DELAY_MILLIS = 2_000;

  /** A scan reads the whole state, so the next one waits at least this many times its duration. */
  private static final int DELAY_PER_SCAN_DURATION = 10;

  /** The backoff ends at this many times a scan's duration, if that exceeds the fixed limit. */
  private static final int BACKOFF_LIMIT_PER_SCAN_DURATION = 100;

  private static final long BACKOFF_LIMIT_MILLIS = 3_600_000;

  /** The elapsed delay is recorded in such steps, so a failover loses at most one. */
  private static final long IDLE_STEP_MILLIS = 60_000;

  private final ClusterState state;
  private final DeploymentRegistry registry;
  private final LeaderSession session;
  private final BlockingExecutor diskExecutor;
  private final Consumer<MutationBatch.Builder> proposeChanges;
  private final BitSet scannedSlots = new BitSet(Slots.COUNT);
  private final Set<Long> referencedKeys = new HashSet<>();

  /** Stays set after the partitions have finished, until all its reclamations are proposed. */
  private @Nullable ReferenceScan scan;

  private @Nullable PreparedEntry preparedEntry;
  private boolean isPreparing;

  private long scanMillis;
  private long idleMillis;

  private record PreparedEntry(Reclamation reclamation, List<Deployment> rewrittenDeployments) {}

  DefinitionReclaimer(
      ClusterState state,
      DeploymentRegistry registry,
      LeaderSession session,
      LoopContext context,
      Consumer<MutationBatch.Builder> proposeChanges) {
    this.state = state;
    this.registry = registry;
    this.session = session;
    this.proposeChanges = proposeChanges;
    diskExecutor = context.bindExecutor(context.backgroundPool());
    // The partitions repeat their results for as long as the metadata has the scan.
    scan = state.getHeader().hasReferenceScan() ? state.getHeader().getReferenceScan() : null;
    idleMillis = state.getHeader().getScanSchedule().getIdleMillis();
  }

  private ScanSchedule getSchedule() {
    return state.getHeader().getScanSchedule();
  }

  void addReferences(DefinitionReferences references) {
    if (scan != null && references.getScanId() == scan.getId()) {
      references
          .getSlotsList()
          .forEach(slots -> scannedSlots.set(slots.getStart(), slots.getEnd()));
      scanMillis = Math.max(scanMillis, references.getDurationMillis());
      referencedKeys.addAll(references.getDefinitionKeysList());
    }
  }

  void onTick(long tickMillis) {
    if (isPreparing) {
      return;
    }
    if (scan == null || state.getHeader().getLastMoveEpoch() != getSchedule().getMoveEpoch()) {
      scan = null;
      preparedEntry = null;
      withdrawScan();
      idleMillis += tickMillis;
      startScanIfDue();
    } else if (preparedEntry == null && scannedSlots.cardinality() == Slots.COUNT) {
      prepareEntry(scan);
    } else if (preparedEntry != null && session.isAcceptingProposals()) {
      proposeEntry(preparedEntry);
    }
  }

  private void withdrawScan() {
    if (state.getHeader().hasReferenceScan()) {
      state
          .editHeader()
          .clearReferenceScan()
          .setScanSchedule(getSchedule().toBuilder().setDurationMillis(scanMillis));
    }
  }

  /** The scans become rarer while they find only the same resources in use. */
  private void startScanIfDue() {
    DeletedResources deleted = registry.getDeletedResources();
    if (deleted.isEmpty()) {
      return;
    }
    ScanSchedule schedule = getSchedule();
    long minDelayMillis =
        Math.max(MIN_DELAY_MILLIS, schedule.getDurationMillis() * DELAY_PER_SCAN_DURATION);
    long maxDelayMillis =
        Math.max(
            BACKOFF_LIMIT_MILLIS, schedule.getDurationMillis() * BACKOFF_LIMIT_PER_SCAN_DURATION);
    long delayMillis =
        deleted.getLastChangeSequence() > schedule.getDeploymentSequence()
            ? minDelayMillis
            : Math.clamp(schedule.getBackoffMillis(), minDelayMillis, maxDelayMillis);
    if (idleMillis >= delayMillis && state.getMoves().isEmpty()) {
      startScan(2 * delayMillis);
    } else if (Math.min(idleMillis, delayMillis) >= schedule.getIdleMillis() + IDLE_STEP_MILLIS) {
      state.editHeader().setScanSchedule(schedule.toBuilder().setIdleMillis(idleMillis));
    }
  }

  private void startScan(long backoffMillis) {
    scanMillis = 0;
    idleMillis = 0;
    scannedSlots.clear();
    referencedKeys.clear();
    Metadata.Builder header = state.editHeader();
    scan =
        ReferenceScan.newBuilder()
            .setId(state.getPendingIndex())
            .setDeploymentSequence(registry.getEntryCount())
            .build();
    header
        .setReferenceScan(scan)
        .setScanSchedule(
            ScanSchedule.newBuilder()
                .setDeploymentSequence(scan.getDeploymentSequence())
                .setMoveEpoch(header.getLastMoveEpoch())
                .setBackoffMillis(backoffMillis));
  }

  private void prepareEntry(ReferenceScan finishedScan) {
    Reclamation reclamation =
        registry.getDeletedResources().planReclamation(finishedScan, referencedKeys);
    if (reclamation == null) {
      scan = null;
      return;
    }
    isPreparing = true;
    KeyValueReader store = session.getStore();
    diskExecutor.submit(
        () ->
            Deployments.readWithoutRemovedContents(
                sequence -> ControlStore.readDeployment(store, sequence), reclamation),
        rewritten -> {
          isPreparing = false;
          preparedEntry = new PreparedEntry(reclamation, rewritten);
        });
  }

  private void proposeEntry(PreparedEntry entry) {
    preparedEntry = null;
    MutationBatch.Builder batch = MutationBatch.newBuilder();
    entry
        .rewrittenDeployments()
        .forEach(deployment -> ControlStore.replaceDeployment(batch, deployment));
    registry.addReclamation(entry.reclamation());
    state.editHeader().setDeploymentCount(registry.getEntryCount());
    proposeChanges.accept(batch);
  }
}
