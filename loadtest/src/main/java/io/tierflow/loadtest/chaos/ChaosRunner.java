package io.tierflow.loadtest.chaos;

import io.tierflow.loadtest.history.Verdict;
import io.tierflow.loadtest.load.LoadRun;
import io.tierflow.loadtest.load.LoadSettings;
import io.tierflow.loadtest.metrics.Timeline;
import io.tierflow.loadtest.report.OpenWindow;
import io.tierflow.loadtest.report.RunSummary;
import io.tierflow.loadtest.report.StepReport.Measurement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Injects a scenario's faults into a cluster under load, and checks the history. */
public record ChaosRunner(ClusterUnderTest cluster, LoadSettings load, ChaosSettings settings) {

  /** {@code progress} receives lines for the user. */
  public ChaosReport runScenario(Consumer<String> progress)
      throws IOException, InterruptedException {
    Scenario scenario = new Scenarios().getScenario(settings.scenario());
    StatusPoller poller = new StatusPoller(cluster, settings.recoveryTimeout(), progress);
    ClusterStatus status = poller.awaitStatus("full health", ClusterStatus::isHealthy);
    int faultCount =
        settings.faultCount() == 0 ? scenario.getDefaultFaultCount(status) : settings.faultCount();
    FailureRehearsal.loseGateway(load);
    try (LoadRun run = new LoadRun(load, progress)) {
      run.prepareCluster();
      run.warmUp(load.scale(), settings.warmUp());
      poller.awaitStatus("the end of the warm-up", ClusterStatus::isHealthyAndWarm);
      // A restarted node takes its CPU time with it.
      OpenWindow window =
          new OpenWindow(
              run,
              load.scale(),
              () ->
                  scenario instanceof Soak ? Optional.of(cluster.getCpuTime()) : Optional.empty());
      List<Fault> faults = new ArrayList<>();
      String failure = null;
      try {
        while (faults.size() < faultCount && !run.hasViolations()) {
          status = poller.awaitStatus("full health", ClusterStatus::isHealthy);
          faults.add(new Fault(faults.size(), settings, poller, run, status));
          faults.getLast().runScenario(scenario);
        }
      } catch (IOException e) {
        failure = e.getMessage();
        progress.accept("the scenario failed: " + failure);
      }
      Measurement measurement = window.closeWindow().readMeasurement(run.pauseAndSettle());
      Verdict verdict = run.drainAndVerify();
      Timeline timeline = run.getTimeline();
      boolean passed = failure == null && verdict.getViolationCount() == 0;
      List<FaultReport> reports = faults.stream().map(each -> each.createReport(timeline)).toList();
      return new ChaosReport(
          passed,
          settings.scenario(),
          failure,
          RunSummary.summarizeSettings(run.getRunId(), load),
          reports,
          ChaosReport.summarizeFaults(reports),
          measurement.createReport(
              timeline,
              settings.listsSeconds()
                  ? measurement.listSeconds(timeline, measurement.startNanos(), 0)
                  : List.of(),
              passed),
          verdict);
    }
  }
}
