package io.tierflow.node.warmup;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.runtime.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reports for how long after its warm-up a node still compiles. On a busy machine the warm-up ends
 * at its time limit, and the node then has about half of its capacity. See
 * journal/bugs/goodput-after-a-return.md.
 */
final class LeadershipRamp {
  /** Includes the return of the first leaderships, and is longer than a compilation. */
  private static final long POLL_NANOS = SECONDS.toNanos(2);

  private final EventLoop loop;
  private final CompilerActivity compilers;
  private final long endNanos;
  private final Consumer<Boolean> compilingListener;

  LeadershipRamp(
      EventLoop loop,
      LongSupplier totalCompilationMillis,
      Duration maxDuration,
      Consumer<Boolean> compilingListener) {
    this.loop = loop;
    this.compilingListener = compilingListener;
    compilers = new CompilerActivity(totalCompilationMillis, loop.getMonotonicNanos());
    endNanos = loop.getMonotonicNanos() + maxDuration.toNanos();
  }

  void start() {
    compilingListener.accept(true);
    loop.schedule(POLL_NANOS, this::pollCompilers);
  }

  private void pollCompilers() {
    long nowNanos = loop.getMonotonicNanos();
    if (compilers.isIdle(nowNanos) || nowNanos - endNanos >= 0) {
      compilingListener.accept(false);
    } else {
      loop.schedule(POLL_NANOS, this::pollCompilers);
    }
  }
}
