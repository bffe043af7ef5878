package io.tierflow.audit.checker;

import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Manifest;
import io.tierflow.audit.history.StatusSample;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks a history from its files alone. */
public final class HistoryChecker {
  private HistoryChecker() {}

  public static Report checkHistory(HistoryFiles files, Duration clockTolerance)
      throws IOException {
    Manifest manifest = files.readManifest();
    Report total = Report.createEmpty();
    total.addCheck(
        Promise.VALID_RESPONSES,
        manifest.clientFailure() == null,
        () -> String.valueOf(manifest.clientFailure()));
    List<StatusSample> samples = files.readStatusSamples();
    new StatusChecks(total).checkSamples(samples);
    HealthTimeline health = new HealthTimeline(samples);
    manifest.faultCounts().forEach((fault, count) -> total.addCount("fault " + fault, count));
    long faultCount = manifest.faultCounts().values().stream().mapToLong(Long::longValue).sum();
    manifest
        .recoveryFailures()
        .forEach(failure -> total.addCheck(Promise.RECOVERY, false, () -> failure));
    total.getTally(Promise.RECOVERY).checkCount = faultCount;

    RecordComparison comparison = new RecordComparison(files, total);

    // Each thread holds one shard in memory.
    int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());
    IntStream.range(0, threadCount)
        .parallel()
        .forEach(firstShard -> {
          Report report = Report.createEmpty();
          for (int shard = firstShard; shard < HistoryFiles.SHARD_COUNT; shard += threadCount) {
            Map<Integer, List<Event>> cases = files.readShard(shard);
            cases
                .values()
                .forEach(events ->
                    checkCase(
                        events,
                        health,
                        report,
                        manifest.jobTimeoutMillis(),
                        clockTolerance.toMillis()));
            comparison.compareShard(shard, cases, report);
          }
          total.addReport(report);
        });
    comparison.compareTotals(total);
    return total;
  }

  /** Checks a case without status samples. */
  static void checkCase(
      List<Event> events, Report report, long jobTimeoutMillis, long clockToleranceMillis) {
    checkCase(
        events, new HealthTimeline(List.of()), report, jobTimeoutMillis, clockToleranceMillis);
  }

  static void checkCase(
      List<Event> events,
      HealthTimeline health,
      Report report,
      long jobTimeoutMillis,
      long clockToleranceMillis) {
    CaseHistory history = new CaseHistory(events);
    events.forEach(event -> report.addCount(event.getKind() + " " + event.getOutcome(), 1));
    if (!history.getEvents(Kind.DEPLOY).isEmpty()) {
      new DeploymentChecks(history, report).checkDeployments();
      return;
    }
    if (!history.getEvents(Kind.CREATE_RECEIVER).isEmpty()) {
      new SignalChecks(history, report).checkSignals();
      return;
    }
    if (!history.getEvents(Kind.CREATE_RACE).isEmpty()) {
      new RaceChecks(history, report, clockToleranceMillis).checkRace();
      return;
    }
    if (!history.getEvents(Kind.CREATE_TASK).isEmpty()) {
      new TaskChecks(history, report).checkTask();
      return;
    }
    if (!history.getEvents(Kind.CREATE_LISTENED_TASK).isEmpty()) {
      checkRepeatedKeys(history, report);
      new ListenerChecks(history, report).checkListeners();
      new JobChecks(history, report, jobTimeoutMillis, clockToleranceMillis).checkLeases();
      return;
    }
    if (!history.getEvents(Kind.CREATE_BATCH_ITEM).isEmpty()) {
      checkRepeatedKeys(history, report);
      new BatchChecks(history, report).checkBatches();
      return;
    }
    if (!history.getEvents(Kind.CREATE_STOCK).isEmpty()) {
      new StockWorkerChecks(history, health, report).checkJob();
      return;
    }
    if (!history.getEvents(Kind.PROBE).isEmpty()) {
      new ProgressChecks(history, health, report).checkProbes();
      return;
    }
    new EffectChecks(history, report).checkEffects();
    new EffectChecks(history, report).checkExpiry(clockToleranceMillis);
    new RejectionChecks(history, report).checkRejections();
    new JobChecks(history, report, jobTimeoutMillis, clockToleranceMillis).checkJobs();
    new StateChecks(history, report).checkStates();
  }

  /** Checks that all acknowledged attempts with one idempotency key have returned the same keys. */
  private static void checkRepeatedKeys(CaseHistory history, Report report) {
    List<Event> acknowledgements =
        CaseHistory.filterEvents(
            history.getEvents(),
            event ->
                CaseHistory.isAcknowledged(event)
                    && event.getDeduplication() == Deduplication.IDEMPOTENCY_KEY);
    for (List<Event> attempts :
        CaseHistory.groupEvents(acknowledgements, Event::getOperationId).values()) {
      Event first = attempts.getFirst();
      for (Event repeat : attempts.subList(1, attempts.size())) {
        report.addCheck(
            Promise.IDEMPOTENCY,
            repeat.getKey() == first.getKey() && repeat.getInstanceKey() == first.getInstanceKey(),
            "another result than the first",
            repeat);
      }
    }
  }
}
