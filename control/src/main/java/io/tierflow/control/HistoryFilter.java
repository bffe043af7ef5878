package io.tierflow.control;

import io.tierflow.control.state.MetadataTable;
import io.tierflow.control.state.Timelines;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.IdentityConflictException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart the nodes of two histories of one cluster, which repeat each other's terms, indexes
 * and replica ids. A node acts only on the messages of members that its copy records with a disk.
 * It asks any other sender for its metadata, and takes that only if it continues its own.
 */
final class HistoryFilter {
  private static final long PROBE_INTERVAL_MILLIS = 200;

  private final ControlChannel channel;
  private final MetadataCopy copy;
  private final ClusterBootstrap bootstrap;
  private final Set<Integer> divergedNodeIds = new HashSet<>();
  private final Map<Integer, Long> nextProbeMillisByNode = new HashMap<>();

  HistoryFilter(ControlChannel channel, MetadataCopy copy, ClusterBootstrap bootstrap) {
    this.channel = channel;
    this.copy = copy;
    this.bootstrap = bootstrap;
  }

  List<Integer> getDivergedNodeIds() {
    return divergedNodeIds.stream().sorted().toList();
  }

  /** A node without metadata has no history to protect. */
  boolean acceptSender(int nodeId) {
    Metadata newest = copy.getNewest();
    if (newest.getIndex() == 0
        || nodeId == channel.context.nodeId()
        || (hasJoined(newest, nodeId) && !divergedNodeIds.contains(nodeId))) {
      return true;
    }
    if (channel.getNowMillis() >= nextProbeMillisByNode.getOrDefault(nodeId, 0L)) {
      nextProbeMillisByNode.put(nodeId, channel.getNowMillis() + PROBE_INTERVAL_MILLIS);
      bootstrap.sendProbe(nodeId);
    }
    return false;
  }

  /**
   * Returns whether {@code message} may belong to this node's history.
   *
   * @throws IdentityConflictException if it shows that the cluster has abandoned that history
   */
  boolean acceptMessage(int nodeId, ControlMessage message, @Nullable ControlLeader leader) {
    Metadata newest = copy.getNewest();
    Metadata snapshot =
        message.hasUpdate()
            ? message.getUpdate().getSnapshot()
            : message.getProbeReply().getSnapshot();
    if (message.hasUpdate() && hasJoined(newest, nodeId) && conflictsWithCopy(snapshot)) {
      throw new IdentityConflictException(
          ("The data directory of node %d does not belong to the history of the control leader, node %d."
                  + " The cluster was restored from older copies, or removed this node long ago. Start"
                  + " the node with an empty data directory")
              .formatted(channel.context.nodeId(), nodeId));
    }
    Metadata known = leader == null ? newest : leader.getCommitted();
    long index = message.getMetadataIndex();
    boolean hasDiverged =
        Timelines.contradictsVersion(known, index, message.getTimelineId())
            || conflictsWithCopy(snapshot);
    // Only a deposed leader is behind a node of its own history, which can tell the two cases
    // apart.
    boolean isAheadOfLeader = leader != null && index > known.getIndex();
    if (leader != null && (hasDiverged || isAheadOfLeader) && !message.hasUpdate()) {
      leader.sendSnapshot(nodeId);
    }
    if (hasDiverged) {
      divergedNodeIds.add(nodeId);
    } else if (index <= known.getIndex() || snapshot.getIndex() > 0) {
      divergedNodeIds.remove(nodeId);
    }
    return !hasDiverged && !(isAheadOfLeader && message.hasHeartbeat());
  }

  /** A history that has dropped this copy's timeline counts only if it knows this member. */
  private boolean conflictsWithCopy(Metadata snapshot) {
    Metadata newest = copy.getNewest();
    int localId = channel.context.nodeId();
    return Timelines.haveDiverged(newest, snapshot)
        || (snapshot.getIndex() > newest.getIndex()
            && !Timelines.coversIndex(snapshot, newest.getIndex())
            && hasJoined(newest, localId)
            && !hasJoined(snapshot, localId));
  }

  private static boolean hasJoined(Metadata metadata, int nodeId) {
    Member member = MetadataTable.MEMBERS.findRow(metadata, nodeId);
    return member != null && member.getDiskId() != 0;
  }
}
