package io.tierflow.node.status;

import io.tierflow.control.ControlPlane;
import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.StatusQuery;
import io.tierflow.raft.api.CatchUpStatus;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.LoopContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Asks every member for its replicas and engines, and the control leader for its operations. */
public final class StatusCollector {
  private static final long TIMEOUT_MILLIS = 500;

  private final LoopContext context;
  private final ControlPlane control;
  private final Supplier<Metadata> metadataSource;
  private final Map<Long, PendingView> pendingByQueryId = new HashMap<>();

  public StatusCollector(
      LoopContext context, ControlPlane control, Supplier<Metadata> metadataSource) {
    this.context = context;
    this.control = control;
    this.metadataSource = metadataSource;
  }

  public void collectClusterView(ClusterViewRequest request, Consumer<ClusterView> callback) {
    long queryId = context.random().nextLong();
    PendingView pending = new PendingView(queryId, callback);
    pending.queriedNodeIds.addAll(request.getSkippedNodeIdsList());
    pendingByQueryId.put(queryId, pending);
    pending.queryMembers();
    context.loop().schedule(TIMEOUT_MILLIS * 1_000_000, pending::completeCollection);
    control.submitRequest(
        ControlRequest.newBuilder()
            .setGetStatus(ControlRequest.GetStatus.getDefaultInstance())
            .build(),
        TIMEOUT_MILLIS,
        response -> {
          if (response.getStatus() == ControlResponse.Status.OK) {
            pending.view.setControlStatus(response.getControlStatus());
            pending.queryMembers();
            pending.completeIfAnswered();
          }
        });
  }

  /** Adds the local replicas and engines to the answer to a status query. */
  public static void addStatuses(
      NodeStatus.Builder status, List<ReplicaStatus> replicas, List<EngineStatus> engines) {
    for (ReplicaStatus replica : replicas) {
      NodeStatus.Replica.Builder builder =
          status
              .addReplicasBuilder()
              .setGroupId(replica.groupId())
              .setRole(replica.role().name())
              .setTerm(replica.term())
              .setCommitIndex(replica.commitIndex())
              .setAppliedIndex(replica.appliedIndex())
              .setLastIndex(replica.lastIndex())
              .setConfiguration(replica.configuration())
              .setAdmitted(replica.admitted())
              .setAwaitsRecord(replica.awaitsRecord())
              .setHasLostEntries(replica.hasLostEntries())
              .setIsStoreUnreadable(replica.isStoreUnreadable())
              .addAllAwaitedNodeIds(replica.awaitedNodeIds())
              .addAllRequiredNodeIds(replica.requiredNodeIds())
              .addAllVoterNodeIds(replica.voters().stream().map(ReplicaId::getNodeId).toList())
              .setCaughtUp(replica.catchUp().caughtUp());
      CatchUpStatus.SnapshotProgress snapshot = replica.catchUp().snapshot();
      if (snapshot != null) {
        builder
            .getSnapshotBuilder()
            .setReceivedBytes(snapshot.receivedBytes())
            .setEstimatedBytes(snapshot.estimatedBytes())
            .setWaitingForDiskSpace(snapshot.waitingForDiskSpace());
      }
    }
    for (EngineStatus engine : engines) {
      status
          .addEnginesBuilder()
          .setPartitionId(engine.partitionId())
          .setTerm(engine.term())
          .setSlotCount(engine.slotCount())
          .setTimeOffsetMillis(engine.timeOffsetMillis())
          .setPurgeBoundMillis(engine.purgeBoundMillis())
          .setRecentFailure(engine.recentFailure());
    }
  }

  public void onNodeStatus(NodeStatus status) {
    PendingView pending = pendingByQueryId.get(status.getQueryId());
    if (pending != null && pending.awaitedNodeIds.remove(status.getNodeId())) {
      pending.view.addNodes(status);
      pending.completeIfAnswered();
    }
  }

  private final class PendingView {
    final long queryId;
    final Consumer<ClusterView> callback;
    final ClusterView.Builder view = ClusterView.newBuilder();
    final Set<Integer> queriedNodeIds = new HashSet<>();
    final Set<Integer> awaitedNodeIds = new HashSet<>();

    PendingView(long queryId, Consumer<ClusterView> callback) {
      this.queryId = queryId;
      this.callback = callback;
    }

    /** Queries each member once. The metadata that the control group confirms may add members. */
    void queryMembers() {
      Envelope query =
          Envelope.newBuilder()
              .setStatusQuery(StatusQuery.newBuilder().setQueryId(queryId))
              .build();
      List<Integer> nodeIds =
          metadataSource.get().getMembersList().stream().map(Member::getNodeId).toList();
      for (int nodeId : nodeIds.isEmpty() ? List.of(context.nodeId()) : nodeIds) {
        if (queriedNodeIds.add(nodeId)) {
          awaitedNodeIds.add(nodeId);
          context.network().send(nodeId, query);
        }
      }
    }

    void completeIfAnswered() {
      if (awaitedNodeIds.isEmpty() && view.hasControlStatus()) {
        completeCollection();
      }
    }

    void completeCollection() {
      if (pendingByQueryId.remove(queryId) != null) {
        // The control group's answer confirms only a copy that is read after its arrival.
        callback.accept(
            view.setMetadata(metadataSource.get().toBuilder().clearDeployments()).build());
      }
    }
  }
}
