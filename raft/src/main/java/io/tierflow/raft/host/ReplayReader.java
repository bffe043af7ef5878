package io.tierflow.raft.host;

import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.ReplicaId;
import io.tierflow.raft.core.Effect;
import io.tierflow.raft.core.ReplicaLog;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries that a leader's peers have missed, at the pace of its snapshots. The pace
 * limits how fast a peer's lag shrinks. New entries are free, so a replay ends under any load, and
 * nothing waits while commits are stalled, since they may need that peer.
 */
final class ReplayReader {
  /**
   * A peer has one paced read in flight. All groups share its connection with clients' requests,
   * which would otherwise wait behind their full windows whenever the peer is the bottleneck.
   */
  private static final int PACED_READ_BYTES = 256 << 10;

  private final HostServices host;
  private final EventLoop loop;
  private final GroupLog groupLog;
  private final ReplicaLog log;
  private final BiConsumer<Effect.ReadEntries, List<LogEntry>> onRead;
  private final Map<ReplicaId, Replay> replaysByPeer = new LinkedHashMap<>();

  /** An entry that has been uncommitted for {@link #uncommittedTicks}. */
  private long observedIndex;

  private long uncommittedTicks;

  private static final class Replay {
    /** In entries. Each paced read lowers it, and a greater lag is read without a delay. */
    long expectedLag;

    long matchIndex;
    long waitingTicks;
    long earliestReadNanos;
    long idleTicks;
    Effect.@Nullable ReadEntries waitingRequest;
  }

  ReplayReader(
      HostServices host,
      GroupLog groupLog,
      ReplicaLog log,
      BiConsumer<Effect.ReadEntries, List<LogEntry>> onRead) {
    this.host = host;
    this.groupLog = groupLog;
    this.log = log;
    this.onRead = onRead;
    loop = host.context.loop();
  }

  /** A peer has one request at a time. */
  void readEntries(Effect.ReadEntries request) {
    Replay replay = replaysByPeer.computeIfAbsent(request.peer(), _ -> createReplay(request));
    replay.waitingRequest = request;
    replay.idleTicks = 0;
    replay.waitingTicks = 0;
    if (!tryRead(replay)) {
      loop.schedule(
          Math.max(0, replay.earliestReadNanos - loop.getMonotonicNanos()), () -> tryRead(replay));
    }
  }

  private Replay createReplay(Effect.ReadEntries request) {
    Replay replay = new Replay();
    replay.expectedLag = log.getLastIndex() - request.fromIndex();
    replay.matchIndex = request.fromIndex() - 1;
    replay.earliestReadNanos = loop.getMonotonicNanos();
    return replay;
  }

  void onPeerMatched(ReplicaId peer, long matchIndex) {
    Replay replay = replaysByPeer.isEmpty() ? null : replaysByPeer.get(peer);
    if (replay != null) {
      replay.matchIndex = matchIndex;
      tryRead(replay);
    }
  }

  void onTick() {
    if (log.getCommitIndex() >= observedIndex || replaysByPeer.isEmpty()) {
      observedIndex = log.getLastIndex();
      uncommittedTicks = 0;
    } else {
      uncommittedTicks++;
    }
    if (!replaysByPeer.isEmpty()) {
      for (Replay replay : replaysByPeer.values()) {
        replay.waitingTicks++;
        tryRead(replay);
      }
      replaysByPeer.values().removeIf(this::hasEnded);
    }
  }

  private boolean hasEnded(Replay replay) {
    return replay.waitingRequest == null && ++replay.idleTicks > host.settings.getElectionTicks();
  }

  /** Call when the leadership ends. */
  void cancelRequests() {
    replaysByPeer.values().forEach(replay -> replay.waitingRequest = null);
    replaysByPeer.clear();
  }

  private boolean tryRead(Replay replay) {
    Effect.ReadEntries request = replay.waitingRequest;
    if (request == null) {
      return false;
    }
    boolean isUrgent =
        request.fromIndex() > log.getCommitIndex()
            || uncommittedTicks >= host.settings.getElectionTicks();
    boolean isPaced = !isUrgent && log.getLastIndex() - request.fromIndex() <= replay.expectedLag;
    // After a loss no acknowledgement follows, and the core needs its request answered to go on.
    boolean awaitsPeer =
        replay.matchIndex < request.fromIndex() - 1
            && replay.waitingTicks < host.settings.getElectionTicks();
    if (isPaced && (awaitsPeer || replay.earliestReadNanos - loop.getMonotonicNanos() > 0)) {
      return false;
    }
    replay.waitingRequest = null;
    groupLog.readEntries(
        request.fromIndex(),
        isUrgent ? Limits.BATCH_BYTES : PACED_READ_BYTES,
        entries -> {
          if (isPaced) {
            chargeEntries(replay, entries);
          }
          onRead.accept(request, entries);
        });
    return true;
  }

  private void chargeEntries(Replay replay, List<LogEntry> entries) {
    int byteCount = entries.stream().mapToInt(entry -> entry.getMutations().size()).sum();
    long nowNanos = loop.getMonotonicNanos();
    replay.expectedLag -= entries.size();
    replay.earliestReadNanos =
        nowNanos + host.snapshotServices.pacer().reserveBytes(byteCount, nowNanos);
  }
}
