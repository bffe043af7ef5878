package io.tierflow.transport;

import io.tierflow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Spaces the writes of requests, responses and slot commands while the loops are paced. In a large
 * cluster each of those goes to another peer, so the loops' period alone batches nothing. The delay
 * is 0 for an unpaced node, and for up to {@link #PEERS_PER_PERIOD} peers. Confined to the
 * network's loop. See journal/peer-writes.md.
 */
final class FlushPacer {
  static final int PEERS_PER_PERIOD = 16;

  private final EventLoop loop;
  private final Executor iterationEnd;
  private final LongSupplier periodNanos;
  private final List<Runnable> flushes = new ArrayList<>();
  private long earliestRunNanos;

  /** {@code iterationEnd} runs a task once the loop has queued all envelopes of its iteration. */
  FlushPacer(EventLoop loop, Executor iterationEnd, LongSupplier periodNanos) {
    this.loop = loop;
    this.iterationEnd = iterationEnd;
    this.periodNanos = periodNanos;
  }

  /** Call at most once per peer until its {@code flush} has run. */
  void addFlush(Runnable flush) {
    if (flushes.isEmpty()) {
      long delayNanos = earliestRunNanos - loop.getMonotonicNanos();
      if (delayNanos > 0) {
        loop.schedule(delayNanos, () -> iterationEnd.execute(this::runFlushes));
      } else {
        iterationEnd.execute(this::runFlushes);
      }
    }
    flushes.add(flush);
  }

  /** Runs the pending flushes now. */
  void runFlushes() {
    List<Runnable> due = List.copyOf(flushes);
    flushes.clear();
    int periodCount = (due.size() - 1) / PEERS_PER_PERIOD;
    earliestRunNanos = loop.getMonotonicNanos() + periodCount * periodNanos.getAsLong();
    due.forEach(Runnable::run);
  }
}
