package io.tierflow.node.core;

import io.tierflow.control.ControlPlane;
import io.tierflow.control.state.Groups;
import io.tierflow.node.replica.ReplicaLoops;
import io.tierflow.node.status.DivergedNodes;
import io.tierflow.node.status.StatusCollector;
import io.tierflow.node.status.StatusDocument;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ClusterViewRequest;
import io.tierflow.protocol.schema.ConfirmDiskRequest;
import io.tierflow.protocol.schema.ContinueWithoutRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.NodeStatusOrBuilder;
import io.tierflow.raft.api.Role;
import io.tierflow.raft.host.ReplicaHost;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs this node's part of {@code confirm-disk} and {@code continue-without}, unless a node that it
 * can reach has evidence against the operator's statement. Confined to the main loop.
 */
public final class RecoveryCommands {
  private static final ControlResponse SUCCESS = ControlResponse.getDefaultInstance();

  /** The attempts, each with a view of up to 500 ms, end within the client's timeout of 10 s. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final long RETRY_DELAY_NANOS = 250_000_000;

  private final int nodeId;
  private final EventLoop mainLoop;
  private final StatusCollector statusCollector;
  private final ControlPlane control;
  private final ReplicaLoops replicaLoops;

  RecoveryCommands(
      LoopContext context,
      StatusCollector statusCollector,
      ControlPlane control,
      ReplicaLoops replicaLoops) {
    nodeId = context.nodeId();
    mainLoop = context.loop();
    this.statusCollector = statusCollector;
    this.control = control;
    this.replicaLoops = replicaLoops;
  }

  /**
   * If {@code request} accepts data loss, it also starts again the groups whose only replica is
   * lost. The recorded address of the named node may lead to another node.
   */
  public void confirmDisk(ConfirmDiskRequest request, Consumer<ControlResponse> callback) {
    if (request.hasNodeId() && request.getNodeId() != nodeId) {
      callback.accept(
          createRefusal(
              "node %d answers at the recorded address of node %d, so no disk was confirmed"
                  .formatted(nodeId, request.getNodeId())));
    } else {
      control.probeMembers();
      replicaLoops.start();
      attemptConfirmation(request, 1, callback);
    }
  }

  /**
   * A replica has evidence against its disk only once it is open and its peers have answered. So
   * the replicas must stay the same during the view, and their evidence is read after it.
   */
  private void attemptConfirmation(
      ConfirmDiskRequest request, int attempt, Consumer<ControlResponse> callback) {
    runWithView(
        callback,
        view ->
            replicaLoops.collectStatus(current -> {
              NodeStatus viewed = findLocalStatus(view);
              NodeStatus.Builder local = viewed.toBuilder().clearReplicas();
              StatusCollector.addStatuses(local, current.replicas(), List.of());
              if (!current.hasReplicaInTransition()
                  && getGroupIds(viewed).equals(getGroupIds(local))) {
                callback.accept(decideConfirmation(view, local.build(), request));
              } else if (attempt < MAX_ATTEMPT_COUNT) {
                mainLoop.schedule(
                    RETRY_DELAY_NANOS, () -> attemptConfirmation(request, attempt + 1, callback));
              } else {
                callback.accept(
                    createRefusal(
                        "node %d is still opening or deleting replicas; repeat the command"
                            .formatted(nodeId)));
              }
            }));
  }

  private ControlResponse decideConfirmation(
      ClusterView view, NodeStatus local, ConfirmDiskRequest request) {
    if (request.getIsOnlyForWaitingReplicas() && !hasWaitingReplica(local)) {
      return SUCCESS;
    }
    boolean acceptsDataLoss = request.getAcceptsDataLoss();
    Optional<String> conflict = DivergedNodes.describeConflict(view, local);
    if (!acceptsDataLoss && conflict.isPresent()) {
      return createRefusal(conflict.get());
    }
    Set<Integer> lostGroupIds = findLostGroupIds(view, local);
    if (lostGroupIds.isEmpty() && !hasWaitingReplica(local) && lacksRecordedVoter(view, local)) {
      return createRefusal(
          ("node %d runs on a new disk, and none of its replicas awaits admission, so the command would change nothing."
                  + " Start the nodes that are down; 'tierflow status' names what each group needs")
              .formatted(nodeId));
    }
    Set<Integer> damagedGroupIds = new TreeSet<>(lostGroupIds);
    local.getReplicasList().stream()
        .filter(NodeStatus.Replica::getHasLostEntries)
        .forEach(replica -> damagedGroupIds.add(replica.getGroupId()));
    if (!acceptsDataLoss && (control.isDiskOutdated() || !damagedGroupIds.isEmpty())) {
      return createRefusal(
          ("the disk of node %d %s. Start the nodes that are down, or restore its latest data directory."
                  + " If neither is possible, 'tierflow node confirm-disk --id %1$d --accept-data-loss' continues without the acknowledged data that only they had")
              .formatted(
                  nodeId,
                  damagedGroupIds.isEmpty()
                      ? "is older than the node's last run, or is another disk"
                      : "has lost entries of groups " + damagedGroupIds));
    }
    // The voters that are down would keep their records of the earlier token.
    if (!acceptsDataLoss && !request.getPermitsMovedDisk() && control.hasDiskMoved()) {
      return createRefusal(
          ("the disk of node %d has moved from another machine, directory or token-dir. Its freshness token there could later admit an old copy, which loses acknowledged data."
                  + " Start the nodes that are down. Or delete that token, unless its machine has rebooted or is gone, and run 'tierflow cluster confirm --moved-disks'")
              .formatted(nodeId));
    }
    control.confirmDisk();
    replicaLoops.confirmDisk();
    replicaLoops.runOnAll(loop -> loop.getReplicas().discardLostReplicas(lostGroupIds));
    return SUCCESS;
  }

  private static List<Integer> getGroupIds(NodeStatusOrBuilder status) {
    return status.getReplicasList().stream().map(NodeStatus.Replica::getGroupId).toList();
  }

  private static boolean hasWaitingReplica(NodeStatus status) {
    return status.getReplicasList().stream().anyMatch(StatusDocument::isAwaitingAdmission);
  }

  /** Whether a voter of this node was on another disk, and nothing here has replaced it. */
  private boolean lacksRecordedVoter(ClusterView view, NodeStatus local) {
    if (view.getMetadata().getClusterId() == 0) {
      return local.getReplicasCount() == 0;
    }
    Set<Integer> votingGroupIds =
        local.getReplicasList().stream()
            .filter(replica -> !replica.getRole().equals(Role.LEARNER.name()))
            .map(NodeStatus.Replica::getGroupId)
            .collect(Collectors.toSet());
    return view.getMetadata().getGroupsList().stream()
        .filter(group -> !group.getRetired() && !votingGroupIds.contains(group.getGroupId()))
        .flatMap(Groups::streamPossibleVoters)
        .anyMatch(voter -> voter.getNodeId() == nodeId && voter.getDiskId() != local.getDiskId());
  }

  public void continueWithout(ContinueWithoutRequest request, Consumer<ControlResponse> callback) {
    runWithView(callback, view -> callback.accept(decideExclusion(view, request)));
  }

  private ControlResponse decideExclusion(ClusterView view, ContinueWithoutRequest request) {
    int lostNodeId = request.getNodeId();
    for (NodeStatus status : view.getNodesList()) {
      if (status.getNodeId() == lostNodeId || status.getHeardNodeIdsList().contains(lostNodeId)) {
        return createRefusal(
            "node %d is running, and reaches node %d; stop it first"
                .formatted(lostNodeId, status.getNodeId()));
      }
    }
    // A survivor holds every committed entry, unless the group has already continued without
    // it.
    Set<Integer> outdatedGroupIds =
        findLocalStatus(view).getReplicasList().stream()
            .filter(local ->
                streamReplicas(view, local.getGroupId())
                    .anyMatch(other -> other.getCommitIndex() > local.getLastIndex()))
            .map(NodeStatus.Replica::getGroupId)
            .collect(Collectors.toSet());
    replicaLoops.continueWithout(lostNodeId, request.getAcceptsDataLoss(), outdatedGroupIds);
    return SUCCESS;
  }

  private void runWithView(Consumer<ControlResponse> onRefusal, Consumer<ClusterView> command) {
    statusCollector.collectClusterView(
        ClusterViewRequest.getDefaultInstance(),
        view -> {
          if (findLocalStatus(view).getDiskId() == 0) {
            onRefusal.accept(
                createRefusal(
                    "node %d has not reported its replicas in time; repeat the command"
                        .formatted(nodeId)));
          } else {
            command.accept(view);
          }
        });
  }

  /** A group that has moved to another node without a report is not lost. */
  private Set<Integer> findLostGroupIds(ClusterView view, NodeStatus local) {
    return view.getMetadata().getGroupsList().stream()
        .filter(group ->
            ReplicaHost.hasLostOnlyReplica(group, nodeId, local.getDiskId())
                || hasLostEntries(local, group.getGroupId()))
        .map(Group::getGroupId)
        .filter(groupId ->
            streamReplicas(view, groupId)
                .allMatch(replica -> replica.getRole().equals(Role.LEARNER.name())))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean hasLostEntries(NodeStatus status, int groupId) {
    return status.getReplicasList().stream()
        .anyMatch(replica -> replica.getGroupId() == groupId && replica.getHasLostEntries());
  }

  private NodeStatus findLocalStatus(ClusterView view) {
    return view.getNodesList().stream()
        .filter(status -> status.getNodeId() == nodeId)
        .findFirst()
        .orElse(NodeStatus.getDefaultInstance());
  }

  private static Stream<NodeStatus.Replica> streamReplicas(ClusterView view, int groupId) {
    return view.getNodesList().stream()
        .map(NodeStatus::getReplicasList)
        .flatMap(List::stream)
        .filter(replica -> replica.getGroupId() == groupId);
  }

  private static ControlResponse createRefusal(String reason) {
    return ControlResponse.newBuilder()
        .setStatus(ControlResponse.Status.REFUSED)
        .setErrorMessage(reason)
        .build();
  }
}
