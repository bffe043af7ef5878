package io.tierflow.control.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.Manifests;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PartitionBackup;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.control.backup.CutScheduler.OrderedCut;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.schema.ArchiveReport;
import io.tierflow.protocol.schema.ArchiveSettings;
import io.tierflow.protocol.schema.ArchiveState;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotMove;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One control leader's work on one chain of the log archive. At each interval it ends the current
 * checkpoint, collects the partitions' logs up to that cut, and writes the next record.
 */
final class ArchiveRun {
  /** Bounds how long reclamations and the end of a resize wait for the store. */
  private static final long MAX_DELAY_MILLIS = 30 * 60_000;

  private static final long REPORTED_DELAY_MILLIS = 10_000;

  /** Between the times of two leaders whose clocks agree. */
  private static final long CLOCK_SKEW_MILLIS = 2_000;

  static final int TIME_STEP_LEVEL = 5;

  private final CoordinatorContext context;
  private final CutScheduler cuts;
  private final ClusterState state;
  private final long clusterId;
  private final ArchiveClient archive;
  private final Consumer<String> onGap;

  /** The last checkpoint in which each partition may have owned a slot, or had a released copy. */
  private final Map<Integer, Long> lastOwnerCheckpointByPartition = new HashMap<>();

  /** Those that did at the last tick. */
  private Set<Integer> ownerIds;

  private boolean isOpen;

  /** The chain's newest record. Null until it is read, and before the first. */
  private @Nullable ArchiveRecord last;

  private @Nullable Cut cut;
  private long millisSinceCut;
  private long millisSinceRecord;

  private record OpenedStore(long storeId, long lastSequence) {}

  /** A requested cut. */
  private static final class Cut {
    final OrderedCut order;
    final BackupManifest description;
    final int deploymentCount;
    final long lastRemovalSequence;
    final boolean followsBase;

    /** The headers alone could owe their need for a lease to a former archive. */
    final boolean requiresLease;

    final Set<Integer> awaitedIds = new TreeSet<>();
    final Map<Integer, PartitionBackup> partById = new TreeMap<>();
    boolean isWriting;

    Cut(CoordinatorContext context, OrderedCut order) {
      this.order = order;
      description = order.description;
      deploymentCount = context.state().getHeader().getDeploymentCount();
      lastRemovalSequence = context.deployments().getLastRemovalSequence();
      followsBase = context.state().getHeader().getBackups().getArchive().getHasBase();
      requiresLease = context.state().getHeader().getBackups().getArchive().getRequiresLease();
    }
  }

  ArchiveRun(CoordinatorContext context, CutScheduler cuts, Consumer<String> onGap) {
    this.cuts = cuts;
    this.context = context;
    this.onGap = onGap;
    state = context.state();
    clusterId = state.getHeader().getClusterId();
    archive =
        context.openArchive(getBackups().getSchedule().getSettings().getLocation(), Purpose.LOG);
    // An earlier leader may have seen slots in any partition that has had a leader.
    ownerIds =
        state.getLivePartitions().stream()
            .filter(group -> group.getLeaderTerm() > 0)
            .map(Group::getGroupId)
            .collect(Collectors.toSet());
  }

  void start() {
    if (!hasChain()) {
      openStore();
      return;
    }
    long storeId = getChain().getStoreId();
    long sequence = getChain().getSequence();
    long checkpoint = state.getHeader().getCheckpoint();
    int deploymentCount = state.getHeader().getDeploymentCount();
    archive.callUntilSuccess(
        repository -> {
          ArchiveFiles files = repository.getArchive(clusterId);
          files.requireMarker(storeId);
          return files.findNewestRecord(sequence);
        },
        newest -> {
          if (newest.isEmpty()) {
            onGap.accept("record %d is missing or damaged".formatted(sequence));
          } else if (newest.get().getSequence() > sequence + 1
              || newest.get().getCut().getCheckpoint() >= checkpoint
              || newest.get().getDeploymentCount() > deploymentCount) {
            onGap.accept("the archive is ahead of the control group, so a disk was restored");
          } else {
            isOpen = true;
            adoptRecord(newest.get());
          }
        });
  }

  /**
   * Only the first chain creates the marker. A later one would create it in an empty mount point.
   */
  private void openStore() {
    ArchiveState chain = getChain();
    long salt =
        state.getHeader().getFeatureLevel() >= Fencing.FEATURE_LEVEL
            ? context.random().nextLong()
            : 0;
    archive.callUntilSuccess(
        repository -> {
          ArchiveFiles files = repository.getArchive(clusterId);
          long storeId = chain.getStoreId();
          if (chain.getSequence() == 0) {
            long markerId = files.createMarker(salt);
            storeId = salt == 0 ? 0 : markerId;
          }
          files.requireMarker(storeId);
          return new OpenedStore(storeId, files.findLastSequence());
        },
        opened -> {
          editChain()
              .setStoreId(opened.storeId())
              .setSequence(Math.max(chain.getSequence(), opened.lastSequence()))
              .clearCheckpoint();
          isOpen = true;
        });
  }

  void close() {
    archive.close();
  }

  /** Returns the time of the chain's newest record, or 0. */
  long getLastCutMillis() {
    return last == null ? 0 : last.getCut().getCutMillis();
  }

  /** Whether the partition may have changed a slot since the last record, so it must not retire. */
  boolean needsPartition(int partitionId) {
    return hasChain() && !getChain().getIsComplete() && hasOwnedSinceRecord(partitionId);
  }

  /** Whether a reclamation could remove the content of a deployment that the archive lacks. */
  boolean needsDeployments() {
    return (hasChain() || cut != null)
        && (last == null || last.getDeploymentCount() < state.getHeader().getDeploymentCount());
  }

  void onTick(long tickMillis) {
    if (getChain().getIsComplete()) {
      return;
    }
    recordOwners();
    millisSinceCut += tickMillis;
    millisSinceRecord += tickMillis;
    if (cut != null && !cut.isWriting && cut.awaitedIds.stream().anyMatch(this::isRetired)) {
      withdrawCut();
    }
    if (hasChain() && millisSinceRecord > MAX_DELAY_MILLIS + getSettings().getIntervalMillis()) {
      onGap.accept(describeDelay().orElseThrow());
    } else if (isOpen && cut == null) {
      if (isCutDue()) {
        cuts.requestCut().ifPresent(this::requestCut);
      }
      cuts.announceCut(getSettings().getIntervalMillis() - millisSinceCut);
    }
  }

  void onReport(GroupReport groupReport) {
    Cut current = cut;
    ArchiveReport report = groupReport.getArchive();
    if (current == null
        || current.isWriting
        || report.getCutCheckpoint() != current.description.getCheckpoint()) {
      return;
    }
    int partitionId = groupReport.getGroupId();
    current.order.recordConfirmation(partitionId, report.getNoticeTerm());
    if (!report.getGapReason().isEmpty()) {
      onGap.accept(context.describeFailure(state.getGroup(partitionId), report.getGapReason()));
    } else if (!report.getPart().isEmpty() && !current.partById.containsKey(partitionId)) {
      if (current.order.acceptDelivery(groupReport)) {
        addPart(current, parsePart(report));
      } else {
        withdrawCut();
        millisSinceCut = getSettings().getIntervalMillis();
      }
    }
  }

  Optional<String> describeDelay() {
    if (getChain().getIsComplete()
        || millisSinceRecord < REPORTED_DELAY_MILLIS + getSettings().getIntervalMillis()) {
      return Optional.empty();
    }
    String cause = archive.getFailure();
    if (cause.isEmpty() && cut != null && !cut.awaitedIds.isEmpty()) {
      cause = "waiting for partitions " + cut.awaitedIds.stream().limit(8).toList();
      for (int partitionId : cut.awaitedIds) {
        String failure = context.statistics().getReport(partitionId).getArchive().getFailure();
        if (!failure.isEmpty() && !isRetired(partitionId)) {
          cause = context.describeFailure(state.getGroup(partitionId), failure);
        }
      }
    }
    return Optional.of(
        "no record for %d s%s"
            .formatted(millisSinceRecord / 1000, cause.isEmpty() ? "" : "; " + cause));
  }

  /** A standby waits for the cuts of a fenced cluster, and a new chain needs two for its backup. */
  private boolean isCutDue() {
    return millisSinceCut >= getSettings().getIntervalMillis()
        || getChain().getSequence() == getChain().getStartSequence()
        || !hasChain()
        || (getBackups().getSuccessorClusterId() != 0 && getChain().getHasBase());
  }

  private void requestCut(OrderedCut order) {
    Cut requested = new Cut(context, order);
    state.getLivePartitions().stream()
        .map(Group::getGroupId)
        .filter(this::hasOwnedSinceRecord)
        .forEach(requested.awaitedIds::add);
    cut = requested;
    millisSinceCut = 0;
    editChain().setCutCheckpoint(requested.description.getCheckpoint());
  }

  private void withdrawCut() {
    cut = null;
    editChain().clearCutCheckpoint();
  }

  /** A new partition counts once slots are released to it, since it may never get a quorum. */
  private void addPart(Cut current, PartitionBackup part) {
    current.partById.put(part.getPartitionId(), part);
    part.getDirectory().getEntriesList().stream()
        .filter(SlotDirectoryRecord.Entry::getHasReleasedCopy)
        .forEach(entry -> current.awaitedIds.add(entry.getAssignment().getPartitionId()));
    current.awaitedIds.removeAll(current.partById.keySet());
    if (!current.awaitedIds.isEmpty()) {
      return;
    }
    List<PartitionHeader> headers =
        current.partById.values().stream()
            .filter(owner -> owner.getDirectory().getEntriesCount() > 0)
            .map(PartitionBackup::getHeader)
            .toList();
    if (last != null && current.lastRemovalSequence > last.getDeploymentCount()) {
      // The installation of a reclamation decides whether a partition keeps what only a backup
      // holds.
      if (headers.stream()
          .anyMatch(header -> header.getDeploymentSequence() < current.lastRemovalSequence)) {
        withdrawCut();
        return;
      }
      if (headers.stream().anyMatch(PartitionHeader::getRetainsDefinitions)) {
        onGap.accept("a partition retains deleted definitions since the restore of a disk");
        return;
      }
    }
    ArchiveRecord record = createRecord(current, headers);
    if (last != null && !continuesAllSlots(last, current, record)) {
      onGap.accept("the log of a partition with slots is missing");
      return;
    }
    if (last != null && Manifests.hasOutdatedOwner(record.getCut())) {
      // The new owner's log continues from entries that the former one has lost.
      onGap.accept("a log lacks the release of a slot, so a disk was restored");
      return;
    }
    storeRecord(current, record);
  }

  /** False only after the cluster has lost data. */
  private static boolean continuesAllSlots(
      ArchiveRecord previous, Cut current, ArchiveRecord record) {
    return Manifests.findMissingSlot(record.getCut()).isEmpty()
        && previous.getCut().getPartitionsList().stream()
            .filter(part -> part.getDirectory().getEntriesCount() > 0)
            .allMatch(part -> current.partById.containsKey(part.getPartitionId()));
  }

  private ArchiveRecord createRecord(Cut current, List<PartitionHeader> headers) {
    ArchiveRecord.Builder record =
        ArchiveRecord.newBuilder()
            .setSequence(getChain().getSequence() + 1)
            .setStartSequence(getChain().getStartSequence())
            .setDeploymentCount(current.deploymentCount)
            .setRequiresLease(
                current.requiresLease
                    && headers.stream().allMatch(PartitionHeader::getRequiresLease))
            .setIsSealed(headers.stream().allMatch(PartitionHeader::getIsSealed));
    Map<Integer, PartitionBackup> partById = new TreeMap<>(current.partById);
    if (last != null) {
      record.setPreviousDeploymentSequence(
          last.getCut().getDeploymentsCount() > 0
              ? last.getSequence()
              : last.getPreviousDeploymentSequence());
      // A partition without slots keeps its position until it delivers a cut.
      last.getCut().getPartitionsList().stream()
          .filter(part -> !isRetired(part.getPartitionId()))
          .forEach(part ->
              partById.putIfAbsent(
                  part.getPartitionId(), part.toBuilder().clearOwnedLogs().build()));
    }
    BackupManifest.Builder cut =
        current.description.toBuilder().addAllPartitions(partById.values());
    cut.setCutMillis(Manifests.computeCutMillis(cut.getCutMillis(), current.partById.values()));
    if (last != null) {
      // A restore searches the times in order, between the steps of the clocks.
      long lastMillis = last.getCut().getCutMillis();
      boolean isStep = cut.getCutMillis() < lastMillis - CLOCK_SKEW_MILLIS;
      cut.setCutMillis(isStep ? cut.getCutMillis() : Math.max(cut.getCutMillis(), lastMillis));
      isStep |=
          Manifests.computeLatestMillis(cut.build())
              < Manifests.computeLatestMillis(last.getCut()) - CLOCK_SKEW_MILLIS;
      if (cut.getFeatureLevel() >= TIME_STEP_LEVEL) {
        record.setTimeStepSequence(isStep ? record.getSequence() : last.getTimeStepSequence());
      }
    }
    return record.setCut(cut).build();
  }

  /** A partition has delivered the cut, so its deployments have committed. */
  private void storeRecord(Cut current, ArchiveRecord record) {
    current.isWriting = true;
    DeploymentReader reader = context.committedDeployments().get();
    long storeId = getChain().getStoreId();
    int firstDeployment = last == null ? 0 : last.getDeploymentCount() + 1;
    archive.callUntilSuccess(
        repository -> {
          ArchiveFiles files = repository.getArchive(clusterId);
          files.requireMarker(storeId);
          return firstDeployment == 0
              ? Optional.of(files.createFirstRecord(record.toBuilder(), record.getSequence()))
              : writeRecord(files, record, reader, firstDeployment);
        },
        result -> {
          withdrawCut();
          if (result.isEmpty()) {
            return;
          }
          ArchiveRecord stored = result.get();
          if (stored.getIsSealed()
              && current.followsBase
              && stored.getCut().getCheckpoint() == current.description.getCheckpoint()) {
            editChain().setIsComplete(true);
          }
          if (!hasChain()) {
            editChain().setStartSequence(stored.getSequence());
          }
          adoptRecord(stored);
          context.proposeChanges();
        });
  }

  /**
   * Blocks. Returns the stored record, which may be that of another leader. Returns nothing if an
   * object is missing, as after a node has written it to an empty mount point.
   */
  private static Optional<ArchiveRecord> writeRecord(
      ArchiveFiles files, ArchiveRecord record, DeploymentReader reader, int firstDeployment)
      throws IOException {
    ArchiveRecord.Builder complete = record.toBuilder();
    for (int start = firstDeployment; start <= record.getDeploymentCount(); ) {
      String name = "deployments-" + record.getCut().getCheckpoint() + "-" + start;
      StoredObject object =
          files.writeDeployments(
              ArchiveFiles.getObjectName(record.getSequence(), name),
              reader,
              start,
              record.getDeploymentCount());
      complete.getCutBuilder().addDeployments(object);
      start = object.getEnd();
    }
    if (!files.hasObjects(complete.build())) {
      return Optional.empty();
    }
    return Optional.of(
        files.createRecord(complete.build())
            ? complete.build()
            : files.readRecord(record.getSequence()));
  }

  private void adoptRecord(ArchiveRecord record) {
    if (record.getStartSequence() != getChain().getStartSequence()) {
      onGap.accept("record %d is of another chain".formatted(record.getSequence()));
      return;
    }
    last = record;
    millisSinceRecord = 0;
    BackupState.Builder backups = state.editHeader().getBackupsBuilder();
    if (record.getSequence() > backups.getArchive().getSequence()
        && record.getSequence() == record.getStartSequence() + 1) {
      // The chain can have a base from now on.
      backups.getScheduleBuilder().setNextMillis(context.getWallClockMillis());
    }
    if (backups.getArchive().getHasBase()
        && backups.getEndedList().stream()
            .noneMatch(backup ->
                backup.getFailure().isEmpty()
                    && backup.getCutCheckpoint() > record.getCut().getCheckpoint())) {
      backups.setRestorableMillis(record.getCut().getCutMillis());
    }
    backups
        .getArchiveBuilder()
        .setSequence(record.getSequence())
        .setCheckpoint(record.getCut().getCheckpoint())
        .setRequiresLease(getSettings().getUsesLease());
  }

  /**
   * An owner of the last tick may have changed slots until now. None both begins and ends between
   * two.
   */
  private void recordOwners() {
    ownerIds.forEach(
        id -> lastOwnerCheckpointByPartition.put(id, state.getHeader().getCheckpoint()));
    ownerIds =
        Stream.concat(
                state.getLivePartitions().stream()
                    .map(Group::getGroupId)
                    .filter(id -> state.getSlotCount(id) > 0),
                state.getMoves().stream().map(SlotMove::getSourcePartitionId))
            .collect(Collectors.toSet());
  }

  private boolean hasOwnedSinceRecord(int partitionId) {
    return ownerIds.contains(partitionId)
        || lastOwnerCheckpointByPartition.getOrDefault(partitionId, 0L)
            > getChain().getCheckpoint();
  }

  private boolean isRetired(int partitionId) {
    Group group = state.findGroup(partitionId);
    return group == null || group.getRetired();
  }

  private static PartitionBackup parsePart(ArchiveReport report) {
    try {
      return PartitionBackup.parseFrom(report.getPart());
    } catch (InvalidProtocolBufferException failure) {
      throw new IllegalStateException("A report of the archive is malformed", failure);
    }
  }

  private boolean hasChain() {
    return getChain().getStartSequence() != 0;
  }

  private BackupState getBackups() {
    return state.getHeader().getBackups();
  }

  private ArchiveSettings getSettings() {
    return getBackups().getSchedule().getArchive();
  }

  private ArchiveState getChain() {
    return getBackups().getArchive();
  }

  private ArchiveState.Builder editChain() {
    return state.editHeader().getBackupsBuilder().getArchiveBuilder();
  }
}
