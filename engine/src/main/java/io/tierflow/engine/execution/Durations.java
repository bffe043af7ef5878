package io.tierflow.engine.execution;

/** Keeps the durations that clients supply from overflowing a timestamp. */
public final class Durations {
  /** About 35,000 years. */
  private static final long MAX_MILLIS = 1L << 50;

  private Durations() {}

  public static long clampMillis(long durationMillis) {
    return Math.clamp(durationMillis, 0, MAX_MILLIS);
  }
}
