package io.tierflow.control.backup;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.archive.ArchiveClient;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.schema.Group;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.EventLoop;
import java.util.function.Supplier;

/**
 * What the control leader gives to the coordinators of backups and restores.
 *
 * @param committedDeployments returns a reader for any thread
 * @param raiseCheckpoint changes {@code state}, so the next entry belongs to no earlier cut
 * @param proposeChanges proposes the changes of {@code state} at once
 */
public record CoordinatorContext(
    ClusterState state,
    ClusterStatistics statistics,
    LeaderSession session,
    EventLoop loop,
    ArchiveAccess archives,
    Supplier<DeploymentReader> committedDeployments,
    Runnable raiseCheckpoint,
    Runnable proposeChanges) {

  /** One wrong clock does not count while the voters' clocks agree. */
  long getWallClockMillis() {
    return session.getAgreedWallClockMillis().orElse(loop.getWallClockMillis());
  }

  ArchiveClient openArchive(String location) {
    return archives.openClient(loop, location);
  }

  /** Names the partition and its leader before {@code failure}. */
  String describeFailure(Group group, String failure) {
    return "partition %d on node %d: %s"
        .formatted(group.getGroupId(), group.getLeaderNodeId(), failure);
  }
}
