package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.BackupFiles;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.Manifests;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.DeploymentBatch;
import io.tierflow.archive.schema.StoredObject;
import io.tierflow.control.deployment.DeploymentRegistry;
import io.tierflow.control.history.EventRetention;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.RestoreReport;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances a restore through its phases. A new leader continues from the metadata alone. */
public final class RestoreCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreCoordinator.class);

  private final CoordinatorContext context;
  private final ClusterState state;
  private final DeploymentRegistry deployments;
  private final Runnable resetWatermark;

  /** Set from the first call of the store until the end of the phase. */
  private @Nullable ArchiveClient archive;

  public RestoreCoordinator(
      CoordinatorContext context, DeploymentRegistry deployments, Runnable resetWatermark) {
    this.context = context;
    this.deployments = deployments;
    this.resetWatermark = resetWatermark;
    state = context.state();
    skipDefinitionKeys();
  }

  public boolean isInProgress() {
    return Restores.isInProgress(getRestore());
  }

  /** For what would add data or move slots. */
  public void requireNoRestore() throws RefusalException {
    if (isInProgress()) {
      throw new RefusalException(
          "the cluster is being restored; it serves after 'tierflow restore finish'");
    }
  }

  public void startRestore(ControlRequest.StartRestore request) throws RefusalException {
    BackupCoordinator.checkLocation(request.getLocation());
    Restore current = getRestore();
    if (isInProgress()) {
      if (current.getLocation().equals(request.getLocation())
          && List.of("", current.getBackupId()).contains(request.getBackupId())) {
        return;
      }
      throw new RefusalException(
          "a restore from %s is in progress".formatted(current.getLocation()));
    }
    if (state.getHeader().getDeploymentCount() > 0
        || current.getPhase() == Restore.Phase.FINISHED) {
      throw new RefusalException(Restores.NOT_EMPTY_REASON);
    }
    if (state.getHeader().hasResize()
        || !state.getMoves().isEmpty()
        || state.getHeader().getBackups().hasRunning()) {
      throw new RefusalException("a resize, a slot move or a backup is in progress; wait for it");
    }
    Metadata.Builder header = state.editHeader();
    header.setRestore(
        Restore.newBuilder()
            .setId(state.getPendingIndex())
            .setPhase(Restore.Phase.OPENING)
            .setLocation(request.getLocation())
            .setBackupId(request.getBackupId()));
  }

  /** A repeat has no effect. */
  public void finishRestore() throws RefusalException {
    Restore restore = getRestore();
    if (restore.getPhase() == Restore.Phase.FINISHED) {
      return;
    }
    if (restore.getPhase() != Restore.Phase.LOADED) {
      throw new RefusalException(
          isInProgress()
              ? "the restore has not loaded yet: " + describeProgress()
              : "no restore is in progress");
    }
    long nowMillis = context.session().getAgreedWallClockMillis().orElse(0);
    if (nowMillis < Keys.RESTORE_EPOCH_MILLIS || nowMillis > Keys.MAX_RESTORE_MILLIS) {
      throw new RefusalException(
          "new keys follow from the time, so a majority of the control group's clocks must agree on one from %s to %s"
              .formatted(
                  Instant.ofEpochMilli(Keys.RESTORE_EPOCH_MILLIS),
                  Instant.ofEpochMilli(Keys.MAX_RESTORE_MILLIS)));
    }
    enterPhase(Restore.Phase.FINISHED).setFinishMillis(nowMillis).clearHistorySettings();
    skipDefinitionKeys();
    state.editHeader().getHistoryBuilder().mergeSettings(restore.getHistorySettings());
    EventRetention.recordRestore(
        state,
        BackupId.parse(restore.getBackupId()).orElseThrow().clusterId(),
        restore.getCheckpoint(),
        nowMillis);
    context.raiseCheckpoint().run();
  }

  public void onTick() {
    Restore restore = getRestore();
    if (restore.getPhase() == Restore.Phase.OPENING && archive == null) {
      openBackup(restore);
    } else if (restore.getPhase() == Restore.Phase.CHECKING) {
      advanceCheck();
    } else if (restore.getPhase() == Restore.Phase.LOADING) {
      advanceLoad(restore);
    }
  }

  public void stop() {
    if (archive != null) {
      archive.close();
      archive = null;
    }
  }

  public Optional<ControlOperation> describeOperation() {
    return isInProgress()
        ? Optional.of(
            ControlOperation.newBuilder()
                .setKind(ControlOperation.Kind.RESTORE)
                .setDescription("restore: " + describeProgress())
                .build())
        : Optional.empty();
  }

  private void openBackup(Restore restore) {
    archive = context.openArchive(restore.getLocation());
    archive.callOnce(
        repository -> {
          BackupFiles files = repository.selectBackup(restore.getBackupId());
          BackupManifest manifest = files.readManifest();
          for (StoredObject object : manifest.getDeploymentsList()) {
            files.verifyObject(object);
          }
          return manifest;
        },
        manifest ->
            findObstacle(manifest).ifPresentOrElse(this::refuseRestore, () -> beginCheck(manifest)),
        this::refuseRestore);
  }

  private Optional<String> findObstacle(BackupManifest manifest) {
    if (manifest.getFeatureLevel() > state.getHeader().getFeatureLevel()) {
      return Optional.of(
          "backup %s has feature level %d, and the cluster only %d; it needs a later release"
              .formatted(
                  manifest.getId(),
                  manifest.getFeatureLevel(),
                  state.getHeader().getFeatureLevel()));
    }
    long stateBytes = Manifests.sumStateBytes(manifest);
    for (Member member : state.getMembers()) {
      int nodeId = member.getNodeId();
      long slotCount =
          state.getLivePartitions().stream()
              .filter(group -> Groups.isHostedBy(group, nodeId))
              .mapToLong(group -> state.getSlotCount(group.getGroupId()))
              .sum();
      long requiredBytes = stateBytes * slotCount / Slots.COUNT;
      long spareBytes = context.statistics().getSpareBytes(nodeId);
      if (requiredBytes > spareBytes) {
        return Optional.of(
            "backup %s would fill the disk of node %d: it needs %d bytes, and %d are to spare"
                .formatted(manifest.getId(), nodeId, requiredBytes, spareBytes));
      }
    }
    return Optional.empty();
  }

  private void beginCheck(BackupManifest manifest) {
    enterPhase(Restore.Phase.CHECKING)
        .setBackupId(manifest.getId())
        .setCheckpoint(manifest.getCheckpoint())
        .setCutMillis(manifest.getCutMillis())
        .setDeploymentCount(Manifests.countDeployments(manifest))
        .setOriginClusterId(manifest.getOriginClusterId())
        .setHistorySettings(manifest.getHistorySettings());
  }

  private void advanceCheck() {
    Optional<String> failure = findFailure();
    if (failure.isPresent()) {
      refuseRestore(failure.get());
    } else if (streamReports().allMatch(RestoreReport::getIsChecked)) {
      enterPhase(Restore.Phase.LOADING);
      // The restored slots are older than the empty ones, whose bounds no report has any longer.
      resetWatermark.run();
    }
  }

  private void advanceLoad(Restore restore) {
    if (deployments.getEntryCount() < restore.getDeploymentCount()) {
      if (archive == null) {
        ArchiveClient client = context.openArchive(restore.getLocation());
        archive = client;
        client.callUntilSuccess(
            repository -> repository.getBackup(restore.getBackupId()).readManifest(),
            manifest -> importDeployments(client, manifest));
      }
    } else if (streamReports().allMatch(RestoreReport::getIsLoaded)) {
      enterPhase(Restore.Phase.LOADED);
    }
  }

  /** Each object is one entry of the log, and the next is read after its commit. */
  private void importDeployments(ArchiveClient client, BackupManifest manifest) {
    manifest.getDeploymentsList().stream()
        .filter(
            object -> object.getStart() == deployments.getEntryCount() + 1 && !client.isClosed())
        .findFirst()
        .ifPresent(object ->
            client.callUntilSuccess(
                repository ->
                    repository
                        .getBackup(manifest.getId())
                        .readObject(object, DeploymentBatch.parser()),
                batch -> {
                  batch.getDeploymentsList().forEach(deployments::importEntry);
                  state.editHeader().setDeploymentCount(deployments.getEntryCount());
                  context.proposeChanges().run();
                  context.session().confirmLeadership(() -> importDeployments(client, manifest));
                }));
  }

  private void refuseRestore(String reason) {
    LOG.warn("The restore from {} is refused: {}", getRestore().getLocation(), reason);
    enterPhase(Restore.Phase.REFUSED).setFailure(reason);
  }

  private Restore.Builder enterPhase(Restore.Phase phase) {
    LOG.info("The restore from {} enters the phase {}", getRestore().getLocation(), phase);
    stop();
    return state.editHeader().getRestoreBuilder().setPhase(phase);
  }

  private void skipDefinitionKeys() {
    deployments.skipKeysUpTo(Keys.getRestoredDefinitionKey(getRestore().getFinishMillis()));
  }

  private String describeProgress() {
    Restore restore = getRestore();
    String bytes =
        "%d of %d MB"
            .formatted(
                streamReports().mapToLong(RestoreReport::getDoneBytes).sum() / 1_000_000,
                streamReports().mapToLong(RestoreReport::getTotalBytes).sum() / 1_000_000);
    long installedCount =
        state.getLivePartitions().stream().mapToLong(Group::getDeploymentSequence).min().orElse(0);
    String step =
        switch (restore.getPhase()) {
          case OPENING -> "opening " + restore.getLocation();
          case CHECKING -> bytes + " verified";
          case LOADING ->
              installedCount < restore.getDeploymentCount()
                  ? "%d of %d deployments installed"
                      .formatted(installedCount, restore.getDeploymentCount())
                  : bytes + " loaded";
          default -> "loaded, waiting for 'tierflow restore finish'";
        };
    return step + findFailure().map(failure -> "; " + failure).orElse("");
  }

  private Optional<String> findFailure() {
    if (archive != null && !archive.getFailure().isEmpty()) {
      return Optional.of(archive.getFailure());
    }
    return state.getLivePartitions().stream()
        .filter(group -> !getReport(group).getFailure().isEmpty())
        .map(group -> context.describeFailure(group, getReport(group).getFailure()))
        .findFirst();
  }

  private Stream<RestoreReport> streamReports() {
    return state.getLivePartitions().stream().map(this::getReport);
  }

  private RestoreReport getReport(Group group) {
    RestoreReport report = context.statistics().getReport(group.getGroupId()).getRestore();
    return report.getRestoreId() == getRestore().getId()
        ? report
        : RestoreReport.getDefaultInstance();
  }

  private Restore getRestore() {
    return state.getHeader().getRestore();
  }
}
