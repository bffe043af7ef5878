package io.tierflow.gateway.routing;

import io.tierflow.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** A timer that keeps the earliest of the requested times. Confined to its loop. */
public final class DeadlineTimer {
  private final CoreContext context;
  private final Runnable action;
  private EventLoop.@Nullable Timer timer;
  private long dueNanos;

  public DeadlineTimer(CoreContext context, Runnable action) {
    this.context = context;
    this.action = action;
  }

  /** Ensures that the action runs within {@code delayNanos}. It may run earlier. */
  public void runWithin(long delayNanos) {
    long requestedNanos = context.getNanos() + delayNanos;
    if (timer != null) {
      if (dueNanos <= requestedNanos) {
        return;
      }
      timer.cancel();
    }
    dueNanos = requestedNanos;
    timer =
        context.scheduleTask(
            Math.max(0, delayNanos),
            () -> {
              timer = null;
              action.run();
            });
  }
}
