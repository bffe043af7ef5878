package io.tierflow.node.replica;

import static java.util.Objects.requireNonNull;

import io.tierflow.control.Arbiter;
import io.tierflow.control.state.Groups;
import io.tierflow.node.health.HealthMonitor;
import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.DroppedGroups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeHealth;
import io.tierflow.protocol.schema.NodeStatus.UnverifiedTime;
import io.tierflow.raft.api.ArbiterScope;
import io.tierflow.raft.api.MetadataConfirmation;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.host.ReplicaHost;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Spreads a node's replicas over its event loops. The first loop is the main one, which hosts
 * partitions only if it is the only one. A group stays on its loop until the process ends. Confined
 * to the main loop. See journal/event-loops.md.
 */
public final class ReplicaLoops implements HealthMonitor.Replicas {
  /** The replicas and engines of all loops, in the order of their group ids. */
  public record Status(
      List<ReplicaStatus> replicas,
      List<EngineStatus> engines,
      List<UnverifiedTime> unverifiedTimes,
      boolean hasReplicaInTransition) {}

  private final int nodeId;
  private final List<ReplicaLoop> loops;
  private final List<Integer> recoveredGroupIds;

  /** Every loop reads it. An entry is added before the first task for its group is submitted. */
  private final Map<Integer, ReplicaLoop> loopByGroupId = new ConcurrentHashMap<>();

  private final Map<Integer, Group> reconciledGroups = new HashMap<>();
  private Metadata metadata = Metadata.getDefaultInstance();
  private BitSet droppedGroupIds = new BitSet();
  private boolean isStarted;

  public ReplicaLoops(int nodeId, List<ReplicaLoop> loops, List<Integer> recoveredGroupIds) {
    this.nodeId = nodeId;
    this.loops = loops;
    this.recoveredGroupIds = recoveredGroupIds;
    loopByGroupId.put(Groups.CONTROL_GROUP_ID, loops.getFirst());
  }

  public List<ReplicaLoop> getLoops() {
    return loops;
  }

  /** Returns the loops that host partitions. */
  public List<ReplicaLoop> getPartitionLoops() {
    return loops.size() == 1 ? loops : loops.subList(1, loops.size());
  }

  /** Opens the recovered replicas. Idempotent. Until then, Raft messages are ignored. */
  public void start() {
    if (!isStarted) {
      isStarted = true;
      assignLoops(recoveredGroupIds);
      runOnAll(loop -> {
        loop.getReplicas().start(groupId -> loop.equals(loopByGroupId.get(groupId)));
        loop.getPartitions().start();
      });
    }
  }

  public void onMetadata(Metadata updated) {
    metadata = updated;
    start();
    ArbiterScope arbiterScope = Arbiter.createScope(updated);
    runOnPartitionLoops(loop -> {
      loop.getReplicas().setArbiterScope(arbiterScope);
      loop.getPartitions().onMetadata(updated);
    });
    // An assignment without a replica could not take its later rank into account.
    List<Group> localGroups =
        updated.getGroupsList().stream()
            .filter(
                group -> loopByGroupId.containsKey(group.getGroupId()) || hasLocalReplica(group))
            .toList();
    assignLoops(localGroups.stream().map(Group::getGroupId).toList());
    localGroups.forEach(this::reconcileGroup);
    droppedGroupIds = DroppedGroups.findIds(updated);
    loopByGroupId.keySet().forEach(this::retireIfDropped);
  }

  private void retireIfDropped(int groupId) {
    if (groupId > Groups.CONTROL_GROUP_ID && droppedGroupIds.get(groupId)) {
      reconcileGroup(DroppedGroups.createRecord(groupId));
    }
  }

  private void reconcileGroup(Group group) {
    if (!group.equals(reconciledGroups.put(group.getGroupId(), group))) {
      getLoop(group.getGroupId()).runTask(loop -> loop.getReplicas().reconcileGroup(group));
    }
  }

  /** Follows the metadata that {@code evidence} confirms. */
  public void onRecordConfirmed(MetadataConfirmation evidence) {
    start();
    if (evidence == MetadataConfirmation.CONTROL_QUORUM) {
      runOnAll(loop -> loop.getReplicas().confirmRecords());
    } else {
      runOnOwner(
          Groups.CONTROL_GROUP_ID,
          loop -> loop.getReplicas().confirmRecordByMembers(Groups.CONTROL_GROUP_ID));
    }
  }

  /** Runs {@code task} on the loop of {@code groupId}, and assigns one if there is none. */
  public void runOnOwner(int groupId, Consumer<ReplicaLoop> task) {
    if (isStarted) {
      // A former host that has lost its tombstone must still answer that the group is retired.
      retireIfDropped(groupId);
      getLoop(groupId).runTask(task);
    }
  }

  public void runOnAll(Consumer<ReplicaLoop> task) {
    loops.forEach(loop -> loop.runTask(task));
  }

  public void runOnPartitionLoops(Consumer<ReplicaLoop> task) {
    getPartitionLoops().forEach(loop -> loop.runTask(task));
  }

  /** {@code callback} runs on the main loop, possibly before this method returns. */
  public void collectStatus(Consumer<Status> callback) {
    this.<Status>collectResults(
        (loop, onResult) ->
            onResult.accept(
                new Status(
                    loop.getReplicas().getStatuses(),
                    loop.getPartitions().getEngineStatuses(),
                    loop.getPartitions().getUnverifiedTimes(),
                    loop.getReplicas().hasReplicaInTransition())),
        statuses -> callback.accept(mergeStatuses(statuses)));
  }

  @Override
  public void collectSyncDelay(LongConsumer callback) {
    this.<Long>collectResults(
        (loop, onResult) -> onResult.accept(loop.getReplicas().getSyncDelayNanos()),
        delays -> callback.accept(Collections.max(delays)));
  }

  public void setHealth(NodeHealth health) {
    runOnAll(loop -> loop.getReplicas().setHealth(health));
  }

  public void setCompiling(boolean isCompiling) {
    runOnAll(loop -> loop.getReplicas().setCompiling(isCompiling));
  }

  /** Transfers all leaderships to other nodes. {@code onDone} runs on the main loop. */
  public void handOverLeadership(Runnable onDone) {
    collectResults(
        (loop, onResult) -> loop.getReplicas().handOverLeadership(() -> onResult.accept(loop)),
        _ -> onDone.run());
  }

  /** Admits the existing replicas without the answers of the other voters. */
  public void confirmDisk() {
    runOnAll(loop -> loop.getReplicas().confirmDisk());
  }

  /** Lets the groups without a leader that have a voter on node {@code nodeId} go on without it. */
  public void continueWithout(int nodeId, boolean acceptsDataLoss, Set<Integer> skippedGroupIds) {
    runOnAll(loop -> loop.getReplicas().continueWithout(nodeId, acceptsDataLoss, skippedGroupIds));
  }

  private <T> void collectResults(
      BiConsumer<ReplicaLoop, Consumer<T>> task, Consumer<List<T>> callback) {
    List<T> results = new ArrayList<>();
    Consumer<T> addResult =
        result -> {
          results.add(result);
          if (results.size() == loops.size()) {
            callback.accept(results);
          }
        };
    runOnAll(
        loop -> task.accept(loop, result -> loop.runOnMainLoop(() -> addResult.accept(result))));
  }

  private static Status mergeStatuses(List<Status> statuses) {
    return new Status(
        statuses.stream()
            .flatMap(status -> status.replicas().stream())
            .sorted(Comparator.comparingInt(ReplicaStatus::groupId))
            .toList(),
        statuses.stream()
            .flatMap(status -> status.engines().stream())
            .sorted(Comparator.comparingInt(EngineStatus::partitionId))
            .toList(),
        statuses.stream().flatMap(status -> status.unverifiedTimes().stream()).toList(),
        statuses.stream().anyMatch(Status::hasReplicaInTransition));
  }

  private ReplicaLoop getLoop(int groupId) {
    ReplicaLoop loop = loopByGroupId.get(groupId);
    if (loop != null) {
      return loop;
    }
    assignLoops(List.of(groupId));
    return requireNonNull(loopByGroupId.get(groupId));
  }

  private void assignLoops(List<Integer> groupIds) {
    if (!loopByGroupId.keySet().containsAll(groupIds)) {
      new LoopAssignment(nodeId, metadata)
          .assignGroups(groupIds, getPartitionLoops(), loopByGroupId);
    }
  }

  private boolean hasLocalReplica(Group group) {
    return ReplicaHost.hasReplicaOn(group, nodeId);
  }
}
