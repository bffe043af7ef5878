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
    if (!tryRead(replay)) {
      loop.schedule(replay.earliestReadNanos - loop.getMonotonicNanos(), () -> tryRead(replay));
    }
  }

  private Replay createReplay(Effect.ReadEntries request) {
    Replay replay = new Replay();
    replay.expectedLag = log.getLastIndex() - request.fromIndex();
    replay.earliestReadNanos = loop.getMonotonicNanos();
    return replay;
  }

  void onTick() {
    if (log.getCommitIndex() >= observedIndex || replaysByPeer.isEmpty()) {
      observedIndex = log.getLastIndex();
      uncommittedTicks = 0;
    } else {
      uncommittedTicks++;
    }
    if (!replaysByPeer.isEmpty()) {
      replaysByPeer.values().forEach(this::tryRead);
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
    boolean isPaced =
        request.fromIndex() <= log.getCommitIndex()
            && log.getLastIndex() - request.fromIndex() <= replay.expectedLag
            && uncommittedTicks < host.settings.getElectionTicks();
    if (isPaced && replay.earliestReadNanos - loop.getMonotonicNanos() > 0) {
      return false;
    }
    replay.waitingRequest = null;
    groupLog.readEntries(
        request.fromIndex(),
        Limits.BATCH_BYTES,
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
