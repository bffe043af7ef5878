package io.tierflow.node.status;

import io.tierflow.gateway.call.ClusterHealth;
import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeStatus;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.LoopContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which nodes, leaders and engines run, from announcements that every node sends to every
 * member. The control group's records cannot tell, because an outage usually stops that group too,
 * and they then keep their last values. Confined to the main loop.
 */
public final class ClusterHealthTracker implements ClusterHealth {
  /** The {@code query_id} of a {@link NodeStatus} that answers no query. */
  public static final long ANNOUNCEMENT_QUERY_ID = 0;

  private static final long INTERVAL_NANOS = 750_000_000;

  /** Longer than an interval and a failover together, so that an election changes nothing. */
  private static final long TIMEOUT_NANOS = 3_000_000_000L;

  /** The level from which announcements have {@code disk_exhausted}. */
  private static final int DISK_EXHAUSTED_LEVEL = 5;

  private final LoopContext context;
  private final long startNanos;
  private final Map<Integer, Long> announcedNanosByNode = new HashMap<>();
  private final Map<Integer, Long> announcedNanosByPartition = new HashMap<>();
  private final Map<Integer, Long> leaderNanosByGroup = new HashMap<>();
  private final Map<Integer, Boolean> isDiskNearlyFullByNode = new HashMap<>();
  private final Map<Integer, Long> rewriteDiskBytesByNode = new HashMap<>();
  private final Map<Integer, Boolean> isDiskExhaustedByNode = new HashMap<>();
  private boolean isDiskNearlyFull;
  private boolean isDiskExhausted;
  private long rewriteDiskBytes;
  private long nextAnnouncementNanos;
  private @Nullable Long firstPeerAnnouncementNanos;
  private volatile long lastEngineNanos;

  /** Unlike {@link #lastEngineNanos}, it ignores a new leader, which may start no engine. */
  private long lastRunningEngineNanos;

  public ClusterHealthTracker(LoopContext context) {
    this.context = context;
    startNanos = context.loop().getMonotonicNanos();
    nextAnnouncementNanos = startNanos;
    lastEngineNanos = startNanos - TIMEOUT_NANOS;
    lastRunningEngineNanos = lastEngineNanos;
  }

  /** Call several times a second with the local replicas and engines. */
  public void announceEngines(
      Metadata metadata, List<ReplicaStatus> replicas, List<EngineStatus> engines) {
    long nowNanos = context.loop().getMonotonicNanos();
    engines.forEach(engine -> recordRunningEngine(engine.partitionId()));
    announcedNanosByPartition.values().removeIf(nanos -> !isRecent(nanos));
    leaderNanosByGroup.values().removeIf(nanos -> !isRecent(nanos));
    if (nowNanos - nextAnnouncementNanos < 0) {
      return;
    }
    nextAnnouncementNanos = nowNanos + INTERVAL_NANOS;
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setQueryId(ANNOUNCEMENT_QUERY_ID)
            .setNodeId(context.nodeId())
            .setDiskNearlyFull(isDiskNearlyFull)
            .setDiskExhausted(isDiskExhausted && metadata.getFeatureLevel() >= DISK_EXHAUSTED_LEVEL)
            .setRewriteDiskBytes(rewriteDiskBytes);
    StatusCollector.addStatuses(status, List.of(), engines);
    replicas.stream()
        .filter(replica -> replica.role() == Role.LEADER)
        .forEach(replica -> status.addLedGroupIds(replica.groupId()));
    Envelope envelope = Envelope.newBuilder().setNodeStatus(status).build();
    metadata
        .getMembersList()
        .forEach(member -> context.network().send(member.getNodeId(), envelope));
  }

  @Override
  public boolean hasAnyEngine() {
    return isRecent(lastEngineNanos);
  }

  public boolean hasRunningEngine() {
    return isRecent(lastRunningEngineNanos);
  }

  @Override
  public boolean hasEngine(int partitionId) {
    Long announcedNanos = announcedNanosByPartition.get(partitionId);
    return announcedNanos != null && isRecent(announcedNanos);
  }

  /** Whether other nodes have been heard for a whole timeout, in which none led the group. */
  public boolean isLeaderless(int groupId) {
    return firstPeerAnnouncementNanos != null
        && !isRecent(firstPeerAnnouncementNanos)
        && !leaderNanosByGroup.containsKey(groupId);
  }

  @Override
  public boolean isNodeReachable(int nodeId) {
    return isRecent(announcedNanosByNode.getOrDefault(nodeId, startNanos));
  }

  public void setDiskNearlyFull(boolean isNearlyFull) {
    isDiskNearlyFull = isNearlyFull;
  }

  /** Returns what {@code member} has last announced or, until then, its record. */
  public boolean reportsNearlyFullDisk(Member member) {
    return isDiskNearlyFullByNode.getOrDefault(member.getNodeId(), member.getDiskNearlyFull());
  }

  /** Returns the running nodes with a nearly full disk. */
  public Set<Integer> findNearlyFullNodeIds(Metadata metadata) {
    return metadata.getMembersList().stream()
        .filter(member -> member.getState() != Member.State.DOWN && hasNearlyFullDisk(member))
        .map(Member::getNodeId)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** A member's silence counts only once announcements arrive, if only this node's own. */
  private boolean hasNearlyFullDisk(Member member) {
    return reportsNearlyFullDisk(member)
        && (announcedNanosByNode.isEmpty() || isNodeReachable(member.getNodeId()));
  }

  /** Call on each change. It is announced early, because the leaders' writes use up the rest. */
  public void setDiskExhausted(boolean isExhausted) {
    isDiskExhausted = isExhausted;
    nextAnnouncementNanos = context.loop().getMonotonicNanos();
  }

  /** Returns those of {@code nodeIds} whose last announcement reported an exhausted disk. */
  public Set<Integer> findExhaustedNodeIds(Set<Integer> nodeIds) {
    return nodeIds.stream()
        .filter(nodeId -> isDiskExhaustedByNode.getOrDefault(nodeId, false))
        .collect(Collectors.toUnmodifiableSet());
  }

  public void setRewriteDiskBytes(long byteCount) {
    rewriteDiskBytes = byteCount;
  }

  /** Returns the announced space for optional rewrites of each reachable node. */
  public Map<Integer, Long> getRewriteDiskBytesByNode() {
    return rewriteDiskBytesByNode.entrySet().stream()
        .filter(entry -> isNodeReachable(entry.getKey()))
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  public void onAnnouncement(NodeStatus status) {
    rewriteDiskBytesByNode.put(status.getNodeId(), status.getRewriteDiskBytes());
    isDiskNearlyFullByNode.put(status.getNodeId(), status.getDiskNearlyFull());
    isDiskExhaustedByNode.put(status.getNodeId(), status.getDiskExhausted());
    long nowNanos = context.loop().getMonotonicNanos();
    announcedNanosByNode.put(status.getNodeId(), nowNanos);
    if (firstPeerAnnouncementNanos == null && status.getNodeId() != context.nodeId()) {
      firstPeerAnnouncementNanos = nowNanos;
    }
    status.getLedGroupIdsList().forEach(groupId -> leaderNanosByGroup.put(groupId, nowNanos));
    status.getEnginesList().forEach(engine -> recordRunningEngine(engine.getPartitionId()));
  }

  private void recordRunningEngine(int partitionId) {
    recordEngine(partitionId);
    lastRunningEngineNanos = lastEngineNanos;
  }

  /** A new leader counts too, so that a topology does not wait for its first announcement. */
  public void recordEngine(int partitionId) {
    lastEngineNanos = context.loop().getMonotonicNanos();
    announcedNanosByPartition.put(partitionId, lastEngineNanos);
  }

  private boolean isRecent(long nanos) {
    return context.loop().getMonotonicNanos() - nanos < TIMEOUT_NANOS;
  }
}
