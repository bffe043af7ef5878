package io.tierflow.control.backup;

import static java.util.Objects.requireNonNull;

import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.DeploymentObject;
import io.tierflow.archive.Manifests;
import io.tierflow.archive.RestorePoint;
import io.tierflow.archive.schema.BackupManifest;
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
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.RestoreReport;
import io.tierflow.protocol.schema.Standby;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances a restore through its phases. A new leader continues from the metadata alone. */
public final class RestoreCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreCoordinator.class);

  /** A planned switch stops the primary until the standby has caught up. */
  private static final long MAX_PLANNED_LAG_MILLIS = 90_000;

  private final CoordinatorContext context;
  private final ClusterState state;
  private final DeploymentRegistry deployments;
  private final Runnable resetWatermark;

  /** Set from the first call of the store until the end of the phase. */
  private @Nullable ArchiveClient archive;

  private @Nullable DeploymentImport deploymentImport;
  private @Nullable StandbyFollower follower;

  public RestoreCoordinator(CoordinatorContext context, Runnable resetWatermark) {
    this.context = context;
    deployments = context.deployments();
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
          getRestore().hasStandby()
              ? "the cluster is a standby; it serves after 'tierflow standby promote'"
              : "the cluster is being restored; it serves after 'tierflow restore finish'");
    }
  }

  public void startRestore(ControlRequest.StartRestore request) throws RefusalException {
    BackupCoordinator.checkLocation(request.getLocation());
    Restore current = getRestore();
    if (isInProgress()) {
      if (current.getLocation().equals(request.getLocation())
          && current.getMaxCutMillis() == request.getMaxCutMillis()
          && current.hasStandby() == request.getIsStandby()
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
    Restore.Builder restore =
        Restore.newBuilder()
            .setId(state.getPendingIndex())
            .setPhase(Restore.Phase.OPENING)
            .setLocation(request.getLocation())
            .setBackupId(request.getBackupId());
    state
        .editHeader()
        .setRestore(
            request.getIsStandby()
                ? restore.setStandby(Standby.getDefaultInstance())
                : restore.setMaxCutMillis(request.getMaxCutMillis()));
  }

  /** A repeat replaces the condition that the promotion waits for. Nothing withdraws it. */
  public void promoteStandby(Standby.Promotion promotion) throws RefusalException {
    Restore restore = getRestore();
    if (!restore.hasStandby() || restore.getPhase() == Restore.Phase.REFUSED) {
      throw new RefusalException("the cluster is no standby");
    }
    if (promotion == Standby.Promotion.NONE || promotion == Standby.Promotion.UNRECOGNIZED) {
      throw new RefusalException("the request names no known promotion");
    }
    if (restore.getPhase() == Restore.Phase.FINISHED) {
      return;
    }
    Standby standby = restore.getStandby();
    boolean isBehind =
        standby.getLoadedMillis() == 0
            || (promotion == Standby.Promotion.PLANNED
                && (context.getWallClockMillis() - standby.getLoadedMillis()
                        > MAX_PLANNED_LAG_MILLIS
                    || (follower != null && follower.hasObstacle())
                    || findLoadFailure().isPresent()));
    if (promotion != Standby.Promotion.PRIMARY_STOPPED
        && standby.getPromotion() == Standby.Promotion.NONE) {
      if (isBehind || (follower != null && follower.needsUpgrade())) {
        throw new RefusalException(
            "the primary would stop until the standby has caught up (%s); wait for that, or add --primary-stopped if it is down"
                .formatted(describeProgress()));
      }
      requireAgreedTime();
    }
    Standby.Builder promoted = state.editHeader().getRestoreBuilder().getStandbyBuilder();
    if (standby.getPromotion() == Standby.Promotion.NONE
        && state.getHeader().getFeatureLevel() >= 5) {
      promoted.setPromotionMillis(context.getWallClockMillis());
    }
    promoted.setPromotion(promotion).clearRefusal();
  }

  /** A repeat has no effect. */
  public void finishRestore() throws RefusalException {
    Restore restore = getRestore();
    if (restore.getPhase() == Restore.Phase.FINISHED) {
      return;
    }
    if (restore.hasStandby()) {
      requireNoRestore();
    }
    if (restore.getPhase() != Restore.Phase.LOADED) {
      throw new RefusalException(
          isInProgress()
              ? "the restore has not loaded yet: " + describeProgress()
              : "no restore is in progress");
    }
    beginServing();
  }

  private long requireAgreedTime() throws RefusalException {
    long nowMillis = context.session().getAgreedWallClockMillis().orElse(0);
    if (nowMillis < Keys.MIN_RESTORE_MILLIS || nowMillis > Keys.MAX_RESTORE_MILLIS) {
      throw new RefusalException(
          "new keys follow from the time, so a majority of the control group's clocks must agree on one from %s to %s"
              .formatted(
                  Instant.ofEpochMilli(Keys.MIN_RESTORE_MILLIS),
                  Instant.ofEpochMilli(Keys.MAX_RESTORE_MILLIS)));
    }
    return nowMillis;
  }

  private void beginServing() throws RefusalException {
    Restore restore = getRestore();
    long nowMillis = requireAgreedTime();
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

  public void onTick(long tickMillis) {
    Restore restore = getRestore();
    if (restore.getPhase() == Restore.Phase.OPENING && archive == null) {
      openBackup(restore);
    } else if (restore.getPhase() == Restore.Phase.CHECKING) {
      advanceCheck();
    } else if (restore.getPhase() == Restore.Phase.LOADING) {
      advanceLoad(tickMillis);
    }
    if (getRestore().getPhase() == Restore.Phase.LOADED && restore.hasStandby()) {
      try {
        beginServing();
      } catch (RefusalException refusal) {
        LOG.debug("The promotion waits: {}", refusal.getReason());
      }
    }
  }

  public void stop() {
    if (archive != null) {
      archive.close();
      archive = null;
      deploymentImport = null;
    }
    if (follower != null) {
      follower.close();
      follower = null;
    }
  }

  public Optional<ControlOperation> describeOperation() {
    return isInProgress()
        ? Optional.of(
            ControlOperation.newBuilder()
                .setKind(ControlOperation.Kind.RESTORE)
                .setDescription(
                    (getRestore().hasStandby() ? "standby: " : "restore: ") + describeProgress())
                .build())
        : Optional.empty();
  }

  private void openBackup(Restore restore) {
    ArchiveClient client = context.openArchive(restore.getLocation(), Purpose.LOG);
    archive = client;
    client.detectUnreadableFiles();
    // Only the first call takes a failure of the store for a wrong location.
    client.callOnce(
        BackupRepository::listBackups, _ -> selectPoint(client, restore), this::refuseRestore);
  }

  private void selectPoint(ArchiveClient client, Restore restore) {
    client.callUntilAnswered(
        repository -> {
          RestorePoint point =
              restore.hasStandby()
                  ? repository.selectStandbyPoint(restore.getBackupId())
                  : repository.selectPoint(restore.getBackupId(), restore.getMaxCutMillis());
          for (DeploymentObject deployment :
              repository.listDeployments(point.copyTo(restore.toBuilder()).build(), 0)) {
            deployment.files().verifyObject(deployment.object());
          }
          return point;
        },
        point ->
            findObstacle(point)
                .ifPresentOrElse(
                    this::refuseRestore, () -> point.copyTo(enterPhase(Restore.Phase.CHECKING))),
        this::refuseRestore);
  }

  private Optional<String> findObstacle(RestorePoint point) {
    BackupManifest manifest = point.base();
    if (point.getCut().getFeatureLevel() > state.getHeader().getFeatureLevel()) {
      return Optional.of(
          "backup %s has feature level %d, and the cluster only %d; it needs a later release"
              .formatted(
                  manifest.getId(),
                  point.getCut().getFeatureLevel(),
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

  private void advanceCheck() {
    Optional<String> failure = findPartitionFailure(RestoreReport::getFailure);
    if (failure.isPresent()) {
      refuseRestore(failure.get());
    } else if (streamReports().allMatch(RestoreReport::getIsChecked)) {
      enterPhase(Restore.Phase.LOADING);
      // The restored slots are older than the empty ones, whose bounds no report has any longer.
      resetWatermark.run();
    }
  }

  private void advanceLoad(long tickMillis) {
    if (archive == null) {
      archive = context.openArchive(getRestore().getLocation(), Purpose.LOG);
      deploymentImport = new DeploymentImport(context, archive);
      follower = getRestore().hasStandby() ? new StandbyFollower(context, this::stop) : null;
      if (follower != null) {
        archive.detectUnreadableFiles();
      }
    }
    Restore restore = getRestore();
    requireNonNull(deploymentImport).advanceImport(restore);
    RestoreReport slowest = findSlowestReport();
    // A standby that has gone back keeps its later deployments. Its instances may need definitions
    // that a later reclamation has removed.
    boolean isLoaded =
        deployments.getEntryCount() >= restore.getDeploymentCount()
            && deployments.getLastRemovalSequence() <= restore.getDeploymentCount()
            && slowest.getHasBase()
            && slowest.getSequence() == restore.getLastSequence();
    if (follower != null) {
      boolean lacksFile =
          findPartitionFailure(RestoreReport::getFailure).isPresent()
              || !archive.getPermanentFailure().isEmpty();
      follower.onTick(tickMillis, slowest, isLoaded, lacksFile);
    }
    if (isLoaded && (follower == null || getRestore().getStandby().getIsFinal())) {
      enterPhase(Restore.Phase.LOADED);
    }
  }

  private RestoreReport findSlowestReport() {
    return streamReports()
        .map(report ->
            report.getRestoreId() == 0 || report.getBaseNumber() == getRestore().getBaseNumber()
                ? report
                : report.toBuilder().clearHasBase().clearSequence().build())
        .min(
            Comparator.comparing(RestoreReport::getHasBase)
                .thenComparingLong(RestoreReport::getSequence))
        .orElseThrow();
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
    Restore restore = getRestore();
    if (restore.getFinishMillis() != 0) {
      long sourceKey = deployments.getLastKeyAt(restore.getDeploymentCount());
      deployments.skipKeysUpTo(Keys.getRestoredDefinitionKey(restore.getFinishMillis(), sourceKey));
    }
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
    RestoreReport slowest = findSlowestReport();
    String records =
        restore.getLastSequence() == 0
            ? ""
            : " and %d of %d records of the archive"
                .formatted(
                    Math.max(0, slowest.getSequence() + 1 - restore.getFirstSequence()),
                    restore.getLastSequence() + 1 - restore.getFirstSequence());
    String step =
        switch (restore.getPhase()) {
          case OPENING -> "opening " + restore.getLocation();
          case CHECKING -> bytes + records + " verified";
          case LOADING -> {
            if (installedCount < restore.getDeploymentCount()) {
              yield "%d of %d deployments installed"
                  .formatted(installedCount, restore.getDeploymentCount());
            }
            long loadedMillis = restore.getStandby().getLoadedMillis();
            yield loadedMillis == 0
                ? bytes + records + " loaded"
                : "has the primary's state of " + Instant.ofEpochMilli(loadedMillis);
          }
          default ->
              restore.hasStandby()
                  ? "waiting until the control group's clocks agree"
                  : "loaded, waiting for 'tierflow restore finish'";
        };
    return Stream.of(
            step, follower == null ? "" : follower.describeWait(), findLoadFailure().orElse(""))
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /** Returns why the point is not being checked or loaded. */
  private Optional<String> findLoadFailure() {
    if (archive != null && !archive.getFailure().isEmpty()) {
      return Optional.of(archive.getFailure());
    }
    return findPartitionFailure(RestoreReport::getFailure)
        .or(() -> findPartitionFailure(RestoreReport::getDelay));
  }

  private Optional<String> findPartitionFailure(Function<RestoreReport, String> field) {
    return state.getLivePartitions().stream()
        .filter(group -> !field.apply(getReport(group)).isEmpty())
        .map(group -> context.describeFailure(group, field.apply(getReport(group))))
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
