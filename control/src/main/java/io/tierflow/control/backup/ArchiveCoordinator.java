package io.tierflow.control.backup;

import static java.util.Objects.requireNonNull;

import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.PrimaryHeartbeat;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.ArchiveState;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.GroupReport;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the log archive that the schedule asks for, expires its records, and obeys its fence. */
final class ArchiveCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveCoordinator.class);

  private static final long FENCE_INTERVAL_MILLIS = 1_000;
  private static final long EXPIRY_INTERVAL_MILLIS = 600_000;
  private static final long BASE_CHECK_INTERVAL_MILLIS = 10_000;
  private static final int DELETIONS_PER_CALL = 50;

  private final CoordinatorContext context;
  private final CutScheduler cuts;
  private final ClusterState state;
  private final FormerArchives formerArchives;
  private @Nullable ArchiveRun run;

  /** These two continue while the run is replaced. */
  private @Nullable ArchiveClient archive;

  private @Nullable ArchiveClient fence;

  private long millisSinceFenceCall;
  private boolean isCallingFence;

  /** Since the last such call. A leader that hears from no partition can archive nothing. */
  private boolean hasPartitionReport;

  private long millisSinceExpiry;
  private boolean isExpiring;
  private long millisSinceBaseCheck;
  private boolean isCheckingBase;

  /** What a call has learned of the store's backups is outdated if this has risen meanwhile. */
  private long completedBackupCount;

  private boolean isBackupRequested;

  /** {@code restorableMillis} is known only if the chain has lost its base. */
  private record BaseCheck(boolean hasBase, long restorableMillis) {}

  ArchiveCoordinator(CoordinatorContext context, CutScheduler cuts) {
    this.cuts = cuts;
    this.context = context;
    state = context.state();
    formerArchives = new FormerArchives(context, this::recordSuccessor);
  }

  /**
   * Returns {@link BackupManifest#getArchiveSequence} for a cut that ends now, in the archive's
   * store.
   */
  static long findBaseSequence(ArchiveState chain) {
    return chain.getStartSequence() != 0
            && ArchiveFiles.isChainedFrom(chain.getStartSequence(), chain.getSequence() + 1)
        ? chain.getSequence() + 1
        : 0;
  }

  /** Continues the chain of an earlier leader, whose cut this one cannot describe. */
  void start() {
    if (getBackups().hasArchive()) {
      editChain().clearCutCheckpoint();
      startRun();
    }
  }

  void stop() {
    formerArchives.stop();
    stopArchive();
  }

  private void stopArchive() {
    if (run != null) {
      run.close();
      run = null;
    }
    if (archive != null) {
      archive.close();
      archive = null;
    }
    if (fence != null) {
      fence.close();
      fence = null;
    }
    isCallingFence = false;
    isExpiring = false;
    isCheckingBase = false;
  }

  /** Call it before the state has the {@code next} schedule. */
  void changeSchedule(BackupSchedule next) throws RefusalException {
    boolean leavesArchive = Fencing.leavesArchive(getBackups(), next);
    formerArchives.changeSchedule(next, leavesArchive);
    if (leavesArchive) {
      stopArchive();
      state.editHeader().getBackupsBuilder().clearArchive();
    } else if (getBackups().hasArchive() && !next.getArchive().getUsesLease()) {
      editChain().clearRequiresLease();
    }
  }

  void onTick(long tickMillis) {
    formerArchives.onTick();
    String location = Fencing.getLocation(getBackups().getSchedule());
    if (location.isEmpty() || Restores.isInProgress(state.getHeader().getRestore())) {
      return;
    }
    if (run == null) {
      startRun();
    }
    requireNonNull(run).onTick(tickMillis);
    if (archive == null || fence == null) {
      archive = context.openArchive(location, Purpose.LOG);
      fence = context.openArchive(location, Purpose.FENCING);
    }
    millisSinceFenceCall += tickMillis;
    millisSinceExpiry += tickMillis;
    millisSinceBaseCheck += tickMillis;
    if (!isCallingFence && millisSinceFenceCall >= FENCE_INTERVAL_MILLIS) {
      millisSinceFenceCall = 0;
      if (getBackups().getSuccessorClusterId() == 0) {
        readFence(fence);
      } else if (hasPartitionReport) {
        answerStandby(fence);
      }
    }
    // A successor may still be loading any record, and a fenced primary's log no longer grows.
    if (!isExpiring
        && millisSinceExpiry >= EXPIRY_INTERVAL_MILLIS
        && getBackups().getSuccessorClusterId() == 0) {
      expireRecords(archive);
    }
    if (!isCheckingBase && millisSinceBaseCheck >= BASE_CHECK_INTERVAL_MILLIS) {
      checkBase(archive);
    }
  }

  /** Returns, once, that the standby which has fenced this cluster needs a new backup. */
  boolean takeBackupRequest() {
    boolean wasRequested = isBackupRequested;
    isBackupRequested = false;
    return wasRequested;
  }

  void onReport(GroupReport report) {
    hasPartitionReport = true;
    if (run != null) {
      run.onReport(report);
    }
  }

  void onBackupCompleted(BackupManifest manifest, String location) {
    completedBackupCount++;
    isBackupRequested = false;
    ArchiveState chain = getBackups().getArchive();
    if (Fencing.getLocation(getBackups().getSchedule()).equals(location)
        && findBaseSequence(chain) != 0
        && ArchiveFiles.isChainedFrom(chain.getStartSequence(), manifest.getArchiveSequence())) {
      editChain().setHasBase(true);
      millisSinceExpiry = EXPIRY_INTERVAL_MILLIS;
    }
  }

  boolean needsPartition(int partitionId) {
    return run != null && run.needsPartition(partitionId);
  }

  boolean needsDeployments() {
    return run != null && run.needsDeployments();
  }

  Optional<ControlOperation> describeOperation() {
    Optional<String> description =
        formerArchives
            .describeWait()
            .or(() -> Optional.ofNullable(run).flatMap(ArchiveRun::describeDelay));
    if (getBackups().getSuccessorClusterId() != 0) {
      description =
          Optional.of(
              "fenced by the promotion of cluster %016x, so this cluster serves no more%s"
                  .formatted(
                      getBackups().getSuccessorClusterId(),
                      description.map("; "::concat).orElse("")));
    }
    return description.map(text ->
        ControlOperation.newBuilder()
            .setKind(ControlOperation.Kind.ARCHIVE)
            .setDescription("archive: " + text)
            .build());
  }

  private void startRun() {
    editChain();
    run = new ArchiveRun(context, cuts, this::recordGap);
    run.start();
  }

  private void recordGap(String reason) {
    LOG.warn("The log archive has a gap, and begins again with a new backup: {}", reason);
    requireNonNull(run).close();
    editChain().clearStartSequence().clearCutCheckpoint().clearHasBase().setGapReason(reason);
    startRun();
  }

  private void readFence(ArchiveClient client) {
    long clusterId = state.getHeader().getClusterId();
    isCallingFence = true;
    hasPartitionReport = false;
    client.callOnce(
        repository -> repository.getArchive(clusterId).findSuccessorId(),
        successorId -> {
          isCallingFence = false;
          if (successorId != 0) {
            recordSuccessor(successorId);
          }
        },
        _ -> isCallingFence = false);
  }

  private void recordSuccessor(long successorId) {
    LOG.warn(
        "Cluster {} is promoted, so this one stops serving",
        HexFormat.of().toHexDigits(successorId));
    state.editHeader().getBackupsBuilder().setSuccessorClusterId(successorId);
    context.proposeChanges();
  }

  /** While the heartbeat changes, a promotion without options waits for this cluster's last cut. */
  private void answerStandby(ArchiveClient client) {
    long clusterId = state.getHeader().getClusterId();
    isCallingFence = true;
    hasPartitionReport = false;
    long backupCount = completedBackupCount;
    ArchiveState chain = getBackups().getArchive();
    PrimaryHeartbeat heartbeat =
        PrimaryHeartbeat.newBuilder()
            .setSequence(chain.getSequence())
            .setNonce(context.random().nextLong())
            .build();
    client.callOnce(
        repository -> {
          ArchiveFiles files = repository.getArchive(clusterId);
          files.requireMarker(chain.getStoreId());
          files.writeHeartbeat(heartbeat);
          return files.isBackupRequested();
        },
        isRequested -> {
          isCallingFence = false;
          isBackupRequested = isRequested && backupCount == completedBackupCount;
        },
        _ -> isCallingFence = false);
  }

  /** An operator can delete the chain's base, or write one by another spelling of the location. */
  private void checkBase(ArchiveClient client) {
    long clusterId = state.getHeader().getClusterId();
    long backupCount = completedBackupCount;
    ArchiveState chain = getBackups().getArchive();
    if (findBaseSequence(chain) == 0) {
      return;
    }
    isCheckingBase = true;
    millisSinceBaseCheck = 0;
    client.callOnce(
        repository -> {
          BackupManifest base = repository.findNewestBase(clusterId);
          repository.getArchive(clusterId).requireMarker(chain.getStoreId());
          boolean hasBase =
              base != null
                  && ArchiveFiles.isChainedFrom(
                      chain.getStartSequence(), base.getArchiveSequence());
          return new BaseCheck(
              hasBase,
              chain.getHasBase() && !hasBase ? repository.findRestorableMillis(clusterId) : 0);
        },
        check -> {
          isCheckingBase = false;
          if (backupCount == completedBackupCount
              && chain.getStartSequence() == getBackups().getArchive().getStartSequence()
              && check.hasBase() != chain.getHasBase()) {
            applyBaseCheck(check);
          }
        },
        _ -> repairMarker(client));
  }

  /** Without its marker the archive stands still, and so do a lease and a promotion. */
  private void repairMarker(ArchiveClient client) {
    long clusterId = state.getHeader().getClusterId();
    ArchiveState chain = getBackups().getArchive();
    long salt = chain.getStoreId() == 0 ? 0 : context.random().nextLong() | 1;
    client.callOnce(
        repository ->
            repository
                .getArchive(clusterId)
                .replaceInvalidMarker(chain.getStoreId(), chain.getSequence(), salt),
        storeId -> {
          isCheckingBase = false;
          if (storeId.isPresent()) {
            LOG.warn("The marker of the log archive was missing or damaged, and is replaced");
            requireNonNull(run).close();
            editChain().setStoreId(storeId.getAsLong()).clearCutCheckpoint();
            startRun();
          }
        },
        _ -> isCheckingBase = false);
  }

  private void applyBaseCheck(BaseCheck check) {
    editChain().setHasBase(check.hasBase());
    if (!check.hasBase()) {
      String reason = "the backup that it continues is deleted or damaged";
      LOG.warn("The log archive needs a new backup: {}", reason);
      editChain().setGapReason(reason);
      BackupState.Builder backups = state.editHeader().getBackupsBuilder();
      backups.setRestorableMillis(check.restorableMillis());
      backups.getScheduleBuilder().setNextMillis(context.getWallClockMillis());
    }
  }

  /** The next record continues from the last, so that one always stays. */
  private void expireRecords(ArchiveClient client) {
    long clusterId = state.getHeader().getClusterId();
    long lastSequence = getBackups().getArchive().getSequence();
    // Unlike the control group's clock, the time of a record ignores an unverified step.
    long nowMillis = requireNonNull(run).getLastCutMillis();
    long minCutMillis = nowMillis - getBackups().getSchedule().getArchive().getRetentionMillis();
    isExpiring = true;
    millisSinceExpiry = 0;
    client.callOnce(
        repository -> {
          List<Long> sequences = repository.getArchive(clusterId).listSequences();
          long firstSequence = sequences.isEmpty() ? lastSequence : sequences.getFirst();
          long endSequence =
              Math.min(
                  lastSequence,
                  repository.findFirstRequiredSequence(
                      clusterId, firstSequence, minCutMillis, nowMillis));
          return sequences.stream().filter(sequence -> sequence < endSequence).toList();
        },
        sequences -> deleteRecords(client, sequences, 0),
        this::abandonExpiry);
  }

  private void deleteRecords(ArchiveClient client, List<Long> sequences, int startIndex) {
    if (startIndex == sequences.size()) {
      isExpiring = false;
      return;
    }
    long clusterId = state.getHeader().getClusterId();
    int endIndex = Math.min(startIndex + DELETIONS_PER_CALL, sequences.size());
    client.callOnce(
        ArchiveClient.toCall(repository -> {
          for (long sequence : sequences.subList(startIndex, endIndex)) {
            repository.getArchive(clusterId).deleteRecord(sequence);
          }
        }),
        _ -> deleteRecords(client, sequences, endIndex),
        this::abandonExpiry);
  }

  private void abandonExpiry(String failure) {
    LOG.warn("Expired records of the archive stay until the next attempt: {}", failure);
    isExpiring = false;
  }

  private BackupState getBackups() {
    return state.getHeader().getBackups();
  }

  private ArchiveState.Builder editChain() {
    return state.editHeader().getBackupsBuilder().getArchiveBuilder();
  }
}
