package io.tierflow.node.core;

import io.tierflow.control.StoredMetadata;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.LoopContext;
import io.tierflow.storage.log.WriteAheadLog;
import java.util.List;

/** Tells the write-ahead log, which has no clock, of the changes that no write shows it. */
public record LogMonitor(LoopContext context, NodeCore core, DiskMonitor disk, WriteAheadLog log) {
  private static final long INTERVAL_NANOS = 200_000_000;

  /** Repeats itself until the loop stops. */
  public void updateLog() {
    core.getReplicaLoops().collectStatus(local -> markSoleReplica(local.replicas()));
    if (disk.isNearlyFull()) {
      log.releaseDiskSpace();
    }
    context.loop().schedule(INTERVAL_NANOS, this::updateLog);
  }

  /**
   * The metadata lists demoted replicas too, so only the log shows a sole voter after {@code
   * continue-without}. The mark of an earlier process stays until all replicas are open.
   */
  private void markSoleReplica(List<ReplicaStatus> replicas) {
    Metadata metadata = core.getMetadata();
    List<Integer> openGroupIds = replicas.stream().map(ReplicaStatus::groupId).toList();
    if (!StoredMetadata.listSoleGroupIds(metadata, context.nodeId()).isEmpty()
        || replicas.stream().anyMatch(LogMonitor::isSoleVoter)) {
      log.setHasSoleReplica(true);
    } else if (metadata.getGroupsCount() > 0
        && openGroupIds.containsAll(core.getAssignedGroupIds())) {
      log.setHasSoleReplica(false);
    }
  }

  private static boolean isSoleVoter(ReplicaStatus replica) {
    return replica.role() != Role.LEARNER && replica.voters().size() == 1;
  }
}
