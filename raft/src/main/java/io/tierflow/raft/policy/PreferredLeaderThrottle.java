package io.tierflow.raft.policy;

import io.tierflow.raft.core.RaftCore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns a node's preferred leaderships one at a time. The receiver decides, because only it has
 * the list of pending transfers. See journal/failover-stall.md.
 */
public final class PreferredLeaderThrottle {
  private static final long SELECTION_TICKS = 4;

  private @Nullable RaftCore selectedReplica;
  private long tickCount;
  private boolean isCompiling;

  /** A node that still compiles has about half of its capacity, and takes half of the groups. */
  public void setCompiling(boolean newIsCompiling) {
    isCompiling = newIsCompiling;
    selectedReplica = null;
  }

  public boolean isSelected(RaftCore replica) {
    return replica.equals(selectedReplica);
  }

  /** {@code replicas} are in the order of their group ids. */
  public void onTick(List<RaftCore> replicas) {
    if (++tickCount % SELECTION_TICKS == 0) {
      List<RaftCore> preferred = replicas.stream().filter(RaftCore::isPreferredLeader).toList();
      List<RaftCore> eligible =
          preferred.stream()
              .limit(Math.ceilDiv(preferred.size(), isCompiling ? 2 : 1))
              .filter(RaftCore::isAwaitingPreferredLeadership)
              .toList();
      int previousIndex = selectedReplica == null ? -1 : eligible.indexOf(selectedReplica);
      selectedReplica =
          eligible.isEmpty() ? null : eligible.get((previousIndex + 1) % eligible.size());
    }
  }
}
