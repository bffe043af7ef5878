package io.tierflow.control;

import io.tierflow.control.state.ClusterState;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.SlotMove;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Advances the time below which expired messages may be purged.
 *
 * <p>A round collects one bound for every slot, from reports that were computed after the round
 * began. A moving slot counts only from a source that has not released it or a target that has
 * acquired it. One round is not enough: a pending delivery passes its match time to a subscription
 * open in another slot, and that slot's report can precede the delivery while the message slot's
 * report follows it. The next round's reports all follow both, so the watermark is the minimum over
 * two consecutive rounds.
 */
final class PurgeWatermark {
  private static final long MIN_ROUND_MILLIS = 5_000;

  private final ClusterState state;
  private final ControlChannel channel;

  /** 0 for a slot that has no bound in this round. */
  private final long[] boundMillisBySlot = new long[Slots.COUNT];

  private long round;
  private long roundMillis;
  private long previousMinimumMillis;

  PurgeWatermark(ClusterState state, ControlChannel channel) {
    this.state = state;
    this.channel = channel;
    round = channel.createNonce();
  }

  long getRound() {
    return round;
  }

  /**
   * Requires the group's newest report, already applied to the state. It therefore follows the
   * acquisition of every slot that the slot map gives to the group.
   */
  void addReport(GroupReport report, long reportRound) {
    if (reportRound != round || report.getPurgeBoundMillis() <= 0) {
      return;
    }
    BitSet slots = state.getSlots(report.getGroupId());
    for (SlotMove move : state.getActiveMoves()) {
      if (move.getSourcePartitionId() == report.getGroupId()
          && report.getMovesList().stream()
              .noneMatch(step ->
                  step.getEpoch() == move.getEpoch()
                      && step.getStep() == MoveReport.Step.COPYING)) {
        slots.clear(move.getSlots().getStart(), move.getSlots().getEnd());
      }
    }
    slots.stream().forEach(slot -> boundMillisBySlot[slot] = report.getPurgeBoundMillis());
  }

  /** Returns whether a round has ended. */
  boolean onTick(long tickMillis) {
    roundMillis += tickMillis;
    long minimumMillis =
        roundMillis < MIN_ROUND_MILLIS ? 0 : Arrays.stream(boundMillisBySlot).min().orElseThrow();
    if (minimumMillis == 0) {
      return false;
    }
    long watermarkMillis = Math.min(previousMinimumMillis, minimumMillis);
    // It goes back after a clock error is corrected. A lower value only delays purges.
    if (watermarkMillis != 0 && watermarkMillis != state.getHeader().getPurgeWatermarkMillis()) {
      state.editHeader().setPurgeWatermarkMillis(watermarkMillis);
    }
    beginRound(minimumMillis);
    return true;
  }

  /** Permits no purge until two further rounds have ended. */
  void resetWatermark() {
    state.editHeader().clearPurgeWatermarkMillis();
    beginRound(0);
  }

  private void beginRound(long endedMinimumMillis) {
    previousMinimumMillis = endedMinimumMillis;
    round = channel.createNonce();
    roundMillis = 0;
    Arrays.fill(boundMillisBySlot, 0);
  }
}
