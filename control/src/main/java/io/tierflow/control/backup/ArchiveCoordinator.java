package io.tierflow.control.backup;

import static java.util.Objects.requireNonNull;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.ArchiveFiles;
import io.tierflow.archive.schema.ArchiveRecord;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.control.state.ClusterState;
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
  private static final int DELETIONS_PER_CALL = 50;

  private final CoordinatorContext context;
  private final ClusterState state;
  private @Nullable ArchiveRun run;

  /** For the fence and the expiry, which continue while the run is replaced. */
  private @Nullable ArchiveClient archive;

  private long millisSinceFenceRead;
  private boolean isReadingFence;
  private long millisSinceExpiry;
  private boolean isExpiring;

  ArchiveCoordinator(CoordinatorContext context) {
    this.context = context;
    state = context.state();
  }

  /** Returns the location of the archive that {@code schedule} asks for, or the empty string. */
  static String getLocation(BackupSchedule schedule) {
    return schedule.hasArchive() ? schedule.getSettings().getLocation() : "";
  }

  /** Returns {@link BackupManifest#getArchiveSequence} for a cut that ends now. */
  static long findBaseSequence(BackupState backups, String location) {
    ArchiveState chain = backups.getArchive();
    return getLocation(backups.getSchedule()).equals(location)
            && chain.getStartSequence() != 0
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
    if (run != null) {
      run.close();
      run = null;
    }
    if (archive != null) {
      archive.close();
      archive = null;
    }
    isReadingFence = false;
    isExpiring = false;
  }

  /** Call it before the state has the {@code next} schedule. */
  void changeSchedule(BackupSchedule next) {
    String location = getLocation(getBackups().getSchedule());
    if (getBackups().hasArchive() && !location.equals(getLocation(next))) {
      stop();
      state.editHeader().getBackupsBuilder().clearArchive();
      recordEnd(location);
    } else if (getBackups().hasArchive() && !next.getArchive().getUsesLease()) {
      editChain().clearRequiresLease();
    }
  }

  void onTick(long tickMillis) {
    String location = getLocation(getBackups().getSchedule());
    if (location.isEmpty() || Restores.isInProgress(state.getHeader().getRestore())) {
      return;
    }
    if (run == null) {
      startRun();
    }
    requireNonNull(run).onTick(tickMillis);
    if (archive == null) {
      archive = context.openArchive(location);
    }
    millisSinceFenceRead += tickMillis;
    millisSinceExpiry += tickMillis;
    if (!isReadingFence
        && millisSinceFenceRead >= FENCE_INTERVAL_MILLIS
        && getBackups().getSuccessorClusterId() == 0) {
      readFence(archive);
    }
    if (!isExpiring && millisSinceExpiry >= EXPIRY_INTERVAL_MILLIS) {
      expireRecords(archive);
    }
  }

  void onReport(GroupReport report) {
    if (run != null) {
      run.onReport(report);
    }
  }

  void onBackupCompleted(BackupManifest manifest, String location) {
    if (findBaseSequence(getBackups(), location) != 0
        && ArchiveFiles.isChainedFrom(
            getBackups().getArchive().getStartSequence(), manifest.getArchiveSequence())) {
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
    Optional<String> description = Optional.ofNullable(run).flatMap(ArchiveRun::describeDelay);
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
    run = new ArchiveRun(context, this::recordGap);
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
    isReadingFence = true;
    millisSinceFenceRead = 0;
    client.callOnce(
        repository -> repository.getArchive(clusterId).findSuccessorId(),
        successorId -> {
          isReadingFence = false;
          if (successorId != 0) {
            LOG.warn(
                "Cluster {} is promoted, so this one stops serving",
                HexFormat.of().toHexDigits(successorId));
            state.editHeader().getBackupsBuilder().setSuccessorClusterId(successorId);
            context.proposeChanges();
          }
        },
        _ -> isReadingFence = false);
  }

  /** The next record continues from the last, so that one always stays. */
  private void expireRecords(ArchiveClient client) {
    long clusterId = state.getHeader().getClusterId();
    long lastSequence = getBackups().getArchive().getSequence();
    long minCutMillis =
        context.getWallClockMillis() - getBackups().getSchedule().getArchive().getRetentionMillis();
    isExpiring = true;
    millisSinceExpiry = 0;
    client.callOnce(
        repository -> {
          long endSequence =
              Math.min(lastSequence, repository.findFirstRequiredSequence(clusterId, minCutMillis));
          return repository.getArchive(clusterId).listSequences().stream()
              .filter(sequence -> sequence < endSequence)
              .toList();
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

  /** A standby would otherwise rely on the lease that the last record states. */
  private void recordEnd(String location) {
    long clusterId = state.getHeader().getClusterId();
    context
        .openArchive(location)
        .callOnce(
            ArchiveClient.toCall(repository -> {
              ArchiveFiles files = repository.getArchive(clusterId);
              ArchiveRecord.Builder end = ArchiveRecord.newBuilder();
              end.getCutBuilder().setClusterId(clusterId);
              files.createFirstRecord(end, files.findLastSequence() + 1);
            }),
            _ -> {},
            failure ->
                LOG.warn("A standby will not learn that the archive has stopped: {}", failure));
  }

  private BackupState getBackups() {
    return state.getHeader().getBackups();
  }

  private ArchiveState.Builder editChain() {
    return state.editHeader().getBackupsBuilder().getArchiveBuilder();
  }
}
