package io.tierflow.loadtest.metrics;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;

/** The measurements of all work that was scheduled in one window of time. Not thread-safe. */
public final class WindowStats {
  /** The durations that a window measures. */
  public enum Measure {
    PUBLISH,
    MESSAGE_TO_JOB,
    CREATION,
    COMPLETION,
    /** How late the generator noticed a scheduled arrival. Part of every other measure. */
    SCHEDULING_LAG
  }

  private final Map<Measure, Histogram> histogramsMicros = new EnumMap<>(Measure.class);
  private final Counters counters = new Counters();

  public WindowStats() {
    for (Measure measure : Measure.values()) {
      histogramsMicros.put(measure, new Histogram(3));
    }
  }

  public Histogram getHistogramMicros(Measure measure) {
    return Objects.requireNonNull(histogramsMicros.get(measure));
  }

  public Counters getCounters() {
    return counters;
  }

  public void addWindow(WindowStats other) {
    histogramsMicros.forEach((measure, sum) -> sum.add(other.getHistogramMicros(measure)));
    counters.addCounters(other.counters);
  }
}
