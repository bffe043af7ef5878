package io.tierflow.partition.compression;

import io.tierflow.runtime.EventLoop;

/**
 * Limits the dictionary training of one loop's partitions to a few percent of a core. After a
 * resize, hundreds of new partitions complete their first rounds together.
 */
public final class TrainingPacer {
  private static final long INTERVAL_NANOS = 500_000_000;

  private final EventLoop loop;
  private long nextStartNanos;

  public TrainingPacer(EventLoop loop) {
    this.loop = loop;
  }

  boolean tryStartTraining() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos < nextStartNanos) {
      return false;
    }
    nextStartNanos = nowNanos + INTERVAL_NANOS;
    return true;
  }
}
