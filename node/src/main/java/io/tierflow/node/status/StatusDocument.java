package io.tierflow.node.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ControlOperation;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.protocol.schema.ResizeState;
import io.tierflow.protocol.schema.SlotAssignment;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.raft.host.ReplicaHost;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Renders a cluster view as the JSON of {@code tierflow status --json} and of the console. */
public final class StatusDocument {
  private static final String CONFIRMATION_ADVICE =
      "If no other node can return, run 'tierflow cluster confirm --disks', which loses acknowledged data if a disk was restored from a copy";

  private final ClusterView view;
  private final MissingVoters missingVoters;
  private final ObjectNode root = JsonNodeFactory.instance.objectNode();
  private final ArrayNode problems = root.arrayNode();
  private final ArrayNode catchUps = root.arrayNode();
  private final Map<Integer, NodeStatus> statusByNodeId = new TreeMap<>();

  private StatusDocument(ClusterView view) {
    this.view = view;
    missingVoters = new MissingVoters(view);
    view.getNodesList().forEach(status -> statusByNodeId.put(status.getNodeId(), status));
  }

  public static ObjectNode renderJson(ClusterView view) {
    return new StatusDocument(view).renderRoot();
  }

  private ObjectNode renderRoot() {
    Metadata metadata = view.getMetadata();
    root.put("clusterId", "%016x".formatted(metadata.getClusterId()));
    ObjectNode control = root.putObject("control");
    ArrayNode nodes = root.putArray("nodes");
    ArrayNode partitions = root.putArray("partitions");
    if (metadata.getClusterId() == 0) {
      problems.add(
          "This node has not joined a cluster: a new cluster needs 'tierflow cluster init', a further node 'tierflow node add', and an erased member a connection to the other members");
    } else if (!view.hasControlStatus()) {
      problems.add(
          "The control group did not answer; deployments and topology changes wait, and this node's copy of the record may be outdated");
    }
    ClockProblems.describePowerLoss(view).ifPresent(problems::add);
    view.getNodesList()
        .forEach(node -> DivergedNodes.describeConflict(view, node).ifPresent(problems::add));
    metadata.getMembersList().forEach(member -> renderMember(member, nodes.addObject()));
    for (Group group : metadata.getGroupsList()) {
      if (group.getGroupId() == 0) {
        renderLeaderRecord(group, control, "leader", "term");
        control.put("isLeaderRunning", isControlLeaderRunning(group));
        renderReplicas(group, control);
      } else if (!group.getRetired()) {
        renderPartition(group, partitions.addObject());
      }
    }
    ArrayNode slotMap = root.putArray("slotMap");
    for (SlotAssignment owner : metadata.getSlotMapList()) {
      slotMap
          .addObject()
          .put("start", owner.getSlots().getStart())
          .put("end", owner.getSlots().getEnd())
          .put("partition", owner.getPartitionId());
    }
    ArrayNode moves = root.putArray("slotMoves");
    for (SlotMove move : metadata.getMovesList()) {
      moves
          .addObject()
          .put("start", move.getSlots().getStart())
          .put("end", move.getSlots().getEnd())
          .put("source", move.getSourcePartitionId())
          .put("target", move.getTargetPartitionId())
          .put("phase", move.getPhase().name());
    }
    LinkProblems.findProblems(statusByNodeId.values()).forEach(problems::add);
    ClockProblems.findProblems(view.getNodesList()).forEach(problems::add);
    StuckWorkProblems.findProblems(view).forEach(problems::add);
    FencingProblems.findProblems(view).forEach(problems::add);
    root.set("operations", renderOperations());
    root.set("catchUp", catchUps);
    root.set("problems", problems);
    ArrayNode warnings = root.putArray("warnings");
    RedundancyWarnings.findWarnings(metadata).forEach(warnings::add);
    view.getNodesList().stream()
        .map(NodeStatus::getIndexStall)
        .filter(stall -> !stall.isEmpty())
        .forEach(warnings::add);
    return root;
  }

  private boolean isControlLeaderRunning(Group group) {
    NodeStatus status = statusByNodeId.get(group.getLeaderNodeId());
    return view.hasControlStatus()
        || (status != null && RunningLeaders.isLeader(status, group.getGroupId()));
  }

  private ArrayNode renderOperations() {
    ArrayNode operations = root.arrayNode();
    if (!view.hasControlStatus() && view.getMetadata().hasResize()) {
      ResizeState resize = view.getMetadata().getResize();
      operations
          .addObject()
          .put("kind", ControlOperation.Kind.RESIZE.name())
          .put(
              "description",
              "resize from %d to %d partitions: waiting for the control group"
                  .formatted(resize.getPartitionCountBefore(), resize.getPartitionCountAfter()))
          .put("totalSlots", resize.getTotalSlotCount())
          .put("movedSlots", resize.getMovedSlotCount())
          .put("movedBytes", resize.getMovedBytes());
    }
    for (ControlOperation operation : view.getControlStatus().getOperationsList()) {
      ObjectNode json =
          operations
              .addObject()
              .put("kind", operation.getKind().name())
              .put("description", operation.getDescription());
      if (operation.hasResize()) {
        json.put("totalSlots", operation.getResize().getTotalSlotCount())
            .put("movedSlots", operation.getResize().getMovedSlotCount())
            .put("movedBytes", operation.getResize().getMovedBytes())
            .put("remainingBytes", operation.getRemainingBytes())
            .put("remainingMillis", operation.getRemainingMillis());
      }
    }
    return operations;
  }

  private void renderMember(Member member, ObjectNode json) {
    NodeStatus status = statusByNodeId.get(member.getNodeId());
    json.put("id", member.getNodeId())
        .put("address", member.getGrpcAddress())
        .put("state", getMemberState(member, status))
        .put("httpAddress", member.getHttpAddress())
        .put("zone", member.getZone());
    if (member.getDiskId() != 0 && hasOtherDisk(member.getNodeId(), member.getDiskId())) {
      problems.add(
          "Node %d has lost its disk, and the control group has not recorded the new one"
              .formatted(member.getNodeId()));
    } else if (status != null && status.getDiskOutdated()) {
      problems.add(
          "Node %d runs on an older copy of its disk, and has not stored that it has caught up"
              .formatted(member.getNodeId()));
    }
    if (status == null) {
      checkSilentNode(member.getNodeId());
    }
    if (status != null && status.getWarmingUp()) {
      problems.add("Node %d is warming up".formatted(member.getNodeId()));
    }
    if (status != null) {
      renderHealth(status, json);
      status
          .getDiskDamagesList()
          .forEach(damage ->
              problems.add(
                  "The disk of node %d is damaged (%s); the node repairs this if another replica exists"
                      .formatted(member.getNodeId(), damage)));
    }
    if (status != null && status.getDiskNearlyFull()) {
      problems.add(
          "The disk of node %d is nearly full; its partitions refuse new instances and messages"
              .formatted(member.getNodeId()));
    }
  }

  private void checkSilentNode(int nodeId) {
    List<Integer> groupIds =
        view.getMetadata().getGroupsList().stream()
            .filter(group -> Groups.isHostedBy(group, nodeId))
            .map(Group::getGroupId)
            .toList();
    if (!groupIds.isEmpty()) {
      problems.add(
          "Groups %s lack the replica on node %d, which does not answer"
              .formatted(groupIds, nodeId));
    }
  }

  private void renderHealth(NodeStatus status, ObjectNode json) {
    long delayMillis = status.getDelayNanos() / 1_000_000;
    json.put("health", status.getHealth().name()).put("delayMillis", delayMillis);
    if (status.getHealth() == NodeHealth.DEGRADED) {
      problems.add(
          "Node %d is degraded: its network, CPU or disk adds %d ms, so other nodes lead its groups"
              .formatted(status.getNodeId(), delayMillis));
    }
  }

  /** The record keeps its last value while the control group has no leader. */
  private String getMemberState(Member member, @Nullable NodeStatus status) {
    if (status == null) {
      return member.getState() == Member.State.UP ? "UNREACHABLE" : member.getState().name();
    }
    return member.getDiskId() != 0 && hasOtherDisk(member.getNodeId(), member.getDiskId())
        ? "NEW_DISK"
        : member.getState().name();
  }

  private boolean hasOtherDisk(int nodeId, long recordedDiskId) {
    NodeStatus status = statusByNodeId.get(nodeId);
    return status != null && status.getDiskId() != recordedDiskId;
  }

  private boolean hasLostDisk(Group group, int nodeId) {
    return Groups.streamPossibleVoters(group)
        .anyMatch(voter -> voter.getNodeId() == nodeId && hasOtherDisk(nodeId, voter.getDiskId()));
  }

  private void checkDisks(Group group, Assignment assignment) {
    List<Integer> nodeIds =
        assignment.getReplicasList().stream()
            .filter(replica -> hasOtherDisk(replica.getNodeId(), replica.getDiskId()))
            .map(ReplicaId::getNodeId)
            .sorted()
            .toList();
    if (!nodeIds.isEmpty() && assignment.getReplicasCount() == 1) {
      problems.add(
          "%s has lost its only replica with the disk of node %d. Restore that data directory or, to continue without its data, run 'tierflow node confirm-disk --id %<d --accept-data-loss'"
              .formatted(formatGroup(group), nodeIds.getFirst()));
    } else if (!nodeIds.isEmpty()) {
      boolean hasMajority = 2 * nodeIds.size() < assignment.getReplicasCount();
      problems.add(
          "%s has lost its replicas on nodes %s with their disks%s"
              .formatted(
                  formatGroup(group),
                  nodeIds,
                  hasMajority ? "" : ", and has no majority without them"));
    }
  }

  private void renderDeploymentLag(Group group, ObjectNode json) {
    int deploymentCount = view.getMetadata().getDeploymentCount();
    json.put("deploymentLag", deploymentCount - group.getDeploymentSequence());
    if (group.getDeploymentSequence() < deploymentCount) {
      String failure =
          view.getControlStatus().getReportsList().stream()
              .filter(report -> report.getGroupId() == group.getGroupId())
              .map(GroupReport::getDeploymentFailure)
              .collect(Collectors.joining());
      problems.add(
          "Partition %d has installed %d of %d deployments%s"
              .formatted(
                  group.getGroupId(),
                  group.getDeploymentSequence(),
                  deploymentCount,
                  failure.isEmpty() ? "" : ", and the next fails: " + failure));
    }
  }

  private void renderPartition(Group group, ObjectNode json) {
    json.put("id", group.getGroupId());
    renderReplicas(group, json);
    json.put(
        "slotCount",
        view.getMetadata().getSlotMapList().stream()
            .filter(owner -> owner.getPartitionId() == group.getGroupId())
            .mapToInt(owner -> owner.getSlots().getEnd() - owner.getSlots().getStart())
            .sum());
    renderLeaderRecord(group, json, "recordedLeader", "recordedTerm");
    renderDeploymentLag(group, json);
    json.put("preferredLeader", group.getTarget().getReplicas(0).getNodeId());
    ArrayNode engines = json.putArray("engines");
    for (NodeStatus status : statusByNodeId.values()) {
      for (NodeStatus.Engine engine : status.getEnginesList()) {
        if (engine.getPartitionId() == group.getGroupId()) {
          engines.addObject().put("node", status.getNodeId()).put("term", engine.getTerm());
          json.put("timeOffsetMillis", engine.getTimeOffsetMillis());
        }
      }
    }
    if (engines.isEmpty()) {
      problems.add(formatGroup(group) + " has no running engine");
    }
  }

  private static void renderLeaderRecord(
      Group group, ObjectNode json, String leaderField, String termField) {
    if (group.getLeaderTerm() == 0) {
      json.putNull(leaderField);
    } else {
      json.put(leaderField, group.getLeaderNodeId());
    }
    json.put(termField, group.getLeaderTerm());
  }

  private void renderReplicas(Group group, ObjectNode json) {
    Assignment assignment =
        group.getCommitted().getEpoch() == 0 ? group.getInitial() : group.getCommitted();
    Map<Integer, NodeStatus.Replica> replicaByNodeId = new TreeMap<>();
    ArrayNode replicas = json.putArray("replicas");
    assignment.getReplicasList().stream().map(ReplicaId::getNodeId).sorted().forEach(replicas::add);
    // Includes the learners. A replica that is still opening has no status, and counts as empty.
    statusByNodeId.forEach((nodeId, status) -> {
      if (ReplicaHost.hasReplicaOn(group, nodeId)) {
        replicaByNodeId.put(
            nodeId,
            status.getReplicasList().stream()
                .filter(replica -> replica.getGroupId() == group.getGroupId())
                .findAny()
                .orElse(NodeStatus.Replica.newBuilder().setGroupId(group.getGroupId()).build()));
      }
    });
    checkDisks(group, assignment);
    if (group.getTarget().getEpoch() > assignment.getEpoch()) {
      problems.add(formatGroup(group) + " is changing its replicas");
    }
    long commitIndex =
        replicaByNodeId.values().stream()
            .mapToLong(NodeStatus.Replica::getCommitIndex)
            .max()
            .orElse(0);
    ArrayNode voters = json.putArray("voters");
    replicaByNodeId.values().stream()
        .max(Comparator.comparingLong(NodeStatus.Replica::getCommitIndex))
        .ifPresent(newest ->
            newest.getVoterNodeIdsList().stream().distinct().sorted().forEach(voters::add));
    replicaByNodeId.forEach((nodeId, replica) -> checkReplica(group, nodeId, replica, commitIndex));
  }

  public static boolean isAwaitingAdmission(NodeStatus.Replica replica) {
    return replica.getAwaitedNodeIdsCount() > 0 || replica.getAwaitsRecord();
  }

  private void checkReplica(Group group, int nodeId, NodeStatus.Replica replica, long commitIndex) {
    String subject = "%s: the replica on node %d".formatted(formatGroup(group), nodeId);
    NodeStatus status = statusByNodeId.getOrDefault(nodeId, NodeStatus.getDefaultInstance());
    boolean isWaiting = isAwaitingAdmission(replica);
    Optional<String> missingQuorum = missingVoters.describeMissingQuorum(replica);
    if (replica.getHasLostEntries()
        && !isWaiting
        && Groups.getNodeIds(group.getCommitted()).equals(List.of(nodeId))) {
      problems.add(
          "%s is the only one, and its disk is a copy from before it moved there. Restore a later copy or, to start it again empty, run 'tierflow node confirm-disk --id %d --accept-data-loss'"
              .formatted(subject, nodeId));
    } else if (isWaiting && (replica.getHasLostEntries() || status.getDiskOutdated())) {
      problems.add(
          "%s awaits admission by %s, and its disk is old or empty. Start the nodes that are down or, if they cannot return, run 'tierflow node confirm-disk --id %d --accept-data-loss'"
              .formatted(
                  subject,
                  replica.getAwaitsRecord()
                      ? "the cluster's record"
                      : "nodes " + replica.getAwaitedNodeIdsList(),
                  nodeId));
    } else if (replica.getAwaitsRecord()) {
      problems.add(
          "%s awaits admission by the cluster's record, because it is the only one. Start any nodes that are down. %s"
              .formatted(subject, CONFIRMATION_ADVICE));
    } else if (isWaiting
        && replica.getAwaitedNodeIdsList().stream().allMatch(id -> hasLostDisk(group, id))) {
      problems.add(
          "%s awaits admission by nodes %s, which run but have lost their disks. Unless it ends within seconds, this wait needs 'tierflow cluster confirm --disks', which loses acknowledged data if a disk was restored from a copy"
              .formatted(subject, replica.getAwaitedNodeIdsList()));
    } else if (isWaiting) {
      String advice =
          missingVoters.isDemotedWithoutLeader(nodeId, group.getGroupId())
              ? "It is demoted, so the group needs its voters first"
              : CONFIRMATION_ADVICE;
      problems.add(
          "%s awaits admission by nodes %s. Start them. %s"
              .formatted(subject, replica.getAwaitedNodeIdsList(), advice));
    } else if (missingQuorum.isPresent()) {
      problems.add(subject + missingQuorum.get());
    } else if (!replica.getAdmitted()
        || !replica.getCaughtUp()
        || !replica.getVoterNodeIdsList().contains(nodeId)) {
      problems.add(subject + " is catching up: " + renderCatchUp(nodeId, replica, commitIndex));
    }
  }

  /** Adds the progress of {@code replica} to the document, and returns its description. */
  private String renderCatchUp(int nodeId, NodeStatus.Replica replica, long commitIndex) {
    ObjectNode json =
        catchUps
            .addObject()
            .put("group", replica.getGroupId())
            .put("node", nodeId)
            .put("appliedIndex", replica.getAppliedIndex())
            .put("commitIndex", commitIndex);
    if (!replica.hasSnapshot()) {
      return "it has applied %d of %d entries".formatted(replica.getAppliedIndex(), commitIndex);
    }
    NodeStatus.Snapshot snapshot = replica.getSnapshot();
    json.putObject("snapshot")
        .put("receivedBytes", snapshot.getReceivedBytes())
        .put("estimatedBytes", snapshot.getEstimatedBytes())
        .put("waitingForDiskSpace", snapshot.getWaitingForDiskSpace());
    long estimatedMebibytes = Math.ceilDiv(snapshot.getEstimatedBytes(), 1 << 20);
    return snapshot.getWaitingForDiskSpace()
        ? "it waits for %d MiB of disk space for a snapshot".formatted(estimatedMebibytes)
        : "it has received %d of about %d MiB of a snapshot"
            .formatted(snapshot.getReceivedBytes() >> 20, estimatedMebibytes);
  }

  private static String formatGroup(Group group) {
    return group.getGroupId() == 0 ? "The control group" : "Partition " + group.getGroupId();
  }
}
