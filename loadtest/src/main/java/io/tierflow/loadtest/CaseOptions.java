package io.tierflow.loadtest;

import io.tierflow.loadtest.cases.CaseSettings;
import io.tierflow.loadtest.cases.Cases;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench --case}: a picocli mixin. */
final class CaseOptions {
  @Option(
      names = "--case",
      paramLabel = "NAME",
      split = ",",
      completionCandidates = Cases.class,
      description = "Measure these beside the load, instead of steps: ${COMPLETION-CANDIDATES}.")
  List<String> names = List.of();

  @Option(
      names = "--size",
      paramLabel = "N",
      split = ",",
      description = "Run each case at these sizes. Default and 0: the case's own.")
  List<Integer> sizes = List.of(0);

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "A case's calls in flight. Default: 256 for bursts, 8 for paths.")
  int concurrency;

  @Option(
      names = "--timer-delay",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "When the timers case's timers are due. Default: 5s plus 1s per 8,000.")
  @Nullable Duration timerDelay;

  CaseSettings createSettings() {
    return new CaseSettings(names, sizes, concurrency, timerDelay);
  }
}
