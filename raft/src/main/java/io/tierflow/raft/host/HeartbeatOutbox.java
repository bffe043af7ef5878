package io.tierflow.raft.host;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.NodeHeartbeat;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.runtime.LoopContext;
import java.util.Map;
import java.util.TreeMap;

/** Combines the heartbeats or heartbeat responses of all groups into one message per node. */
final class HeartbeatOutbox {
  private final LoopContext context;
  private final PeerClocks peerClocks;
  private final Map<Integer, NodeHeartbeat.Builder> heartbeatsByNodeId = new TreeMap<>();

  HeartbeatOutbox(LoopContext context, PeerClocks peerClocks) {
    this.context = context;
    this.peerClocks = peerClocks;
  }

  void addMessage(RaftMessage.Builder message) {
    heartbeatsByNodeId
        .computeIfAbsent(message.getReceiver().getNodeId(), _ -> NodeHeartbeat.newBuilder())
        .addMessages(message);
  }

  void sendHeartbeats() {
    heartbeatsByNodeId.forEach((nodeId, heartbeat) -> {
      heartbeat.setClockSample(peerClocks.createSample(nodeId));
      context.network().send(nodeId, Envelope.newBuilder().setHeartbeat(heartbeat).build());
    });
    heartbeatsByNodeId.clear();
  }
}
