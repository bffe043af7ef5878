package io.tierflow.partition.handoff;

import io.tierflow.engine.api.Engine;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.PendingEntry;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.HandoffAck;
import io.tierflow.protocol.schema.HandoffAttempt;
import io.tierflow.protocol.schema.HandoffChunk;
import io.tierflow.protocol.schema.HandoffMessage;
import io.tierflow.protocol.schema.MoveReport;
import io.tierflow.protocol.schema.SlotDirectoryRecord;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.protocol.schema.SlotRange;
import java.util.Comparator;

/**
 * Stages the chunks of moves to this partition in its log, and acquires the slots with the last.
 */
public final class HandoffTarget {
  private static final Comparator<HandoffAttempt> ATTEMPT_ORDER =
      Comparator.comparingLong(HandoffAttempt::getSourceTerm)
          .thenComparingLong(HandoffAttempt::getNumber);

  private final PartitionState state;
  private final Engine engine;
  private final Runnable onStepChanged;

  public HandoffTarget(PartitionState state, Engine engine, Runnable onStepChanged) {
    this.state = state;
    this.engine = engine;
    this.onStepChanged = onStepChanged;
  }

  public void onChunk(int fromNodeId, HandoffChunk chunk) {
    // The source resends a dropped chunk.
    if (!state.pipeline.ensureCapacity() || !state.clock.advanceTime()) {
      return;
    }
    HandoffAttempt attempt = chunk.getAttempt();
    if (!isMoveClosed(chunk.getSlots(), attempt.getMoveEpoch()) && isNextChunk(chunk)) {
      stageChunk(chunk);
    }
    SlotDirectoryRecord.Incoming incoming = state.directory.getIncoming(attempt.getMoveEpoch());
    long nextSequence =
        incoming != null && incoming.getAttempt().equals(attempt) ? incoming.getNextSequence() : 0;
    HandoffAck ack =
        HandoffAck.newBuilder()
            .setAttempt(attempt)
            .setNextSequence(nextSequence)
            .setHasLostChunks(nextSequence < chunk.getAcknowledgedSequence())
            .setFinished(isMoveClosed(chunk.getSlots(), attempt.getMoveEpoch()))
            .setDeploymentSequence(state.counters.deploymentSequence)
            .setIsCongested(state.environment.congestion.isCongested())
            .build();
    HandoffMessage message =
        HandoffMessage.newBuilder()
            .setToPartitionId(chunk.getSourcePartitionId())
            .setAck(ack)
            .build();
    // Waiting for the store bounds the unapplied chunks, which the acquisition has to wait for.
    state.runAfterCommit(() -> state.pipeline.runAfterApply(() -> sendAck(fromNodeId, message)));
  }

  /**
   * The checkpoint is read only now, because it can rise until the chunk's entry is proposed. So is
   * the uptime, whose age widens the bounds of {@code PartitionClock.canMeasureLag}.
   */
  private void sendAck(int nodeId, HandoffMessage message) {
    Envelope.Builder envelope = state.counters.causalContext.createEnvelope().setHandoff(message);
    envelope.getHandoffBuilder().getAckBuilder().setUptime(state.clock.getUptime());
    state.environment.context.network().send(nodeId, envelope.build());
  }

  /** Deletes the staged records of an aborted move, and closes it against late chunks. */
  public void advanceMove(SlotMove move) {
    if (move.getPhase() == SlotMove.Phase.ABORTED
        && !isMoveClosed(move.getSlots(), move.getEpoch())) {
      state.pipeline.openEntry().addMutation(SlotDirectory.createDeletion(move.getSlots()));
      closeMove(move.getSlots(), move.getSourcePartitionId(), move.getEpoch());
      onStepChanged.run();
    }
  }

  /**
   * ACQUIRED is reported only once the engine has the slots, so that its purge bound covers them.
   */
  public MoveReport createReport(SlotMove move) {
    MoveReport.Step step = MoveReport.Step.COPYING;
    if (state.directory.getMaxEpoch(move.getSlots()) == move.getEpoch()) {
      if (!state.directory.ownsAll(move.getSlots())) {
        step = MoveReport.Step.CLEARED;
      } else if (state.directory.isServing(move.getSlots().getStart())) {
        step = MoveReport.Step.ACQUIRED;
      }
    }
    return MoveReport.newBuilder().setEpoch(move.getEpoch()).setStep(step).build();
  }

  private boolean isMoveClosed(SlotRange slots, long moveEpoch) {
    return state.directory.getMaxEpoch(slots) >= moveEpoch;
  }

  private boolean isNextChunk(HandoffChunk chunk) {
    if (chunk.getSourceHeader().getDeploymentSequence() > state.counters.deploymentSequence) {
      return false;
    }
    SlotDirectoryRecord.Incoming incoming =
        state.directory.getIncoming(chunk.getAttempt().getMoveEpoch());
    int order =
        incoming == null ? 1 : ATTEMPT_ORDER.compare(chunk.getAttempt(), incoming.getAttempt());
    long expectedSequence = incoming == null || order > 0 ? 0 : incoming.getNextSequence();
    return order >= 0 && chunk.getSequence() == expectedSequence;
  }

  private void stageChunk(HandoffChunk chunk) {
    if (chunk.hasSourceHeader() && !state.clock.canMeasureLag(chunk)) {
      // The source resends it with the uptime from this chunk's acknowledgement.
      return;
    }
    PendingEntry entry = state.pipeline.openEntry();
    if (chunk.getSequence() == 0) {
      entry.addMutation(SlotDirectory.createDeletion(chunk.getSlots()));
    }
    chunk.getMutations().getMutationsList().forEach(entry::addMutation);
    if (chunk.hasSourceHeader()) {
      state.counters.mergeEventLog(chunk.getSlots(), chunk.getSourceHeader().getEventLog());
      acquireSlots(chunk);
      return;
    }
    state.directory.putIncoming(
        SlotDirectoryRecord.Incoming.newBuilder()
            .setAttempt(chunk.getAttempt())
            .setNextSequence(chunk.getSequence() + 1)
            .build());
    state.writeDirectory();
  }

  private void acquireSlots(HandoffChunk lastChunk) {
    SlotRange slots = lastChunk.getSlots();
    long epoch = lastChunk.getAttempt().getMoveEpoch();
    state.counters.mergeHeader(lastChunk.getSourceHeader());
    state.clock.acquireSlots(slots, lastChunk);
    closeMove(slots, state.getPartitionId(), epoch);
    // Staged records bypass the overlay, so they can be read only after the store holds them.
    state.pipeline.runAfterApply(() -> {
      state.overlay.invalidateSlots(slots);
      if (state.counters.retainsDefinitions) {
        state.overlay.invalidateAbsentDefinitions(state.session.getAppliedIndex());
      }
      state.directory.startServing(slots);
      state.environment.observer.onSlotsAcquired(state.getPartitionId(), slots, epoch);
      engine.onSlotsAcquired(slots);
      onStepChanged.run();
    });
  }

  private void closeMove(SlotRange slots, int ownerId, long epoch) {
    state.directory.setOwner(slots, ownerId, epoch, false);
    state.directory.removeIncoming(epoch);
    state.writeDirectory();
  }
}
