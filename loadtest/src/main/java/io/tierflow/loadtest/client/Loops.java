package io.tierflow.loadtest.client;

import io.netty.channel.EventLoop;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Hands tasks to event loops. A loop that is shutting down drops them. */
public final class Loops {
  private static final long MAX_BACKOFF_MS = 200;

  private Loops() {}

  /** Runs the task at once if the caller is on {@code loop}. */
  public static void runOn(EventLoop loop, Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else if (!loop.isShuttingDown()) {
      loop.execute(task);
    }
  }

  /** Runs the task after {@code delayMs}, and never inside the caller. */
  public static void runLater(EventLoop loop, double delayMs, Runnable task) {
    if (!loop.isShuttingDown()) {
      var _ = loop.schedule(task, (long) (delayMs * 1e6), TimeUnit.NANOSECONDS);
    }
  }

  /** Returns no delay before the first retry, and then an exponential one with jitter. */
  static double drawBackoffMs(int retryIndex) {
    long limitMs = Math.min(MAX_BACKOFF_MS, 5L << Math.min(retryIndex, 8));
    return retryIndex == 0 ? 0 : limitMs * ThreadLocalRandom.current().nextDouble(0.5, 1);
  }
}
