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
  private final Deque<Long> pendingSyncStartTicks = new ArrayDeque<>();
  private List<Participant> replicas = new ArrayList<>();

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
    return pendingSyncStartTicks.isEmpty()
        ? 0
        : ticker.getTickCount() - pendingSyncStartTicks.getFirst();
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
    pendingSyncStartTicks.addLast(ticker.getTickCount());
    session.syncLogs(() -> {
      pendingSyncStartTicks.removeFirst();
      continuations.forEach(Runnable::run);
    });
  }
}
