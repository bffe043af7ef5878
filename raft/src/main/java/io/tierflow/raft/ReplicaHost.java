package io.tierflow.raft;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.NodeHeartbeat;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.StateStorage;
import java.util.List;
import java.util.function.IntPredicate;

/** Runs the replicas of one event loop. Only the signatures exist so far. */
public final class ReplicaHost {
  public ReplicaHost(
      LoopContext context,
      RaftSettings settings,
      LogStorage logStorage,
      StateStorage stateStorage,
      ReplicaObserver observer) {}

  public void start(IntPredicate ownsGroup) {}

  public void reconcile(Group group) {}

  public void onRaftMessage(int fromNodeId, RaftMessage message) {}

  public void onHeartbeat(int fromNodeId, NodeHeartbeat heartbeat) {}

  public void onConnectionReset(int nodeId) {}

  public List<ReplicaStatus> getStatuses() {
    return List.of();
  }

  public void confirmDisk() {}

  public void handOverLeadership(Runnable onDone) {
    onDone.run();
  }
}
