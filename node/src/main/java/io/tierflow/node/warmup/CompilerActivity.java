package io.tierflow.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/** Detects that the JIT compilers have emptied their queues. */
final class CompilerActivity {
  /** A compilation counts when it ends, so a window must be longer than most compilations. */
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(1_000);

  /** In threads. Compilers with a backlog report 1 to 3. */
  private static final double MAX_IDLE_UTILIZATION = 0.5;

  private final LongSupplier totalCompilationMillis;
  private long windowStartNanos;
  private long windowStartCompilationMillis;
  private boolean isIdle;

  CompilerActivity(LongSupplier totalCompilationMillis, long nowNanos) {
    this.totalCompilationMillis = totalCompilationMillis;
    startWindow(nowNanos);
  }

  /** Returns whether the compilers were idle during the last complete window. */
  boolean isIdle(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long compilationNanos =
          MILLISECONDS.toNanos(totalCompilationMillis.getAsLong() - windowStartCompilationMillis);
      isIdle = (double) compilationNanos < MAX_IDLE_UTILIZATION * (double) elapsedNanos;
      startWindow(nowNanos);
    }
    return isIdle;
  }

  private void startWindow(long nowNanos) {
    windowStartNanos = nowNanos;
    windowStartCompilationMillis = totalCompilationMillis.getAsLong();
  }
}
