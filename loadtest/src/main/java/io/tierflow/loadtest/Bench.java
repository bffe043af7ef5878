package io.tierflow.loadtest;

import io.tierflow.loadtest.history.Verdict;
import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.loadtest.load.LoadSettings;
import io.tierflow.loadtest.metrics.Timeline;
import io.tierflow.loadtest.report.BenchReport;
import io.tierflow.loadtest.report.OpenWindow;
import io.tierflow.loadtest.report.RunSummary;
import io.tierflow.loadtest.report.StepReport.Measurement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Measures a cluster at one or more loads on one population, and checks the history.
 *
 * @param scales the steps, each with its own warm-up and measured window
 * @param findsMax whether to add steps until the highest sustained scale is known within 5%
 * @param listsSeconds whether the report has a timeline
 * @param serverCpuClock returns the total CPU time of all nodes, if it is known
 */
public record Bench(
    LoadSettings settings,
    List<Double> scales,
    Duration warmUp,
    Duration duration,
    boolean findsMax,
    boolean listsSeconds,
    Supplier<Optional<Duration>> serverCpuClock) {

  public Bench {
    scales.forEach(scale -> LoadSettings.requireRange("scale", scale, 0.0001, 1_000));
    LoadSettings.requireRange("duration in ms", (double) duration.toMillis(), 1, Long.MAX_VALUE);
  }

  /** {@code progress} receives lines for the user. */
  public BenchReport runBenchmark(Consumer<String> progress)
      throws IOException, InterruptedException {
    try (LoadRun run = new LoadRun(settings, progress)) {
      run.prepareCluster();
      List<Measurement> measurements = new ArrayList<>();
      Queue<Double> pendingScales = new ArrayDeque<>(scales);
      ScaleSearch search = new ScaleSearch();
      while (!pendingScales.isEmpty() && !run.hasViolations()) {
        Measurement measurement = measureStep(run, pendingScales.remove());
        measurements.add(measurement);
        var nextScale = search.chooseNextScale(measurement.scale(), measurement.isSustained());
        if (findsMax && pendingScales.isEmpty()) {
          nextScale.ifPresent(pendingScales::add);
        }
        if (!pendingScales.isEmpty()) {
          progress.accept(
              measurement.createReport(run.getTimeline(), false, true).formatText().strip());
        }
      }
      Verdict verdict = run.drainAndVerify();
      Timeline timeline = run.getTimeline();
      boolean isCorrect = verdict.getViolationCount() == 0;
      return BenchReport.createReport(
          RunSummary.summarizeSettings(run.getRunId(), settings),
          measurements.stream()
              .map(each -> each.createReport(timeline, listsSeconds, isCorrect))
              .toList(),
          verdict);
    }
  }

  private Measurement measureStep(LoadRun run, double scale) throws InterruptedException {
    run.warmUp(scale, warmUp);
    OpenWindow window = new OpenWindow(run, scale, serverCpuClock);
    run.holdLoad("measuring", duration);
    return window.closeWindow();
  }
}
