package io.tierflow.node.health;

/** An exponential average of a delay over time, so a delay counts for as long as it lasts. */
final class DelayAverage {
  private final HealthSettings settings;
  private long averageNanos;

  DelayAverage(HealthSettings settings) {
    this.settings = settings;
  }

  long getNanos() {
    return averageNanos;
  }

  /** {@code delayNanos} stands for the last {@code elapsedNanos}. */
  void addSample(long delayNanos, long elapsedNanos) {
    double weight = Math.min(1, (double) elapsedNanos / (double) settings.averagingNanos());
    long sampleNanos = Math.clamp(delayNanos, 0, settings.maxSampleNanos());
    averageNanos += (long) (weight * (double) (sampleNanos - averageNanos));
  }
}
