package io.tierflow.raft.core;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.RaftMessage.Append;
import io.tierflow.protocol.schema.RaftMessage.FollowerStatus;
import io.tierflow.protocol.schema.RaftMessage.Heartbeat;
import io.tierflow.protocol.schema.ReplicaId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replicates the leader's log to one peer. It pipelines appends within a window, probes for the
 * matching position after a loss, and sends a snapshot if that position is compacted.
 */
final class PeerReplicator {
  private static final int MAX_IN_FLIGHT_APPENDS = 512;
  private static final int MAX_IN_FLIGHT_BYTES = 4 << 20;
  private static final int RETRANSMISSION_TICKS = 3;

  final ReplicaId id;
  final PeerHealth health;
  private final ReplicaState replica;
  private final TermCounters counters;
  private final ReplicaLog log;

  /** The appends that the peer has not reported as durable. */
  private final Deque<InFlightAppend> window = new ArrayDeque<>();

  private long windowBytes;
  private long nextIndex;
  private long attempt;

  /**
   * No entries are sent while the position before nextIndex is unconfirmed, or during a snapshot.
   */
  private boolean probing;

  /** A snapshot is being sent, whose transfer id is {@link #attempt}. */
  private boolean sendingSnapshot;

  /**
   * The transfer that replaces a damaged store, or null. The peer's log is intact, so it gets
   * entries meanwhile, and still counts toward commits.
   */
  private @Nullable Repair repair;

  private boolean isRequiredForCommits;

  private Effect.@Nullable ReadEntries pendingRead;
  private long pendingReadTicks;
  private long sentRound;
  private long ticksWithoutProgress;

  /**
   * The peer's last known position: it outlasts a restart, and starts as the last leader's guess.
   */
  private long retainedIndex;

  /** 0 until the first message. The fields below describe this incarnation only. */
  private long incarnation;

  /** False from a change of the incarnation until a response proves that it is the running one. */
  private boolean incarnationConfirmed = true;

  private boolean admitted;
  private long matchIndex;
  private long durableIndex;
  private long acknowledgedRound;

  private record Repair(long transferId, long minIndex) {}

  private record InFlightAppend(long lastIndex, long sizeBytes) {}

  PeerReplicator(ReplicaState replica, TermCounters counters, ReplicaId id) {
    this.replica = replica;
    this.counters = counters;
    this.id = id;
    log = replica.log;
    health = new PeerHealth(replica.settings, replica.conditions, log.getCommitIndex());
    nextIndex = log.getLastIndex() + 1;
    attempt = counters.createAttempt();
    retainedIndex = replica.retainedIndex;
  }

  void close() {
    stopRepair();

    stopSnapshot();
  }

  long getIncarnation() {
    return incarnation;
  }

  /** Whether the peer has responded to this leader, and recently. */
  boolean isPresent() {
    return incarnation != 0 && health.isWorking();
  }

  /** Whether the peer counts toward new commits within the usual limit of its backlog. */
  boolean acceptsEntries() {
    return admitted && isPresent() && !health.isBacklogged();
  }

  void setRequiredForCommits(boolean isRequired) {
    isRequiredForCommits = isRequired;
  }

  boolean isAdmitted() {
    return admitted;
  }

  /** Returns the index up to which this peer counts toward a commit. */
  long getCountedIndex() {
    return admitted ? durableIndex : 0;
  }

  long getCountedRound() {
    return admitted ? acknowledgedRound : 0;
  }

  long getRetainedIndex() {
    return retainedIndex;
  }

  long getPendingReadTicks() {
    return pendingReadTicks;
  }

  void onTick(boolean isConfigurationSettled) {
    pendingReadTicks = pendingRead == null ? 0 : pendingReadTicks + 1;
    health.onTick(log.getCommitIndex());
    replica.output.addEffect(
        new Effect.QueueHeartbeat(createHeartbeat(true, isConfigurationSettled)));

    if (sendingSnapshot) {
      return;
    }
    if (probing) {
      if (health.isResponsive()) {
        sendProbe();
      }
    } else if (matchIndex >= nextIndex - 1) {
      ticksWithoutProgress = 0;
      sendEntries();
    } else if (++ticksWithoutProgress >= RETRANSMISSION_TICKS) {
      startProbing(nextIndex - 1);
    }
  }

  void onConnectionReset() {
    health.invalidateStatus();
    if (!sendingSnapshot) {
      startProbing(nextIndex - 1);
    }
  }

  /** Sends the new entries, or else a heartbeat if a quorum round has started. */
  void flushOutput(boolean isConfigurationSettled) {
    sendEntries();
    if (sentRound < counters.getRound() && admitted && health.isResponsive() && !probing) {
      replica.output.sendMessage(createHeartbeat(false, isConfigurationSettled));
    }
  }

  private RaftMessage.Builder createHeartbeat(boolean periodic, boolean isConfigurationSettled) {
    sentRound = counters.getRound();
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setCommitIndex(log.getCommitIndex())
            .setRound(sentRound)
            .setDemotionPending(replica.demotionPending)
            .setRetainedIndex(replica.retainedIndex)
            .setPeriodic(periodic);
    if (!health.isResponsive() && isConfigurationSettled) {
      heartbeat.setSettled(replica.getConfiguration());
    }
    return replica.createMessage(id).setHeartbeat(heartbeat);
  }

  private void sendEntries() {
    while (nextIndex <= log.getLastIndex()
        && !probing
        && pendingRead == null
        && hasWindowCapacity()) {
      if (nextIndex <= log.getBaseIndex()) {
        startProbing(log.getBaseIndex());
        return;
      }
      if (nextIndex <= replica.corruptIndex) {
        startSnapshot();
        return;
      }
      List<LogEntry> entries =
          log.getCache().getEntries(nextIndex, Long.MAX_VALUE, Limits.BATCH_BYTES);
      if (entries.isEmpty()) {
        pendingRead = new Effect.ReadEntries(id, replica.getTerm(), nextIndex);
        replica.output.addEffect(pendingRead);
        return;
      }
      sendAppend(entries);
    }
  }

  private boolean hasWindowCapacity() {
    return window.size() < MAX_IN_FLIGHT_APPENDS
        && windowBytes < MAX_IN_FLIGHT_BYTES
        && (!health.isBacklogged() || mayExceedBacklog());
  }

  /**
   * Without a repair from this store, further commits could trim the log beyond the only intact
   * store, which is then on a replica that is down.
   */
  private boolean mayExceedBacklog() {
    return repair != null && isRequiredForCommits && health.acceptsRepairBacklog();
  }

  void onEntriesRead(Effect.ReadEntries request, List<LogEntry> entries) {
    if (!request.equals(pendingRead)) {
      return;
    }
    pendingRead = null;
    pendingReadTicks = 0;
    if (entries.isEmpty()) {
      return;
    }
    if (!probing && nextIndex == request.fromIndex() && nextIndex > log.getBaseIndex()) {
      sendAppend(entries);
    }
    sendEntries();
  }

  private void sendAppend(List<LogEntry> entries) {
    sentRound = counters.getRound();
    replica.output.sendMessage(
        replica
            .createMessage(id)
            .setAppend(
                Append.newBuilder()
                    .setPreviousIndex(nextIndex - 1)
                    .setPreviousTerm(log.getTerm(nextIndex - 1))
                    .addAllEntries(entries)
                    .setCommitIndex(log.getCommitIndex())
                    .setRound(sentRound)
                    .setAttempt(attempt)));
    if (entries.isEmpty()) {
      return;
    }
    long sizeBytes = 0;
    for (LogEntry entry : entries) {
      sizeBytes += EntryCache.getSizeBytes(entry);
    }
    nextIndex += entries.size();
    window.addLast(new InFlightAppend(nextIndex - 1, sizeBytes));
    windowBytes += sizeBytes;
  }

  private void startProbing(long previousIndex) {
    stopSnapshot();
    probing = true;
    attempt = counters.createAttempt();
    nextIndex = Math.min(previousIndex, log.getLastIndex()) + 1;
    window.clear();
    windowBytes = 0;
    sendProbe();
  }

  private void sendProbe() {
    nextIndex = Math.max(nextIndex, log.getBaseIndex() + 1);
    sendAppend(List.of());
  }

  private void startSnapshot() {
    if (replica.storeHealth == StoreHealth.UNREADABLE) {
      return;
    }
    stopRepair();
    stopSnapshot();
    probing = true;
    window.clear();
    windowBytes = 0;
    attempt = counters.createAttempt();
    nextIndex = log.getAppliedIndex() + 1;

    // The transfer needs no entry before its end, and then retains those itself.
    retainedIndex = -1;
    sendingSnapshot = true;
    replica.output.addEffect(new Effect.SendSnapshot(id, attempt));
  }

  private void stopSnapshot() {
    if (sendingSnapshot) {
      sendingSnapshot = false;
      replica.output.addEffect(new Effect.CancelSnapshot(attempt));
    }
  }

  private void ensureRepair(long peerAppliedIndex) {
    if (repair == null || repair.minIndex() < peerAppliedIndex) {
      stopRepair();
      repair = new Repair(counters.createAttempt(), log.getAppliedIndex());
      replica.output.addEffect(new Effect.SendSnapshot(id, repair.transferId()));
    }
  }

  private void stopRepair() {
    if (repair != null) {
      replica.output.addEffect(new Effect.CancelSnapshot(repair.transferId()));
      repair = null;
    }
  }

  void onSnapshotFailed(long transferId, long transferRetainedIndex) {
    if (repair != null && transferId == repair.transferId()) {
      stopRepair();
    }
    if (sendingSnapshot && transferId == attempt) {
      // A peer that has installed the snapshot also aborts a repeat of the last chunk.
      retainedIndex = transferRetainedIndex;
      startProbing(nextIndex - 1);
    }
  }

  void onMessage(RaftMessage message) {

    if (incarnation == 0 && !message.hasAdmissionQuery()) {
      incarnation = message.getIncarnation();
    }
    if (incarnation != message.getIncarnation()) {
      onIncarnationChanged(message.getIncarnation());
    } else if (message.hasFollowerStatus()) {
      onStatus(message.getFollowerStatus());
    }
  }

  private void onIncarnationChanged(long newIncarnation) {
    stopRepair();
    incarnation = newIncarnation;
    incarnationConfirmed = false;
    admitted = false;
    matchIndex = 0;
    durableIndex = 0;
    acknowledgedRound = 0;
    health.invalidateStatus();
    startProbing(log.getLastIndex());
  }

  private void onStatus(FollowerStatus status) {
    boolean isCurrentAttempt = status.getAttempt() == attempt;
    incarnationConfirmed |= isCurrentAttempt;
    health.onStatus(status);
    if (!incarnationConfirmed) {
      return;
    }
    recordProgress(status);
    boolean needsRepair = status.getNeedsSnapshot() && canReplaceStore(status.getAppliedIndex());
    if (sendingSnapshot && needsRepair) {
      if (nextIndex - 1 < status.getAppliedIndex()) {
        startSnapshot();
      }
    } else if (sendingSnapshot) {
      if (matchIndex >= nextIndex - 1) {
        retainedIndex = matchIndex;
        startProbing(matchIndex);
      }
    } else if (isCurrentAttempt && status.hasProbeIndex()) {
      if (probing && nextIndex - 1 <= log.getBaseIndex()) {
        startSnapshot();
      } else {
        startProbing(status.getProbeIndex());
      }
    } else if (probing && isCurrentAttempt) {
      probing = false;
      ticksWithoutProgress = 0;
      nextIndex = matchIndex + 1;
    }
    if (!needsRepair) {
      stopRepair();
    } else if (!probing) {
      ensureRepair(status.getAppliedIndex());
    }
    sendEntries();
  }

  /** Until this leader has applied as much as the peer, it may need the peer for its commits. */
  private boolean canReplaceStore(long peerAppliedIndex) {
    return replica.storeHealth == StoreHealth.INTACT && log.getAppliedIndex() >= peerAppliedIndex;
  }

  private void recordProgress(FollowerStatus status) {
    if (status.getMatchIndex() > log.getLastIndex()) {
      throw new IllegalStateException(
          "%s: node %d reports matchIndex %d, but lastIndex is %d"
              .formatted(replica, id.getNodeId(), status.getMatchIndex(), log.getLastIndex()));
    }
    if (status.getMatchIndex() > matchIndex) {
      matchIndex = status.getMatchIndex();
      ticksWithoutProgress = 0;
    }
    admitted |= status.getAdmitted();
    durableIndex = Math.max(durableIndex, status.getDurableIndex());
    if (!probing) {
      retainedIndex = durableIndex;
      // The snapshot of a repair can contain entries that were never sent.
      nextIndex = Math.max(nextIndex, matchIndex + 1);
    }
    acknowledgedRound = Math.max(acknowledgedRound, status.getRound());
    while (!window.isEmpty() && window.getFirst().lastIndex() <= durableIndex) {
      windowBytes -= window.removeFirst().sizeBytes();
    }
  }
}
