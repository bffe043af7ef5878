package io.tierflow.control.backup;

import io.tierflow.archive.BackupId;
import io.tierflow.archive.Manifests;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Fencing;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.ArchiveSettings;
import io.tierflow.protocol.schema.Backup;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupSettings;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts backups on request and on schedule, records how they end, and runs the schedule's archive.
 */
public final class BackupCoordinator {
  public static final long MIN_INTERVAL_MILLIS = 10_000;
  public static final long MIN_ARCHIVE_INTERVAL_MILLIS = 250;
  public static final long MAX_ARCHIVE_INTERVAL_MILLIS = 60_000;
  public static final long MIN_BYTES_PER_SECOND = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(BackupCoordinator.class);
  private static final int MAX_LOCATION_LENGTH = 1_024;

  /** Every version of the metadata carries them. They serve commands that wait for an outcome. */
  private static final int MAX_ENDED_COUNT = 3;

  private static final long MAX_RETRY_DELAY_MILLIS = 600_000;

  private final CoordinatorContext context;
  private final CutScheduler cuts;
  private final ClusterState state;
  private final ArchiveCoordinator archive;
  private @Nullable BackupRun run;

  public BackupCoordinator(CoordinatorContext context, CutScheduler cuts) {
    this.cuts = cuts;
    this.context = context;
    state = context.state();
    archive = new ArchiveCoordinator(context, cuts);
  }

  public static void checkLocation(String location) throws RefusalException {
    if (location.isEmpty() || location.length() > MAX_LOCATION_LENGTH) {
      throw new RefusalException(
          "the location must have 1 to %d characters".formatted(MAX_LOCATION_LENGTH));
    }
  }

  /** Continues the backup of an earlier leader, whose cut this one cannot describe. */
  public void start() {
    archive.start();
    if (getState().hasRunning()) {
      editState().getRunningBuilder().clearCutCheckpoint();
      startRun();
    }
  }

  public void stop() {
    archive.stop();
    stopRun();
  }

  private void stopRun() {
    if (run != null) {
      run.close();
      run = null;
    }
  }

  public void createBackup(BackupSettings settings, ControlResponse.Builder response)
      throws RefusalException {
    checkSettings(settings);
    if (getState().hasRunning()) {
      response
          .setStatus(ControlResponse.Status.OVERLOADED)
          .setErrorMessage(
              "backup %s is running; wait for it, or run 'tierflow backup cancel'"
                  .formatted(getState().getRunning().getId()));
    } else {
      response.setBackupId(beginBackup(settings));
    }
  }

  public void cancelBackup() throws RefusalException {
    if (!getState().hasRunning()) {
      throw new RefusalException("no backup is running");
    }
    if (run != null && run.isCommitted()) {
      throw new RefusalException(
          "backup %s has just completed".formatted(getState().getRunning().getId()));
    }
    failBackup("it was cancelled");
  }

  /** The first backup of a schedule starts at once. */
  public void setSchedule(BackupSchedule schedule) throws RefusalException {
    if (schedule.getIntervalMillis() == 0) {
      archive.changeSchedule(BackupSchedule.getDefaultInstance());
      editState().clearSchedule();
      return;
    }
    checkSettings(schedule.getSettings());
    if (schedule.getIntervalMillis() < MIN_INTERVAL_MILLIS) {
      throw new RefusalException(
          "the interval must be at least %d s".formatted(MIN_INTERVAL_MILLIS / 1000));
    }
    ArchiveSettings settings = schedule.getArchive();
    if (schedule.hasArchive()
        && (settings.getIntervalMillis() < MIN_ARCHIVE_INTERVAL_MILLIS
            || settings.getIntervalMillis() > MAX_ARCHIVE_INTERVAL_MILLIS
            || settings.getRetentionMillis() <= 0)) {
      throw new RefusalException(
          "the archive's interval must be from %d ms to %d s, and its retention positive"
              .formatted(MIN_ARCHIVE_INTERVAL_MILLIS, MAX_ARCHIVE_INTERVAL_MILLIS / 1000));
    }
    archive.changeSchedule(schedule);
    // A new chain brings the first backup forward, as soon as it can continue one.
    boolean awaitsChain = schedule.hasArchive() && getState().getArchive().getStartSequence() == 0;
    editState()
        .setSchedule(
            schedule.toBuilder()
                .setNextMillis(
                    context.getWallClockMillis() + (awaitsChain ? MIN_INTERVAL_MILLIS : 0)));
  }

  /** While it is true, the stored deployments must stay as they were at a cut. */
  public boolean needsDeployments() {
    return getState().getRunning().getCutCheckpoint() != 0 || archive.needsDeployments();
  }

  /** Whether the archive still lacks the end of an empty partition's log. */
  public boolean needsPartition(int partitionId) {
    return archive.needsPartition(partitionId);
  }

  /** For what a standby would lack. */
  public void requireNoSuccessor() throws RefusalException {
    if (getState().getSuccessorClusterId() != 0) {
      throw new RefusalException("the cluster's standby is promoted; send the request there");
    }
  }

  /** For what a standby would lack, and no partition acknowledges. */
  public void requireServing() throws RefusalException {
    requireNoSuccessor();
    if (Fencing.requiresLease(getState()) && !context.hasLease().getAsBoolean()) {
      throw new RefusalException(
          "the control leader has no lease from the log archive's store, so a standby may have taken over");
    }
  }

  public void onReport(GroupReport report) {
    archive.onReport(report);
    if (run != null) {
      run.onReport(report);
    }
  }

  public void onTick(long tickMillis) {
    archive.onTick(tickMillis);
    if (run != null) {
      run.onTick(tickMillis);
    } else if (getState().hasSchedule()
        && (archive.takeBackupRequest() || isDue(getState().getSchedule()))) {
      BackupSchedule.Builder schedule = editState().getScheduleBuilder();
      schedule.setNextMillis(context.getWallClockMillis() + schedule.getIntervalMillis());
      beginBackup(schedule.getSettings());
    }
  }

  public List<ControlOperation> describeOperations() {
    return Stream.concat(describeBackup().stream(), archive.describeOperation().stream()).toList();
  }

  private Optional<ControlOperation> describeBackup() {
    return Optional.ofNullable(run)
        .map(current ->
            ControlOperation.newBuilder()
                .setKind(ControlOperation.Kind.BACKUP)
                .setDescription(
                    "backup %s: %s"
                        .formatted(getState().getRunning().getId(), current.describeProgress()))
                .build());
  }

  /** A due time beyond one interval comes from a clock that was ahead. */
  private boolean isDue(BackupSchedule schedule) {
    long remainingMillis = schedule.getNextMillis() - context.getWallClockMillis();
    return (remainingMillis <= 0 || remainingMillis > 2 * schedule.getIntervalMillis())
        && !Restores.isInProgress(state.getHeader().getRestore())
        && (getState().getSuccessorClusterId() == 0 || !getState().getArchive().getHasBase());
  }

  private static void checkSettings(BackupSettings settings) throws RefusalException {
    checkLocation(settings.getLocation());
    if (settings.getKeepCount() < 0 || settings.getBytesPerSecond() < MIN_BYTES_PER_SECOND) {
      throw new RefusalException(
          "the count to keep must not be negative, and the rate must be at least 1 MiB a second");
    }
  }

  private String beginBackup(BackupSettings settings) {
    // This makes the id unique.
    context.raiseCheckpoint().run();
    MetadataOrBuilder header = state.getHeader();
    String id =
        BackupId.create(context.getWallClockMillis(), header.getClusterId(), header.getCheckpoint())
            .toString();
    editState().setRunning(Backup.newBuilder().setId(id).setSettings(settings));
    LOG.info("Backup {} to {} begins", id, settings.getLocation());
    startRun();
    return id;
  }

  private void startRun() {
    BackupRun started = new BackupRun(context, cuts, this::completeBackup, this::failBackup);
    run = started;
    started.start();
  }

  private void completeBackup(BackupManifest manifest) {
    LOG.info("Backup {} has completed", manifest.getId());
    editState().setRestorableMillis(manifest.getCutMillis());
    archive.onBackupCompleted(manifest, getState().getRunning().getSettings().getLocation());
    endBackup(
        getState().getRunning().toBuilder()
            .setCutCheckpoint(manifest.getCheckpoint())
            .setCutMillis(manifest.getCutMillis())
            .setSizeBytes(Manifests.sumSizeBytes(manifest))
            .build());
  }

  private void failBackup(String reason) {
    Backup backup = getState().getRunning();
    LOG.warn("Backup {} has failed: {}", backup.getId(), reason);
    if (getState().hasSchedule()
        && getState().getSchedule().getSettings().equals(backup.getSettings())) {
      BackupSchedule.Builder schedule = editState().getScheduleBuilder();
      schedule.setNextMillis(
          Math.min(
              schedule.getNextMillis(), context.getWallClockMillis() + MAX_RETRY_DELAY_MILLIS));
    }
    endBackup(backup.toBuilder().setFailure(reason).build());
  }

  private void endBackup(Backup backup) {
    stopRun();
    List<Backup> ended =
        Stream.concat(Stream.of(backup), getState().getEndedList().stream())
            .limit(MAX_ENDED_COUNT)
            .toList();
    editState().clearRunning().clearEnded().addAllEnded(ended);
  }

  private BackupState getState() {
    return state.getHeader().getBackups();
  }

  private BackupState.Builder editState() {
    return state.editHeader().getBackupsBuilder();
  }
}
