package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.ArchiveAccess.Purpose;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.control.deployment.DeploymentRegistry;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Restores;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.MetadataOrBuilder;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.EventLoop;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What the control leader gives to the coordinators of backups and restores.
 *
 * @param committedDeployments returns a reader for any thread
 * @param raiseCheckpoint changes {@code state}, so the next entry belongs to no earlier cut
 * @param proposeRewrites proposes the changes of {@code state} at once, and replaces stored
 *     deployments
 */
public record CoordinatorContext(
    ClusterState state,
    ClusterStatistics statistics,
    LeaderSession session,
    EventLoop loop,
    RandomGenerator random,
    ArchiveAccess archives,
    BooleanSupplier hasLease,
    DeploymentRegistry deployments,
    Supplier<DeploymentReader> committedDeployments,
    Runnable raiseCheckpoint,
    Consumer<List<Deployment>> proposeRewrites) {

  /**
   * This node's own clock may be the wrong one. Without an agreement, the result lags by seconds.
   */
  long getWallClockMillis() {
    long checkpointMillis = state.getHeader().getCheckpointTimeMillis();
    return session
        .getAgreedWallClockMillis()
        .orElse(checkpointMillis == 0 ? loop.getWallClockMillis() : checkpointMillis);
  }

  void proposeChanges() {
    proposeRewrites.accept(List.of());
  }

  /** Raises the checkpoint, and describes the cut that this ends, without its objects. */
  BackupManifest.Builder endCheckpoint() {
    raiseCheckpoint.run();
    MetadataOrBuilder header = state.getHeader();
    return BackupManifest.newBuilder()
        .setClusterId(header.getClusterId())
        .setOriginClusterId(
            header.getRestore().getPhase() == Restore.Phase.FINISHED
                ? header.getRestore().getOriginClusterId()
                : header.getClusterId())
        .addAllAncestors(
            header.getFeatureLevel() >= Restores.ANCESTORS_LEVEL
                ? Restores.listAncestors(header)
                : List.of())
        .setCheckpoint(header.getCheckpoint() - 1)
        .setCutMillis(getWallClockMillis())
        .setIgnoredStepMillis(
            header.getFeatureLevel() >= ArchiveRun.TIME_STEP_LEVEL ? computeIgnoredStepMillis() : 0)
        .setFeatureLevel(header.getFeatureLevel())
        .setHistorySettings(header.getHistory().getSettings().toBuilder().clearIndexNodeId());
  }

  /** A new leader has only its own clock until the first heartbeat. */
  private long computeIgnoredStepMillis() {
    return statistics.computeIgnoredStepMillis(
        Groups.getNodeIds(session.getCommittedAssignment()),
        Math.max(0, loop.getWallClock().getIgnoredStepMillis()));
  }

  ArchiveClient openArchive(String location, Purpose purpose) {
    return archives.openClient(loop, location, purpose);
  }

  /** Names the partition and its leader before {@code failure}. */
  String describeFailure(Group group, String failure) {
    return "partition %d on node %d: %s"
        .formatted(group.getGroupId(), group.getLeaderNodeId(), failure);
  }
}
