package io.tierflow.control;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MetadataDelta;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Sends committed metadata from the control leader to the nodes. */
final class MetadataPublisher {
  private static final int MAX_HISTORY_COUNT = 128;

  private final ControlChannel channel;
  private final long term;

  /** Consecutive deltas, of which the last produced {@link #committed}. */
  private final List<MetadataDelta> history = new ArrayList<>();

  private Metadata committed;

  MetadataPublisher(ControlChannel channel, long term, Metadata committed) {
    this.channel = channel;
    this.term = term;
    this.committed = committed;
  }

  Metadata getCommitted() {
    return committed;
  }

  /** A node that is down, or that misses the delta, catches up by its next heartbeat. */
  void publishDelta(Metadata result, MetadataDelta delta) {
    committed = result;
    history.add(delta);
    if (history.size() > MAX_HISTORY_COUNT) {
      history.removeFirst();
    }
    Envelope envelope =
        channel.createEnvelope(
            ControlMessage.newBuilder()
                .setUpdate(ControlMessage.Update.newBuilder().setTerm(term).addDeltas(delta)));
    Stream.concat(result.getMembersList().stream(), delta.getRemoved().getMembersList().stream())
        .filter(member -> member.getState() != Member.State.DOWN)
        .forEach(member -> channel.context.network().send(member.getNodeId(), envelope));
  }

  /** Completes {@code update} with what a node at {@code nodeIndex} lacks, and sends it. */
  void answerHeartbeat(int nodeId, long nodeIndex, ControlMessage.Update.Builder update) {
    long missingCount = committed.getIndex() - nodeIndex;
    if (missingCount > history.size()) {
      update.setSnapshot(committed);
    } else if (missingCount > 0) {
      List<MetadataDelta> deltas =
          history.subList(history.size() - (int) missingCount, history.size());
      if (deltas.stream().mapToLong(MetadataDelta::getSerializedSize).sum() > Limits.BATCH_BYTES) {
        update.setSnapshot(committed);
      } else {
        update.addAllDeltas(deltas);
      }
    }
    channel.sendMessage(nodeId, ControlMessage.newBuilder().setUpdate(update.setTerm(term)));
  }
}
