package io.tierflow.runtime.testing;

import java.util.random.RandomGenerator;

/** A uniform distribution of delays, both bounds inclusive. */
public record Latency(long minNanos, long maxNanos) {
  public static Latency ofMicros(long minMicros, long maxMicros) {
    return new Latency(minMicros * 1_000, maxMicros * 1_000);
  }

  public static Latency ofMillis(long minMillis, long maxMillis) {
    return ofMicros(minMillis * 1_000, maxMillis * 1_000);
  }

  public long sampleNanos(RandomGenerator random) {
    return random.nextLong(minNanos, maxNanos + 1);
  }
}
