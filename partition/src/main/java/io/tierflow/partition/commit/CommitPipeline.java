package io.tierflow.partition.commit;

import io.tierflow.partition.compression.BatchCompressor;
import io.tierflow.partition.host.PartitionEnvironment;
import io.tierflow.protocol.CreditGrants;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.protocol.schema.PartitionHeader;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects mutations and effects into batches, and holds each effect until its batch has committed
 * and a later quorum round has confirmed the term. No other path leads out of a partition's engine.
 */
public final class CommitPipeline {
  /** Bounds the latency that a slow commit, as over a long link, adds to the next batch. */
  private static final long MAX_HOLD_NANOS = 10_000_000;

  /** The limits of the uncompressed values that the heap holds until their entry is applied. */
  private static final long MAX_UNAPPLIED_BYTES = 16 << 20;

  private static final long MAX_UNAPPLIED_BYTES_PER_LOOP = 32 << 20;

  private record UnappliedEntry(long index, int sizeBytes) {}

  private record ApplyWaiter(long index, Runnable action) {}

  public final SlotCommandDelays slotCommandDelays = new SlotCommandDelays();
  public final CutPauses cutPauses;

  private final PartitionEnvironment environment;
  private final LeaderSession session;
  private final BatchCompressor compressor = new BatchCompressor();
  private final PartitionCounters counters;
  private final LeaderHint leader;
  private final IntSupplier queuedCommandCount;
  private final CreditGrants creditGrants = new CreditGrants();
  private final List<Consumer<MutationBatch>> commitListeners = new ArrayList<>();
  private final List<Runnable> unproposedApplyActions = new ArrayList<>();
  private final ArrayDeque<ApplyWaiter> applyWaiters = new ArrayDeque<>();
  private final ArrayDeque<UnappliedEntry> unappliedEntries = new ArrayDeque<>();
  private long unappliedBytes;
  private PendingEntry entry = new PendingEntry();
  private EffectBatch effects = new EffectBatch();
  private PartitionHeader proposedHeader = PartitionHeader.getDefaultInstance();
  private @Nullable List<Mutation> recordedMutations;
  private boolean headerWriteRequested;
  private long lastProposedIndex;
  private int unreleasedBatchCount;
  private long lastProposalNanos;
  private EventLoop.@Nullable Timer holdTimer;

  public CommitPipeline(
      PartitionEnvironment environment,
      LeaderSession session,
      PartitionCounters counters,
      LeaderHint leader,
      IntSupplier queuedCommandCount) {
    this.environment = environment;
    this.session = session;
    this.counters = counters;
    this.leader = leader;
    this.queuedCommandCount = queuedCommandCount;
    cutPauses =
        new CutPauses(
            environment.cutNotices,
            counters.causalContext,
            environment.context.loop().getMonotonicNanos());
  }

  /** Returns the next entry, which will be proposed without a further call. */
  public PendingEntry openEntry() {
    environment.proposalTrigger.requestRun();
    return entry;
  }

  /** Returns the effects of the next entry, which will be released without a further call. */
  public EffectBatch openEffects() {
    environment.proposalTrigger.requestRun();
    return effects;
  }

  /** Reports {@code sample} with the effects of the next entry, if there are any. */
  public void addSample(AttemptSample sample) {
    if (!effects.isEmpty()) {
      effects.addSample(sample);
    }
  }

  /** Makes the next entry carry the header even if it has no other mutation. */
  public void requestHeaderWrite() {
    headerWriteRequested = true;
    environment.proposalTrigger.requestRun();
  }

  /** Runs {@code action} once the store holds all mutations that were added before this call. */
  public void runAfterApply(Runnable action) {
    if (entry.isEmpty()) {
      applyWaiters.add(new ApplyWaiter(lastProposedIndex, action));
      environment.proposalTrigger.requestRun();
    } else {
      unproposedApplyActions.add(action);
    }
  }

  /** The listener receives each batch that commits from now on, before the batch's effects. */
  public void addCommitListener(Consumer<MutationBatch> listener) {
    commitListeners.add(listener);
  }

  public void removeCommitListener(Consumer<MutationBatch> listener) {
    commitListeners.remove(listener);
  }

  public void startRecording() {
    recordedMutations = new ArrayList<>();
  }

  /** Returns at least the keys and ranges of all mutations since {@link #startRecording}. */
  public List<Mutation> stopRecording() {
    List<Mutation> proposed = Objects.requireNonNull(recordedMutations);
    recordedMutations = null;
    return Stream.concat(proposed.stream(), entry.streamMutations()).toList();
  }

  public long getProposedTimeMillis() {
    return proposedHeader.getTimeMillis();
  }

  /** Proposes a full entry at once. Returns whether further mutations may be added now. */
  public boolean ensureCapacity() {
    if (entry.getSizeBytes() >= Limits.BATCH_BYTES) {
      proposeWithoutDelay();
    }
    // A partition without unapplied entries never waits, so a stalled one cannot stop the others.
    return session.isAcceptingProposals()
        && unappliedBytes < MAX_UNAPPLIED_BYTES
        && (unappliedBytes == 0 || environment.unappliedBytes < MAX_UNAPPLIED_BYTES_PER_LOOP);
  }

  /** Stops counting the entries up to {@code index}. The end of the session releases all. */
  public void releaseEntries(long index) {
    while (!unappliedEntries.isEmpty() && unappliedEntries.getFirst().index() <= index) {
      addUnappliedBytes(-unappliedEntries.removeFirst().sizeBytes());
    }
  }

  private void addUnappliedBytes(long byteCount) {
    unappliedBytes += byteCount;
    environment.unappliedBytes += byteCount;
  }

  /**
   * Precedes the merge of {@code nextCheckpoint}. Returns whether that ends an announced cut, which
   * then gets the pending batch too, since that has events of its checkpoint.
   */
  public boolean endAnnouncedCut(long nextCheckpoint) {
    if (nextCheckpoint <= counters.causalContext.getCheckpoint()
        || !cutPauses.confirmCuts(nextCheckpoint)) {
      return false;
    }
    proposeWithoutDelay();
    return true;
  }

  public boolean hasPendingBatch() {
    return !entry.isEmpty() || !effects.isEmpty() || headerWriteRequested;
  }

  /**
   * Proposes the pending batch, or lets it grow until the previous one has committed. An entry has
   * a fixed cost on three nodes, and this batches by the commit latency: not at all on an idle
   * partition. See journal/movable-loops.md.
   */
  public void proposeBatch() {
    if (unreleasedBatchCount == 0) {
      proposeWithoutDelay();
    } else if (holdTimer == null && hasPendingBatch()) {
      EventLoop loop = environment.context.loop();
      long delayNanos = lastProposalNanos + MAX_HOLD_NANOS - loop.getMonotonicNanos();
      holdTimer = loop.schedule(Math.max(0, delayNanos), this::proposeWithoutDelay);
    }
  }

  private void proposeWithoutDelay() {
    if (holdTimer != null) {
      holdTimer.cancel();
      holdTimer = null;
    }
    if (!hasPendingBatch() || !session.isAcceptingProposals()) {
      return;
    }
    MutationBatch mutations = proposeEntry();
    EffectBatch batchEffects = effects;
    effects = new EffectBatch();
    long proposalNanos = environment.context.loop().getMonotonicNanos();
    lastProposalNanos = proposalNanos;
    unreleasedBatchCount++;
    session.confirmLeadership(() -> releaseBatch(mutations, batchEffects, proposalNanos));
  }

  public void runAppliedActions() {
    releaseEntries(session.getAppliedIndex());
    while (!applyWaiters.isEmpty()
        && applyWaiters.getFirst().index() <= session.getAppliedIndex()) {
      applyWaiters.removeFirst().action().run();
    }
  }

  private MutationBatch proposeEntry() {
    // A key that an effect exposes must never be generated again, even if nothing else was written.
    if (entry.isEmpty()
        && !headerWriteRequested
        && counters.nextKeyCounter == proposedHeader.getNextKeyCounter()) {
      return MutationBatch.getDefaultInstance();
    }
    headerWriteRequested = false;
    proposedHeader = counters.toHeader();
    entry.addMutation(
        Mutation.newBuilder()
            .setKey(PartitionCounters.STORAGE_KEY)
            .setValue(proposedHeader.toByteString())
            .build());
    compressor.setFeatureLevel(counters.causalContext.getFeatureLevel());
    MutationBatch mutations = entry.proposeEntry(session, compressor);
    if (recordedMutations != null) {
      for (Mutation mutation : mutations.getMutationsList()) {
        recordedMutations.add(
            mutation.hasValue() ? mutation.toBuilder().clearValue().build() : mutation);
      }
    }
    lastProposedIndex = entry.getIndex();
    unappliedEntries.add(new UnappliedEntry(lastProposedIndex, entry.getSizeBytes()));
    addUnappliedBytes(entry.getSizeBytes());
    entry = new PendingEntry();
    for (Runnable action : unproposedApplyActions) {
      applyWaiters.add(new ApplyWaiter(lastProposedIndex, action));
    }
    unproposedApplyActions.clear();
    return mutations;
  }

  private void releaseBatch(MutationBatch mutations, EffectBatch batchEffects, long proposalNanos) {
    if (--unreleasedBatchCount == 0 && hasPendingBatch()) {
      environment.proposalTrigger.requestRun();
    }
    for (Consumer<MutationBatch> listener : List.copyOf(commitListeners)) {
      listener.accept(mutations);
    }
    long nowNanos = environment.context.loop().getMonotonicNanos();
    long commitNanos = nowNanos - proposalNanos;
    environment.congestion.recordCommit(commitNanos);
    environment.observer.onEffectsReleased(leader.getGroupId(), leader.getTerm(), commitNanos);
    batchEffects.attachTimings(proposalNanos, commitNanos);
    batchEffects.releaseEffects(
        environment,
        leader,
        counters,
        slotCommandDelays.getLocalDelayMillis(environment.getMonotonicMillis()),
        (nodeId, responseCount) ->
            creditGrants.grantCredit(
                nodeId, responseCount, queuedCommandCount.getAsInt(), commitNanos, nowNanos));
  }
}
