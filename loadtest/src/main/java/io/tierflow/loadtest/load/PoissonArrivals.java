package io.tierflow.loadtest.load;

import io.tierflow.loadtest.metrics.Timing;
import io.tierflow.loadtest.metrics.WindowStats.Measure;
import java.util.function.Consumer;

/** Scheduled send times that do not depend on any response. */
final class PoissonArrivals {
  /** Lets the event loop read responses while it catches up. */
  private static final int MAX_ARRIVALS_PER_TICK = 500;

  private final LaneContext lane;
  private double ratePerSecond;
  private long nextNanos;

  PoissonArrivals(LaneContext lane) {
    this.lane = lane;
  }

  boolean isRunning() {
    return ratePerSecond > 0;
  }

  void setRate(double ratePerSecond) {
    this.ratePerSecond = ratePerSecond;
    if (isRunning()) {
      nextNanos = System.nanoTime() + drawGapNanos();
    }
  }

  void emitDueArrivals(Consumer<Timing> consumer) {
    long nowNanos = System.nanoTime();
    for (int i = 0; i < MAX_ARRIVALS_PER_TICK && isRunning() && nextNanos - nowNanos <= 0; i++) {
      Timing timing = lane.recorder().createTiming(nextNanos);
      timing.recordLatency(Measure.SCHEDULING_LAG);
      nextNanos += drawGapNanos();
      consumer.accept(timing);
    }
  }

  private long drawGapNanos() {
    return (long) (lane.random().nextExponential() * 1e9 / ratePerSecond);
  }
}
