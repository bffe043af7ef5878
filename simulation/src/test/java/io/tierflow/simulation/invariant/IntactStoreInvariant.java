package io.tierflow.simulation.invariant;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Only a disk fault lets a replica without an intact store acknowledge further entries. Otherwise a
 * commit could leave the state on fewer disks than the fault model assumes.
 */
public final class IntactStoreInvariant implements ClusterObserver {
  private final IntPredicate hasHadDamage;

  /** The index that each replica had acknowledged when it began to need a snapshot. */
  private final Map<Long, Long> durableIndexByIncarnation = new HashMap<>();

  /** {@code hasHadDamage} takes a node id. */
  public IntactStoreInvariant(IntPredicate hasHadDamage) {
    this.hasHadDamage = hasHadDamage;
  }

  @Override
  public void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {
    if (envelope.hasRaft() && !hasHadDamage.test(fromNodeId)) {
      checkStatus(envelope.getRaft());
    }
  }

  private void checkStatus(RaftMessage message) {
    if (!message.hasFollowerStatus()) {
      return;
    }
    if (!message.getFollowerStatus().getNeedsSnapshot()) {
      durableIndexByIncarnation.remove(message.getIncarnation());
      return;
    }
    long durableIndex = message.getFollowerStatus().getDurableIndex();
    long firstIndex =
        durableIndexByIncarnation.computeIfAbsent(message.getIncarnation(), _ -> durableIndex);
    Violation.require(
        durableIndex <= firstIndex,
        "a replica without a disk fault acknowledges only entries that it can apply",
        () ->
            "group %d on node %d acknowledges index %d, and has had no store since index %d"
                .formatted(
                    message.getGroupId(),
                    message.getSender().getNodeId(),
                    durableIndex,
                    firstIndex));
  }
}
