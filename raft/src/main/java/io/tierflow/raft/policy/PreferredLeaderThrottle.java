package io.tierflow.raft.policy;

import io.tierflow.raft.api.NodeLoadState;
import io.tierflow.raft.core.RaftCore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Returns a node's preferred leaderships one at a time. The receiver decides, because only it has
 * its load and the list of pending transfers. See journal/failover-stall.md.
 */
public final class PreferredLeaderThrottle {
  /** If the selected group has not transferred by then, the next eligible group is selected. */
  private static final long SELECTION_TIMEOUT_TICKS = 4;

  /** Long enough for the node to measure the load of the last leadership. */
  private static final long LOW_LOAD_INTERVAL_TICKS = 4;

  /** A busy node still accepts transfers, because the other nodes may have a higher load. */
  private static final long HIGH_LOAD_INTERVAL_TICKS = 60;

  private static final long WARM_UP_CAMPAIGN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private NodeLoadState loadState = NodeLoadState.LOW_LOAD;
  private @Nullable RaftCore selectedReplica;
  private long ticksSinceSelection;
  private long ticksSinceTransfer = LOW_LOAD_INTERVAL_TICKS;

  /** A node that is warming up campaigns after all others. */
  public long getCampaignDelayNanos() {
    return loadState == NodeLoadState.WARMING_UP ? WARM_UP_CAMPAIGN_DELAY_NANOS : 0;
  }

  public void setLoadState(NodeLoadState newLoadState) {
    if (loadState == NodeLoadState.WARMING_UP && newLoadState != NodeLoadState.WARMING_UP) {
      // Clients return to the gateway first.
      ticksSinceTransfer = -2 * LOW_LOAD_INTERVAL_TICKS;
    }
    loadState = newLoadState;
  }

  public boolean isSelected(RaftCore replica) {
    return replica.equals(selectedReplica);
  }

  /** {@code replicas} are in the order of their group ids. */
  public void onTick(List<RaftCore> replicas) {
    RaftCore previous = selectedReplica;
    ticksSinceTransfer =
        previous == null || previous.isAwaitingPreferredLeadership() ? ticksSinceTransfer + 1 : 0;
    long intervalTicks =
        loadState == NodeLoadState.LOW_LOAD ? LOW_LOAD_INTERVAL_TICKS : HIGH_LOAD_INTERVAL_TICKS;
    if (loadState == NodeLoadState.WARMING_UP || ticksSinceTransfer < intervalTicks) {
      selectedReplica = null;
    } else if (previous == null || ++ticksSinceSelection >= SELECTION_TIMEOUT_TICKS) {
      ticksSinceSelection = 0;
      List<RaftCore> eligible =
          replicas.stream().filter(RaftCore::isAwaitingPreferredLeadership).toList();
      selectedReplica =
          eligible.isEmpty()
              ? null
              : eligible.get(
                  previous == null ? 0 : (eligible.indexOf(previous) + 1) % eligible.size());
    }
  }
}
