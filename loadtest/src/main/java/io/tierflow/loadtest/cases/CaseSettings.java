package io.tierflow.loadtest.cases;

import io.tierflow.loadtest.load.LoadSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which cases to run, and how.
 *
 * @param names cases, or the groups {@code bursts} and {@code paths}
 * @param sizes each case runs once per size; 0 selects its default
 * @param concurrency calls in flight, or 0 for the case's default
 * @param timerDelay from the first creation until the timers are due, or null for a default that
 *     grows with the size
 */
public record CaseSettings(
    List<String> names, List<Integer> sizes, int concurrency, @Nullable Duration timerDelay) {
  public CaseSettings {
    sizes.forEach(size -> LoadSettings.requireRange("size", size, 0, 20_000_000));
    LoadSettings.requireRange("concurrency", concurrency, 0, 16_384);
  }
}
