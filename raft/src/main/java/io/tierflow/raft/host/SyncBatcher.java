package io.tierflow.raft.host;

import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Ends a loop iteration: the replicas send their new entries, and one sync covers all their logs.
 */
final class SyncBatcher {
  private final EventLoop loop;
  private final LogStorage.Session session;
  private final Ticker ticker;
  private final Deque<SyncStart> pendingSyncs = new ArrayDeque<>();
  private List<Participant> replicas = new ArrayList<>();

  private record SyncStart(long tick, long nanos) {}

  /** A replica with output to send or to sync. */
  interface Participant {
    /**
     * Sends new entries. If the log needs a sync, adds its continuation to {@code continuations}.
     */
    void flushOutput(List<Runnable> continuations);
  }

  SyncBatcher(EventLoop loop, LogStorage.Session session, Ticker ticker) {
    this.loop = loop;
    this.session = session;
    this.ticker = ticker;
  }

  /** Calls {@link Participant#flushOutput} after the tasks that are queued now. */
  void addReplica(Participant replica) {
    if (replicas.isEmpty()) {
      loop.execute(this::flushReplicas);
    }
    replicas.add(replica);
  }

  /** Returns the age of the oldest incomplete sync. */
  long getPendingTicks() {
    return pendingSyncs.isEmpty() ? 0 : ticker.getTickCount() - pendingSyncs.getFirst().tick();
  }

  long getPendingNanos() {
    return pendingSyncs.isEmpty() ? 0 : loop.getMonotonicNanos() - pendingSyncs.getFirst().nanos();
  }

  private void flushReplicas() {
    List<Participant> batch = replicas;
    replicas = new ArrayList<>();
    List<Runnable> continuations = new ArrayList<>();
    for (Participant replica : batch) {
      replica.flushOutput(continuations);
    }
    if (continuations.isEmpty()) {
      return;
    }
    pendingSyncs.addLast(new SyncStart(ticker.getTickCount(), loop.getMonotonicNanos()));
    session.syncLogs(() -> {
      pendingSyncs.removeFirst();
      continuations.forEach(Runnable::run);
    });
  }
}
