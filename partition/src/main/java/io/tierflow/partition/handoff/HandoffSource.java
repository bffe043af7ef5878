package io.tierflow.partition.handoff;

import io.tierflow.engine.api.Engine;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.partition.host.PartitionEnvironment;
import io.tierflow.protocol.schema.HandoffAck;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.SlotMove;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Drives the moves that leave this partition. Each decision compares the move's epoch with the slot
 * directory, so stale metadata and repeated steps have no effect.
 */
public final class HandoffSource {
  private final PartitionState state;
  private final Engine engine;
  private final BooleanSupplier areDeploymentsEffective;
  private final Runnable onStepChanged;
  private final Map<Long, OutgoingHandoff> handoffByEpoch = new TreeMap<>();

  /** The most that a closed attempt has copied. It tells the control leader the slots' size. */
  private final Map<Long, Long> copiedBytesByEpoch = new TreeMap<>();

  private long attemptCount;

  public HandoffSource(
      PartitionState state,
      Engine engine,
      BooleanSupplier areDeploymentsEffective,
      Runnable onStepChanged) {
    this.state = state;
    this.engine = engine;
    this.areDeploymentsEffective = areDeploymentsEffective;
    this.onStepChanged = onStepChanged;
  }

  /** {@code moves} are all moves in the metadata whose source is this partition. */
  public void advanceMoves(List<SlotMove> moves) {
    for (long epoch : List.copyOf(handoffByEpoch.keySet())) {
      if (moves.stream().noneMatch(move -> move.getEpoch() == epoch)) {
        closeHandoff(epoch);
      }
    }
    copiedBytesByEpoch.keySet().retainAll(moves.stream().map(SlotMove::getEpoch).toList());
    moves.forEach(this::advanceMove);
  }

  /** Whether the slots of {@code move} are released, or wait only for the target's deployments. */
  public boolean isReleasing(SlotMove move) {
    OutgoingHandoff handoff = handoffByEpoch.get(move.getEpoch());
    return getStep(move) == MoveReport.Step.RELEASED
        || (handoff != null && handoff.isAwaitingDeployments());
  }

  public void onAck(HandoffAck ack) {
    OutgoingHandoff handoff = handoffByEpoch.get(ack.getAttempt().getMoveEpoch());
    if (handoff != null) {
      handoff.onAck(ack);
    }
  }

  public void onLeaderChanged() {
    handoffByEpoch.values().forEach(OutgoingHandoff::resendChunks);
  }

  public void close() {
    handoffByEpoch.values().forEach(OutgoingHandoff::close);
  }

  public MoveReport createReport(SlotMove move) {
    OutgoingHandoff handoff = handoffByEpoch.get(move.getEpoch());
    return MoveReport.newBuilder()
        .setEpoch(move.getEpoch())
        .setStep(getStep(move))
        .setCopiedBytes(
            Math.max(
                copiedBytesByEpoch.getOrDefault(move.getEpoch(), 0L),
                handoff == null ? 0 : handoff.getCopiedBytes()))
        .build();
  }

  private MoveReport.Step getStep(SlotMove move) {
    long epoch = state.directory.getMaxEpoch(move.getSlots());
    if (epoch < move.getEpoch()) {
      return MoveReport.Step.COPYING;
    }
    if (epoch == move.getEpoch() && state.directory.ownsAll(move.getSlots())) {
      return MoveReport.Step.ABORTED;
    }
    return epoch == move.getEpoch() && state.directory.hasReleasedCopy(move.getSlots())
        ? MoveReport.Step.RELEASED
        : MoveReport.Step.CLEARED;
  }

  private void advanceMove(SlotMove move) {
    MoveReport.Step step = getStep(move);
    if (step == MoveReport.Step.COPYING && move.getPhase() == SlotMove.Phase.CANCELLING) {
      closeHandoff(move.getEpoch());
      recordOwner(move, state.getPartitionId(), false);
    } else if (step == MoveReport.Step.RELEASED && move.getPhase() == SlotMove.Phase.COMPLETED) {
      closeHandoff(move.getEpoch());
      state.pipeline.openEntry().addMutation(SlotDirectory.createDeletion(move.getSlots()));
      recordOwner(move, move.getTargetPartitionId(), false);
    } else if (step == MoveReport.Step.RELEASED
        || (step == MoveReport.Step.COPYING
            && state.directory.ownsAll(move.getSlots())
            && !fillsLocalDisk(move))) {
      advanceHandoff(move);
    } else {
      closeHandoff(move.getEpoch());
    }
  }

  /** The control leader cancels such a move too, but may learn of the disk too late. */
  private boolean fillsLocalDisk(SlotMove move) {
    PartitionEnvironment environment = state.environment;
    return environment.diskNearlyFull
        && environment.metadata.getGroupsList().stream()
            .filter(group -> group.getGroupId() == move.getTargetPartitionId())
            .flatMap(group -> group.getTarget().getReplicasList().stream())
            .anyMatch(replica -> replica.getNodeId() == environment.context.nodeId());
  }

  private void advanceHandoff(SlotMove move) {
    OutgoingHandoff handoff = handoffByEpoch.get(move.getEpoch());
    if (handoff == null || handoff.needsNewAttempt()) {
      closeHandoff(move.getEpoch());
      handoff =
          new OutgoingHandoff(
              state, move, ++attemptCount, areDeploymentsEffective, () -> releaseSlots(move));
      handoffByEpoch.put(move.getEpoch(), handoff);
      handoff.start();
    }
    handoff.setMaxBytesPerSecond(move.getMaxBytesPerSecond());
    handoff.advanceHandoff();
  }

  /** From here on no transaction runs on the slots, although the release has not committed yet. */
  private void releaseSlots(SlotMove move) {
    recordOwner(move, move.getTargetPartitionId(), true);
    engine.onSlotsReleased(move.getSlots());
    state.runAfterCommit(() ->
        state.environment.observer.onSlotsReleased(
            state.getPartitionId(), move.getSlots(), move.getEpoch()));
  }

  private void recordOwner(SlotMove move, int ownerId, boolean hasReleasedCopy) {
    state.directory.setOwner(move.getSlots(), ownerId, move.getEpoch(), hasReleasedCopy);
    state.writeDirectory();
    onStepChanged.run();
  }

  private void closeHandoff(long epoch) {
    OutgoingHandoff handoff = handoffByEpoch.remove(epoch);
    if (handoff != null) {
      copiedBytesByEpoch.merge(epoch, handoff.getCopiedBytes(), Math::max);
      handoff.close();
    }
  }
}
