package io.tierflow.raft.host;

import io.tierflow.raft.api.NodeLoadState;
import io.tierflow.raft.api.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns a node's preferred leaderships one at a time. The receiver decides, because only it has
 * its load and the list of pending transfers. See journal/failover-stall.md.
 */
final class PreferredLeaderThrottle {
  /** If the selected group has not transferred by then, the next eligible group is selected. */
  private static final long SELECTION_TIMEOUT_TICKS = 4;

  /** Long enough for the node to measure the load of the last leadership. */
  private static final long SPARE_INTERVAL_TICKS = 4;

  /** A busy node still accepts transfers, because the other nodes may have a higher load. */
  private static final long BUSY_INTERVAL_TICKS = 60;

  private NodeLoadState loadState = NodeLoadState.LOW_LOAD;
  private @Nullable Replica selectedReplica;
  private long ticksSinceSelection;
  private long ticksSinceTransfer = SPARE_INTERVAL_TICKS;

  boolean isCold() {
    return loadState == NodeLoadState.WARMING_UP;
  }

  void setLoadState(NodeLoadState newLoadState) {
    if (loadState == NodeLoadState.WARMING_UP && newLoadState != NodeLoadState.WARMING_UP) {
      // Clients return to the gateway first.
      ticksSinceTransfer = -2 * SPARE_INTERVAL_TICKS;
    }
    loadState = newLoadState;
  }

  boolean isSelected(Replica replica) {
    return replica.equals(selectedReplica);
  }

  /** {@code replicas} are in the order of their group ids. */
  void onTick(List<Replica> replicas) {
    Replica previous = selectedReplica;
    ticksSinceTransfer = previous == null || isEligible(previous) ? ticksSinceTransfer + 1 : 0;
    long intervalTicks =
        loadState == NodeLoadState.LOW_LOAD ? SPARE_INTERVAL_TICKS : BUSY_INTERVAL_TICKS;
    if (loadState == NodeLoadState.WARMING_UP || ticksSinceTransfer < intervalTicks) {
      selectedReplica = null;
    } else if (previous == null || ++ticksSinceSelection >= SELECTION_TIMEOUT_TICKS) {
      ticksSinceSelection = 0;
      List<Replica> eligible =
          replicas.stream().filter(PreferredLeaderThrottle::isEligible).toList();
      selectedReplica =
          eligible.isEmpty()
              ? null
              : eligible.get(
                  previous == null ? 0 : (eligible.indexOf(previous) + 1) % eligible.size());
    }
  }

  private static boolean isEligible(Replica replica) {
    return !replica.isClosed()
        && replica.getRole() == Role.FOLLOWER
        && replica.getLeaderId() != null
        && replica.getTarget().getReplicasList().indexOf(replica.id) == 0
        && replica.canCampaign();
  }
}
