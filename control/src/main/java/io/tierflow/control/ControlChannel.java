package io.tierflow.control;

import static io.tierflow.control.state.Groups.CONTROL_GROUP_ID;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.archive.ArchiveAccess;
import io.tierflow.control.state.Groups;
import io.tierflow.control.state.Timelines;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.LoopContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Sends a node's control messages, and tracks its cluster, the control leader and other peers. */
final class ControlChannel {
  final LoopContext context;
  ArchiveAccess archives = ArchiveAccess.NONE;
  BooleanSupplier hasLease = () -> false;
  private final List<Integer> seedIds;
  private final Map<Integer, String> addressByNode = new HashMap<>();
  private Metadata metadata = Metadata.getDefaultInstance();
  private LeaderHint leader = LeaderHint.getDefaultInstance();
  private int selectionCount;

  ControlChannel(LoopContext context, ControlSettings settings) {
    this.context = context;
    seedIds = List.copyOf(settings.initialMembers().keySet());
    // Nodes start at different peers, so that they do not all ask the same one.
    selectionCount = 3 * context.random().nextInt(1 << 20);
  }

  long getClusterId() {
    return metadata.getClusterId();
  }

  /** The term is 0 while no leader is known. */
  LeaderHint getLeader() {
    return leader;
  }

  long getNowMillis() {
    return NANOSECONDS.toMillis(context.loop().getMonotonicNanos());
  }

  /** Returns whether the hint has a higher term than the known leader. */
  boolean mergeLeader(LeaderHint hint) {
    boolean newer = hint.getGroupId() == CONTROL_GROUP_ID && hint.getTerm() > leader.getTerm();
    if (newer) {
      leader = hint;
    }
    return newer;
  }

  void setPeerAddress(int nodeId, String address) {
    if (!address.equals(addressByNode.put(nodeId, address))) {
      context.network().setPeerAddress(nodeId, address);
    }
  }

  void setUnrecordedPeerAddress(int nodeId, String address) {
    addressByNode.remove(nodeId);
    context.network().setUnrecordedPeerAddress(nodeId, address);
  }

  void setMetadata(Metadata newest) {
    if (!newest.getMembersList().equals(metadata.getMembersList())) {
      newest
          .getMembersList()
          .forEach(member -> setPeerAddress(member.getNodeId(), member.getClusterAddress()));
    }
    if (getClusterId() == 0) {
      context.network().setClusterId(newest.getClusterId());
    }
    metadata = newest;
  }

  /** Rotates among the control replicas, all members and the seeds. */
  int selectPeer() {
    selectionCount = (selectionCount + 1) & Integer.MAX_VALUE;
    List<Integer> nodeIds = seedIds;
    if (getClusterId() != 0 && selectionCount % 3 == 1) {
      nodeIds = Groups.getNodeIds(metadata.getGroups(CONTROL_GROUP_ID).getTarget());
    } else if (getClusterId() != 0 && selectionCount % 3 == 2) {
      nodeIds = metadata.getMembersList().stream().map(Member::getNodeId).toList();
    }
    int rotation = getClusterId() == 0 ? selectionCount : selectionCount / 3;
    int nodeId = nodeIds.get(rotation % nodeIds.size());
    return nodeId == context.nodeId() ? nodeIds.get((rotation + 1) % nodeIds.size()) : nodeId;
  }

  Envelope createEnvelope(ControlMessage.Builder message) {
    return Envelope.newBuilder()
        .setControl(
            message
                .setClusterId(getClusterId())
                .setMetadataIndex(metadata.getIndex())
                .setTimelineId(Timelines.getTimelineId(metadata, metadata.getIndex())))
        .build();
  }

  void sendMessage(int nodeId, ControlMessage.Builder message) {
    context.network().send(nodeId, createEnvelope(message));
  }

  /** Drops the message if no leader is known. */
  void sendToLeader(ControlMessage.Builder message) {
    if (leader.getTerm() > 0) {
      sendMessage(leader.getNodeId(), message);
    }
  }

  /** Returns a random value other than 0, which stands for "none" on the wire. */
  long createNonce() {
    return context.random().nextLong() | 1;
  }
}
