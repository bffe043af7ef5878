package io.tierflow.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Returns a node's preferred leaderships one at a time. The receiver decides, because only it knows
 * its load and all the leaders that would transfer to it. See journal/failover-stall.md.
 */
final class LeadershipReturn {
  /** An invitation that its leader has not used by then passes to the next group. */
  private static final long INVITATION_TICKS = 4;

  /** Long enough for the node to measure the load of the last leadership. */
  private static final long SPARE_INTERVAL_TICKS = 4;

  /** A busy node still takes its share, because the other nodes may be busier. */
  private static final long BUSY_INTERVAL_TICKS = 60;

  private Capacity capacity = Capacity.SPARE;
  private @Nullable Replica invited;
  private long invitationTicks;
  private long ticksSinceTransfer = SPARE_INTERVAL_TICKS;

  boolean isCold() {
    return capacity == Capacity.COLD;
  }

  void setCapacity(Capacity newCapacity) {
    if (capacity == Capacity.COLD && newCapacity != Capacity.COLD) {
      // Clients return to the gateway first.
      ticksSinceTransfer = -2 * SPARE_INTERVAL_TICKS;
    }
    capacity = newCapacity;
  }

  boolean isInvited(Replica replica) {
    return replica.equals(invited);
  }

  /** {@code replicas} are in the order of their group ids. */
  void onTick(List<Replica> replicas) {
    Replica previous = invited;
    ticksSinceTransfer = previous == null || isEligible(previous) ? ticksSinceTransfer + 1 : 0;
    long intervalTicks = capacity == Capacity.SPARE ? SPARE_INTERVAL_TICKS : BUSY_INTERVAL_TICKS;
    if (capacity == Capacity.COLD || ticksSinceTransfer < intervalTicks) {
      invited = null;
    } else if (previous == null || ++invitationTicks >= INVITATION_TICKS) {
      invitationTicks = 0;
      List<Replica> eligible = replicas.stream().filter(LeadershipReturn::isEligible).toList();
      invited =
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
