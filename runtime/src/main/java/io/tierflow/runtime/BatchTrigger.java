package io.tierflow.runtime;

/**
 * Coalesces requests into runs of one action, at most one per interval. After an idle interval the
 * action runs without delay, so batching adds latency only under load. Confined to its loop.
 */
public final class BatchTrigger {
  private final EventLoop loop;
  private final long intervalNanos;
  private final Runnable action;
  private long earliestRunNanos;
  private boolean scheduled;

  public BatchTrigger(EventLoop loop, long intervalNanos, Runnable action) {
    this.loop = loop;
    this.intervalNanos = intervalNanos;
    this.action = action;
  }

  /** Ensures that the action starts after this call returns. */
  public void requestRun() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    long delayNanos = earliestRunNanos - loop.getMonotonicNanos();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::runAction);
    } else {
      loop.execute(this::runAction);
    }
  }

  private void runAction() {
    scheduled = false;
    earliestRunNanos = loop.getMonotonicNanos() + intervalNanos;
    action.run();
  }
}
