package io.tierflow.partition.handoff;

import static java.util.Objects.requireNonNull;

import io.tierflow.partition.command.PartitionState;
import io.tierflow.protocol.schema.HandoffAck;
import io.tierflow.protocol.schema.HandoffAttempt;
import io.tierflow.protocol.schema.HandoffChunk;
import io.tierflow.protocol.schema.HandoffMessage;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.SlotMove;
import io.tierflow.runtime.CopyThrottle;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt of the source to hand slots to the target. The source serves the slots during the
 * copy, and releases them when the target has nearly caught up. Nothing here ever unfreezes them.
 */
final class OutgoingHandoff {
  private static final Logger LOG = LoggerFactory.getLogger(OutgoingHandoff.class);
  private static final int MAX_UNACKNOWLEDGED_CHUNKS = 8;
  private static final long RESEND_TIMEOUT_MILLIS = 250;

  /** If a finished move is not recorded in this time, its target may have lost it since. */
  private static final long RECORD_TIMEOUT_MILLIS = 5_000;

  /** Slots that are written faster than they are copied are released after this many chunks. */
  private static final int MAX_CATCH_UP_CHUNKS = 64;

  private static final long MAX_BACKLOG_BYTES = 32 << 20;

  private enum Stage {
    COPYING,
    RELEASE_PROPOSED,
    RELEASE_COMMITTED,
    LAST_CHUNK_SENT,
    FINISHED
  }

  private final PartitionState state;
  private final SlotMove move;
  private final HandoffAttempt attempt;
  private final BooleanSupplier areDeploymentsEffective;
  private final Runnable releaseSlots;
  private final SlotCopyStream stream;
  private final ArrayDeque<HandoffChunk> unacknowledgedChunks = new ArrayDeque<>();
  private Stage stage;
  private long nextSequence;
  private long acknowledgedSequence;
  private boolean hasTargetLostChunks;
  private long copiedBytes;
  private int catchUpChunkCount;
  private long maxBytesPerSecond;
  private long earliestSendNanos;
  private long resendDeadlineMillis;

  /**
   * Grows while the target is unresponsive, so that resends do not queue behind a stalled
   * connection.
   */
  private long resendTimeoutMillis = RESEND_TIMEOUT_MILLIS;

  private @Nullable HandoffAck lastAck;
  private long lastAckMillis;
  private long lastAckUptimeMillis;
  private long headerUptimeMillis;

  /** {@code releaseSlots} adds the release to the next entry. */
  OutgoingHandoff(
      PartitionState state,
      SlotMove move,
      long attemptNumber,
      BooleanSupplier areDeploymentsEffective,
      Runnable releaseSlots) {
    this.state = state;
    this.move = move;
    this.areDeploymentsEffective = areDeploymentsEffective;
    this.releaseSlots = releaseSlots;
    attempt =
        HandoffAttempt.newBuilder()
            .setMoveEpoch(move.getEpoch())
            .setSourceTerm(state.leader.getTerm())
            .setNumber(attemptNumber)
            .build();
    stage = Stage.COPYING;
    stream = new SlotCopyStream(state, move.getSlots(), this::advanceHandoff);
  }

  void start() {
    stream.openSnapshot();
    if (state.directory.hasReleasedCopy(move.getSlots())) {
      awaitReleaseCommit();
    }
  }

  void setMaxBytesPerSecond(long maxBytesPerSecond) {
    this.maxBytesPerSecond = maxBytesPerSecond;
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  /** A target that still has the slots ends the next attempt with its first acknowledgement. */
  boolean needsNewAttempt() {
    return stage == Stage.FINISHED
        ? state.environment.getMonotonicMillis() - lastAckMillis > RECORD_TIMEOUT_MILLIS
        : hasTargetLostChunks || hasOverflowed();
  }

  /** The target is too slow or unreachable, and the attempt must be replaced to bound the heap. */
  private boolean hasOverflowed() {
    return stage == Stage.COPYING && stream.getBacklogBytes() > MAX_BACKLOG_BYTES;
  }

  void close() {
    stage = Stage.FINISHED;
    unacknowledgedChunks.clear();
    stream.close();
  }

  void onAck(HandoffAck ack) {
    if (!ack.getAttempt().equals(attempt) || stage == Stage.FINISHED) {
      return;
    }
    lastAckMillis = state.environment.getMonotonicMillis();
    if (ack.getFinished()) {
      close();
      return;
    }
    hasTargetLostChunks |= ack.getHasLostChunks();
    acknowledgedSequence = Math.max(acknowledgedSequence, ack.getNextSequence());
    if (ack.getIsCongested()) {
      state.environment.copyThrottle.recordCongestedTarget();
    }
    lastAck = ack;
    lastAckUptimeMillis = state.clock.getUptime().getMillis();
    resendTimeoutMillis = RESEND_TIMEOUT_MILLIS;
    while (!unacknowledgedChunks.isEmpty()
        && unacknowledgedChunks.getFirst().getSequence() < ack.getNextSequence()) {
      unacknowledgedChunks.removeFirst();
      resendDeadlineMillis = lastAckMillis + RESEND_TIMEOUT_MILLIS;
    }
    advanceHandoff();
  }

  void resendChunks() {
    resendDeadlineMillis = state.environment.getMonotonicMillis() + resendTimeoutMillis;
    resendTimeoutMillis = Math.min(2 * resendTimeoutMillis, 4 * RESEND_TIMEOUT_MILLIS);
    unacknowledgedChunks.forEach(this::sendChunk);
  }

  void advanceHandoff() {
    if (stage == Stage.FINISHED) {
      return;
    }
    if (state.environment.getMonotonicMillis() >= resendDeadlineMillis) {
      resendChunks();
      if (stage == Stage.COPYING && unacknowledgedChunks.isEmpty()) {
        // The acknowledgement shows that the target is alive, and which deployments it has.
        appendChunk(HandoffChunk.newBuilder());
      }
    }
    if (isCopyCurrent()
        && requireNonNull(lastAck).getDeploymentSequence() == state.counters.deploymentSequence
        && state.environment.getMonotonicMillis() - lastAckMillis <= RESEND_TIMEOUT_MILLIS
        && areDeploymentsEffective.getAsBoolean()) {
      LOG.debug(
          "Partition {} releases the slots of move {}", state.getPartitionId(), move.getEpoch());
      releaseSlots.run();
      awaitReleaseCommit();
    }
    sendAvailableChunks();
  }

  /** Whether the release waits only until the target has this partition's deployments. */
  boolean isAwaitingDeployments() {
    return isCopyCurrent()
        && requireNonNull(lastAck).getDeploymentSequence() <= state.counters.deploymentSequence;
  }

  private boolean isCopyCurrent() {
    if (stage != Stage.COPYING
        || lastAck == null
        || hasTargetLostChunks
        || !stream.isSnapshotConsumed()) {
      return false;
    }
    return catchUpChunkCount >= MAX_CATCH_UP_CHUNKS
        || (unacknowledgedChunks.size() <= 1
            && stream.getBacklogBytes() <= state.environment.settings.handoffChunkBytes());
  }

  private void awaitReleaseCommit() {
    stage = Stage.RELEASE_PROPOSED;
    state.runAfterCommit(() -> {
      if (stage == Stage.RELEASE_PROPOSED) {
        stage = Stage.RELEASE_COMMITTED;
        advanceHandoff();
      }
    });
  }

  private void sendAvailableChunks() {
    while (stage != Stage.LAST_CHUNK_SENT
        && unacknowledgedChunks.size() < MAX_UNACKNOWLEDGED_CHUNKS) {
      if (isRateLimited()
          && state.environment.context.loop().getMonotonicNanos() < earliestSendNanos) {
        return;
      }
      MutationBatch batch = stream.pollBatch();
      if (batch != null) {
        catchUpChunkCount += stream.isSnapshotConsumed() ? 1 : 0;
        chargeRateLimit(batch.getSerializedSize());
        appendChunk(HandoffChunk.newBuilder().setMutations(batch));
      } else if (stage == Stage.RELEASE_COMMITTED
          && stream.isSnapshotConsumed()
          && state.clock.advanceTime()) {
        stage = Stage.LAST_CHUNK_SENT;
        headerUptimeMillis = state.clock.getUptime().getMillis();
        appendChunk(HandoffChunk.newBuilder().setSourceHeader(state.counters.toHeader()));
      } else {
        return;
      }
    }
  }

  /**
   * Not after the release, when clients wait, nor if the slots' writes would overflow the attempt.
   */
  private boolean isRateLimited() {
    return stage == Stage.COPYING
        && maxBytesPerSecond > 0
        && stream.getBacklogBytes() < MAX_BACKLOG_BYTES / 4;
  }

  private void chargeRateLimit(int sizeBytes) {
    copiedBytes += sizeBytes;
    if (isRateLimited()) {
      // Allowance accumulates for one tick, since a tick is what resumes a throttled copy.
      long oldestNanos =
          state.environment.context.loop().getMonotonicNanos() - CopyThrottle.TICK_NANOS;
      earliestSendNanos =
          Math.max(earliestSendNanos, oldestNanos)
              + state.environment.copyThrottle.chargeBytes(sizeBytes, maxBytesPerSecond);
    }
  }

  private void appendChunk(HandoffChunk.Builder builder) {
    if (unacknowledgedChunks.isEmpty()) {
      resendDeadlineMillis = state.environment.getMonotonicMillis() + RESEND_TIMEOUT_MILLIS;
    }
    HandoffChunk chunk =
        builder
            .setAttempt(attempt)
            .setSourcePartitionId(state.getPartitionId())
            .setSlots(move.getSlots())
            .setSequence(nextSequence++)
            .build();
    unacknowledgedChunks.add(chunk);
    sendChunk(chunk);
  }

  private void sendChunk(HandoffChunk chunk) {
    HandoffChunk.Builder message = chunk.toBuilder().setAcknowledgedSequence(acknowledgedSequence);
    if (chunk.hasSourceHeader() && lastAck != null) {
      message
          .getTargetUptimeBuilder()
          .setTerm(lastAck.getUptime().getTerm())
          .setMillis(lastAck.getUptime().getMillis() + headerUptimeMillis - lastAckUptimeMillis);
      if (state.counters.causalContext.getFeatureLevel() >= 5) {
        message.setHeaderAgeMillis(state.clock.getUptime().getMillis() - headerUptimeMillis);
      }
    }
    int targetId = move.getTargetPartitionId();
    state.environment.sendToLeader(
        targetId,
        state
            .counters
            .causalContext
            .createEnvelope()
            .setHandoff(HandoffMessage.newBuilder().setToPartitionId(targetId).setChunk(message))
            .build());
  }
}
