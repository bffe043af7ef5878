package io.tierflow.raft.host;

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

  /** The most that the log may grow by while it is retained for a peer that is catching up. */
  private static final long MAX_RETAINED_BYTES = 4L << 30;

  final ReplicaId id;
  final PeerHealth health;
  private final Leader leader;
  private final Replica replica;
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

  private @Nullable SnapshotSender snapshotSender;
  private boolean reading;
  private long sentRound;
  private long ticksWithoutProgress;
  private long retentionStartBytes;

  private boolean closed;

  /** 0 until the first message. The fields below describe this incarnation only. */
  private long incarnation;

  /** False from a change of the incarnation until a response proves that it is the running one. */
  private boolean incarnationConfirmed = true;

  private boolean admitted;
  private long verifiedIndex;
  private long durableIndex;
  private long acknowledgedRound;

  private record InFlightAppend(long lastIndex, long sizeBytes) {}

  PeerReplicator(Leader leader, ReplicaId id) {
    this.leader = leader;
    this.id = id;
    replica = leader.replica;
    log = replica.log;
    health = new PeerHealth(replica.host.ticker.getElectionTicks(), log.getCommitIndex());
    nextIndex = log.getLastIndex() + 1;
    attempt = leader.createAttempt();
    retentionStartBytes = log.getAppendedBytes();
  }

  void close() {
    closed = true;
    stopSnapshot();
  }

  long getIncarnation() {
    return incarnation;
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

  /** Without retention, the log would be compacted past a long snapshot before it is installed. */
  long getRetainedIndex() {
    boolean isAlive = incarnation != 0 && !health.isPresumedDead();
    return isAlive && log.getAppendedBytes() - retentionStartBytes < MAX_RETAINED_BYTES
        ? nextIndex - 1
        : Long.MAX_VALUE;
  }

  void onTick() {
    health.onTick(log.getCommitIndex());
    replica.host.heartbeatOutbox.addMessage(createHeartbeat(true));
    if (health.isCaughtUp()) {
      retentionStartBytes = log.getAppendedBytes();
    }
    if (snapshotSender != null) {
      if (!snapshotSender.onTick()) {
        startProbing(nextIndex - 1);
      }
    } else if (probing) {
      if (health.isResponsive()) {
        sendProbe();
      }
    } else if (verifiedIndex >= nextIndex - 1) {
      ticksWithoutProgress = 0;
      sendEntries();
    } else if (++ticksWithoutProgress >= RETRANSMISSION_TICKS) {
      startProbing(nextIndex - 1);
    }
  }

  void onConnectionReset() {
    health.invalidateStatus();
    if (snapshotSender == null) {
      startProbing(nextIndex - 1);
    }
  }

  /** Sends the new entries, or else a heartbeat if a quorum round has started. */
  void flushOutput() {
    sendEntries();
    if (sentRound < leader.getRound() && admitted && health.isResponsive() && !probing) {
      replica.host.sendMessage(createHeartbeat(false));
    }
  }

  private RaftMessage.Builder createHeartbeat(boolean periodic) {
    sentRound = leader.getRound();
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setCommitIndex(log.getCommitIndex())
            .setRound(sentRound)
            .setPeriodic(periodic);
    if (!health.isResponsive() && leader.isConfigurationSettled()) {
      heartbeat.setSettled(replica.getConfiguration());
    }
    return replica.createMessage(id).setHeartbeat(heartbeat);
  }

  private void sendEntries() {
    while (nextIndex <= log.getLastIndex() && !probing && !reading && hasWindowCapacity()) {
      if (nextIndex <= log.getBaseIndex()) {
        startProbing(log.getBaseIndex());
        return;
      }
      List<LogEntry> entries =
          log.getCache().getEntries(nextIndex, Long.MAX_VALUE, Limits.BATCH_BYTES);
      if (entries.isEmpty()) {
        readEntries();
        return;
      }
      sendAppend(entries);
    }
  }

  private boolean hasWindowCapacity() {
    return window.size() < MAX_IN_FLIGHT_APPENDS
        && windowBytes < MAX_IN_FLIGHT_BYTES
        && !health.isBacklogged();
  }

  private void readEntries() {
    long fromIndex = nextIndex;
    reading = true;
    log.readEntries(
        fromIndex,
        Limits.BATCH_BYTES,
        entries -> {
          reading = false;
          if (closed || entries.isEmpty()) {
            return;
          }
          if (!probing && nextIndex == fromIndex && fromIndex > log.getBaseIndex()) {
            sendAppend(entries);
          }
          sendEntries();
        });
  }

  private void sendAppend(List<LogEntry> entries) {
    sentRound = leader.getRound();
    replica.host.sendMessage(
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
    attempt = leader.createAttempt();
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
    attempt = leader.createAttempt();
    nextIndex = replica.applier.getAppliedIndex() + 1;
    retentionStartBytes = log.getAppendedBytes();
    snapshotSender = new SnapshotSender(replica, id, attempt);
    snapshotSender.start();
  }

  private void stopSnapshot() {
    if (snapshotSender != null) {
      snapshotSender.close();
      snapshotSender = null;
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
    } else if (message.hasSnapshotAck() && snapshotSender != null) {
      snapshotSender.onAck(message.getSnapshotAck());
    }
  }

  private void onIncarnationChanged(long newIncarnation) {
    incarnation = newIncarnation;
    incarnationConfirmed = false;
    admitted = false;
    verifiedIndex = 0;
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
    if (snapshotSender != null) {
      if (snapshotSender.isCoveredBy(verifiedIndex)) {
        startProbing(verifiedIndex);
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
      nextIndex = verifiedIndex + 1;
    }
    sendEntries();
  }

  private void recordProgress(FollowerStatus status) {
    if (status.getVerifiedIndex() > log.getLastIndex()) {
      throw new IllegalStateException(
          "%s: node %d verified index %d, but lastIndex is %d"
              .formatted(replica, id.getNodeId(), status.getVerifiedIndex(), log.getLastIndex()));
    }
    if (status.getVerifiedIndex() > verifiedIndex) {
      verifiedIndex = status.getVerifiedIndex();
      ticksWithoutProgress = 0;
    }
    admitted |= status.getAdmitted();
    durableIndex = Math.max(durableIndex, status.getDurableIndex());
    acknowledgedRound = Math.max(acknowledgedRound, status.getRound());
    while (!window.isEmpty() && window.getFirst().lastIndex() <= durableIndex) {
      windowBytes -= window.removeFirst().sizeBytes();
    }
  }
}
