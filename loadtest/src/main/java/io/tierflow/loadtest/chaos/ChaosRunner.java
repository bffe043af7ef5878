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

/** Injects the scenarios' faults into a cluster under load, and checks the history. */
public record ChaosRunner(ClusterUnderTest cluster, LoadSettings load, ChaosSettings settings) {

  /** {@code progress} receives lines for the user. */
  public ChaosReport runScenario(Consumer<String> progress)
      throws IOException, InterruptedException {
    List<Scenario> scenarios =
        settings.scenarios().stream().map(new Scenarios()::getScenario).toList();
    StatusPoller poller = new StatusPoller(cluster, settings.recoveryTimeout(), progress);
    ClusterStatus status = poller.awaitStatus("full health", ClusterStatus::isHealthy);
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
                  scenarios.stream().allMatch(Soak.class::isInstance)
                      ? Optional.of(cluster.getCpuTime())
                      : Optional.empty());
      List<Fault> faults = new ArrayList<>();
      String failure = null;
      try {
        for (Scenario scenario : scenarios) {
          int faultCount =
              settings.faultCount() == 0
                  ? scenario.getDefaultFaultCount(status)
                  : settings.faultCount();
          for (int index = 0; index < faultCount && !run.hasViolations(); index++) {
            status = poller.awaitStatus("full health", ClusterStatus::isHealthy);
            faults.add(new Fault(scenario, index, settings, poller, run, status));
            faults.getLast().runScenario();
          }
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
          String.join(",", settings.scenarios()),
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
