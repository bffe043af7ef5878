package io.tierflow.loadtest;

import io.tierflow.loadtest.history.Verdict;
import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.loadtest.load.LoadSettings;
import io.tierflow.loadtest.metrics.Timeline;
import io.tierflow.loadtest.report.BenchReport;
import io.tierflow.loadtest.report.OpenWindow;
import io.tierflow.loadtest.report.OpenWindow.ClosedWindow;
import io.tierflow.loadtest.report.RunSummary;
import io.tierflow.loadtest.report.StepReport;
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
 * @param reconnectInterval the time between resets of all workers' connections, or zero
 * @param serverCpuClock returns the total CPU time of all nodes, if it is known
 * @param stepListener receives each step as it ends, without the results that are still outstanding
 */
public record Bench(
    LoadSettings settings,
    List<Double> scales,
    Duration warmUp,
    Duration duration,
    boolean findsMax,
    boolean listsSeconds,
    Duration reconnectInterval,
    Supplier<Optional<Duration>> serverCpuClock,
    Consumer<StepReport> stepListener) {
  /** How long a step's last requests get before the listener is called. */
  private static final Duration LISTENER_DELAY = Duration.ofMillis(500);

  public Bench {
    scales.forEach(scale -> LoadSettings.requireRange("scale", scale, 0.0001, 1_000));
    LoadSettings.requireRange("duration in ms", (double) duration.toMillis(), 1, Long.MAX_VALUE);
  }

  /** {@code progress} receives lines for the user. */
  public BenchReport runBenchmark(Consumer<String> progress)
      throws IOException, InterruptedException {
    try (LoadRun run = new LoadRun(settings, progress)) {
      run.prepareCluster();
      List<ClosedWindow> windows = new ArrayList<>();
      List<Measurement> measurements = new ArrayList<>();
      Queue<Double> pendingScales = new ArrayDeque<>(scales);
      ScaleSearch search = new ScaleSearch();
      while (!pendingScales.isEmpty() && !run.hasViolations()) {
        double scale = pendingScales.remove();
        windows.add(measureStep(run, scale, progress));
        measurements.add(windows.getLast().readMeasurement(true));
        StepReport step =
            createReports(measurements, run.getTimeline(), !run.hasViolations()).getLast();
        stepListener.accept(step);
        var nextScale = search.chooseNextScale(scale, step.sustained());
        if (findsMax && pendingScales.isEmpty()) {
          nextScale.ifPresent(pendingScales::add);
        }
        // The queue of an overloaded step must not count against a lower one.
        if (!step.sustained() && !pendingScales.isEmpty() && pendingScales.element() < scale) {
          run.pauseAndSettle();
        }
      }
      boolean isSettled = run.pauseAndSettle();
      Verdict verdict = run.drainAndVerify();
      return BenchReport.createReport(
          RunSummary.summarizeSettings(run.getRunId(), settings),
          createReports(
              windows.stream()
                  .map(each -> each.readMeasurement(isSettled || !each.equals(windows.getLast())))
                  .toList(),
              run.getTimeline(),
              verdict.getViolationCount() == 0),
          verdict);
    }
  }

  private ClosedWindow measureStep(LoadRun run, double scale, Consumer<String> progress)
      throws InterruptedException {
    run.warmUp(scale, warmUp);
    OpenWindow openWindow = new OpenWindow(run, scale, serverCpuClock);
    try (var _ = new PeriodicReconnects(run, reconnectInterval, progress)) {
      run.holdLoad("measuring", duration);
    }
    ClosedWindow window = openWindow.closeWindow();
    Thread.sleep(LISTENER_DELAY);
    return window;
  }

  /** Each step's timeline begins where the previous one ends. */
  private List<StepReport> createReports(
      List<Measurement> measurements, Timeline timeline, boolean isCorrect) {
    List<StepReport> reports = new ArrayList<>();
    int firstSecond = 0;
    for (Measurement measurement : measurements) {
      List<StepReport.Second> seconds =
          listsSeconds
              ? measurement.listSeconds(timeline, measurements.getFirst().startNanos(), firstSecond)
              : List.of();
      firstSecond += seconds.size();
      reports.add(measurement.createReport(timeline, seconds, isCorrect));
    }
    return reports;
  }
}
