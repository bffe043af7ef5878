package io.tierflow.audit.recorder;

import io.tierflow.audit.history.BackupWindow;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.history.HistoryWriter;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Records a cluster that was restored from a backup of an earlier recording. It reads each instance
 * of that recording, and then drives those that exist to their end, which shows their buffered
 * messages.
 */
public final class RestoreRecorder {
  private static final int MAX_CONCURRENT_READS = 32;

  private final HistoryFiles original;
  private final BackupWindow backup;
  private final Session session;
  private final Gateways gateways;
  private final Caller caller;
  private final RestCalls restCalls;
  private final Queue<Runnable> continuations = new ConcurrentLinkedQueue<>();

  public RestoreRecorder(RecorderSettings settings, HistoryFiles original, BackupWindow backup)
      throws IOException {
    this.original = original;
    this.backup = backup;
    HistoryFiles files = original.getRestoreFiles(backup.id());
    session =
        new Session(
            settings,
            new HistoryWriter(files),
            original.readManifest().runId(),
            BackupWindow.FIRST_RESTORED_TOKEN);
    files.writeBackupWindow(backup);
    session.isDraining = true;
    gateways = new Gateways(settings.addresses());
    HttpQueries queries = new HttpQueries(settings.addresses());
    caller = new Caller(session, gateways, queries);
    restCalls = new RestCalls(session, queries);
  }

  public void recordRestoredCluster() throws IOException {
    long deadlineMicros = session.settings.drainTimeout().toNanos() / 1000;
    // No worker runs yet, so no instance ends before its read.
    Semaphore permits = new Semaphore(MAX_CONCURRENT_READS);
    for (int shard = 0; shard < HistoryFiles.SHARD_COUNT; shard++) {
      for (List<Event> events : original.readShard(shard).values()) {
        permits.acquireUninterruptibly();
        session.startTask(() -> {
          try {
            readCase(events, deadlineMicros);
          } finally {
            permits.release();
          }
        });
      }
    }
    permits.acquireUninterruptibly(MAX_CONCURRENT_READS);

    List<Worker> workers = Worker.startWorkers(session, gateways, caller);
    continuations.forEach(Runnable::run);
    session.awaitOpenCases();
    session.isStopped = true;
    workers.forEach(Worker::closeConnection);
    session.executor.close();
    gateways.close();
    session.finishHistory(Map.of(), List.of());
  }

  private void readCase(List<Event> events, long deadlineMicros) {
    int caseId = events.getFirst().getCaseId();
    findLast(events, event -> event.getKind() == Kind.CLAIM && event.getKey() != 0)
        .ifPresent(claim ->
            new TaskDriver(session, caller, restCalls, caseId).readAssignee(claim.getKey()));
    Optional<Event> instance = findLast(events, event -> event.getInstanceKey() != 0);
    if (instance.isEmpty() || events.stream().noneMatch(RestoreRecorder::isCreation)) {
      return;
    }
    long instanceKey = instance.get().getInstanceKey();
    Event read = caller.readInstance(caseId, instanceKey);
    while (read.getOutcome() == Outcome.UNKNOWN && session.getMicros() < deadlineMicros) {
      Session.sleepMillis(500);
      read = caller.readInstance(caseId, instanceKey);
    }
    if (read.getOutcome() == Outcome.OK) {
      CaseDriver driver =
          new CaseDriver(session, caller, new FeedPublisher(session, gateways), caseId);
      Optional<Event> creation =
          findAcknowledged(events, Kind.CREATE, Deduplication.IDEMPOTENCY_KEY);
      Optional<Event> message = findAcknowledged(events, Kind.PUBLISH, Deduplication.MESSAGE_ID);
      continuations.add(() ->
          session.startCase(
              caseId, () -> driver.continueRestoredCase(instanceKey, creation, message)));
    }
  }

  private static boolean isCreation(Event event) {
    return event.getKind() == Kind.CREATE || event.getKind() == Kind.CREATE_WITH_RESULT;
  }

  /** Returns the last such attempt that the backup must have. */
  private Optional<Event> findAcknowledged(
      List<Event> events, Kind kind, Deduplication deduplication) {
    return findLast(
        events,
        event ->
            event.getKind() == kind
                && event.getDeduplication() == deduplication
                && event.getOutcome() == Outcome.OK
                && event.getEndMicros() < backup.startMicros());
  }

  private static Optional<Event> findLast(List<Event> events, Predicate<Event> condition) {
    return events.reversed().stream().filter(condition).findFirst();
  }
}
