package io.tierflow.loadtest.load;

import io.tierflow.loadtest.metrics.Timing;
import io.tierflow.loadtest.metrics.WindowStats.Measure;
import java.util.function.Consumer;

/** Scheduled send times that do not depend on any response. */
final class PoissonArrivals {
  /** Lets the event loop read responses while it catches up. */
  private static final int MAX_ARRIVALS_PER_TICK = 500;

  private static final long BURST_PERIOD_NANOS = 1_000_000_000;

  private final LaneContext lane;
  private final int burstFactor;
  private double ratePerSecond;

  /** The time of the next arrival without bursts. */
  private long nextNanos;

  PoissonArrivals(LaneContext lane) {
    this.lane = lane;
    burstFactor = lane.publishing().burstFactor();
  }

  boolean isRunning() {
    return ratePerSecond > 0;
  }

  void setRate(double ratePerSecond) {
    this.ratePerSecond = ratePerSecond;
    if (isRunning()) {
      long nowNanos = System.nanoTime();
      long phaseNanos = Math.floorMod(nowNanos, BURST_PERIOD_NANOS);
      long stretchedNanos = Math.min(BURST_PERIOD_NANOS, phaseNanos * burstFactor);
      nextNanos = nowNanos - phaseNanos + stretchedNanos + drawGapNanos();
    }
  }

  void emitDueArrivals(Consumer<Timing> consumer) {
    long nowNanos = System.nanoTime();
    for (int i = 0;
        i < MAX_ARRIVALS_PER_TICK && isRunning() && getScheduledNanos() - nowNanos <= 0;
        i++) {
      Timing timing = lane.recorder().createTiming(getScheduledNanos());
      timing.recordLatency(Measure.SCHEDULING_LAG);
      nextNanos += drawGapNanos();
      consumer.accept(timing);
    }
  }

  /** Compresses each period into its start. All lanes share the periods. */
  private long getScheduledNanos() {
    long phaseNanos = Math.floorMod(nextNanos, BURST_PERIOD_NANOS);
    return nextNanos - phaseNanos + phaseNanos / burstFactor;
  }

  private long drawGapNanos() {
    return (long) (lane.random().nextExponential() * 1e9 / ratePerSecond);
  }
}
