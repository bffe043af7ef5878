package io.tierflow.audit.recorder;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.EventOrBuilder;
import io.tierflow.audit.history.HistoryWriter;
import io.tierflow.audit.history.Manifest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The clock, identifiers, threads and phase that all clients of one recording share. */
final class Session {
  final String runId;
  final RecorderSettings settings;
  final HistoryWriter history;
  final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** By case id: the instance's key once its last job has a final result, and 0 until then. */
  final Map<Integer, Long> openCases = new ConcurrentHashMap<>();

  /** By case id: the latest job of a race case that is open, or 0. */
  final Map<Integer, Long> raceJobKeys = new ConcurrentHashMap<>();

  /** By process id: the equivalent versions, between which instances migrate. */
  private final Map<String, List<Long>> definitionKeys = new ConcurrentHashMap<>();

  /** The first exception of any client. It fails the check. */
  volatile @Nullable String failure;

  /** When the latest acknowledged deployment of a new version was sent. */
  volatile long deploymentMicros;

  /** The last revision of the decision and the form that was acknowledged, or 0. */
  volatile int resourceRevision;

  /** Cases send only what they need to end. */
  volatile boolean isDraining;

  /** No further attempt starts. */
  volatile boolean isStopped;

  private final long originNanos = System.nanoTime();
  private final Instant startTime = Instant.now();
  private final AtomicInteger nextToken;

  Session(RecorderSettings settings, HistoryWriter history) {
    this(settings, history, "r" + UUID.randomUUID().toString().substring(0, 8), 1);
  }

  Session(RecorderSettings settings, HistoryWriter history, String runId, int firstToken) {
    this.settings = settings;
    this.history = history;
    this.runId = runId;
    nextToken = new AtomicInteger(firstToken);
  }

  long getMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  /** Returns a positive number that is higher than all earlier ones. */
  int createToken() {
    return nextToken.getAndIncrement();
  }

  void addDefinitionKey(String processId, long definitionKey) {
    definitionKeys.computeIfAbsent(processId, _ -> new CopyOnWriteArrayList<>()).add(definitionKey);
  }

  /** Returns a random version of {@code model}, such as "ledger". */
  long selectDefinitionKey(String model) {
    List<Long> keys = Objects.requireNonNull(definitionKeys.get(model + "-" + runId));
    return keys.get(ThreadLocalRandom.current().nextInt(keys.size()));
  }

  String getIdempotencyKey(EventOrBuilder attempt) {
    return runId + "-" + attempt.getOperationId();
  }

  Event recordAttempt(Event.Builder attempt) {
    Event event = attempt.setEndMicros(getMicros()).build();
    history.appendEvent(event);
    return event;
  }

  /** Returns whether a call that is sent from now on makes {@code sentMicros} advance in time. */
  boolean awaitSuccess(LongSupplier sentMicros, Duration timeout) {
    long startMicros = getMicros();
    while (sentMicros.getAsLong() < startMicros) {
      if (getMicros() - startMicros > timeout.toNanos() / 1000) {
        return false;
      }
      sleepMillis(100);
    }
    return true;
  }

  void startTask(Runnable task) {
    if (!isStopped) {
      executor.execute(() -> runGuarded(task));
    }
  }

  /** The case is open until {@code driver} returns. */
  void startCase(int caseId, Runnable driver) {
    openCases.put(caseId, 0L);
    startTask(() -> {
      try {
        driver.run();
      } finally {
        openCases.remove(caseId);
      }
    });
  }

  /** Returns when no case is open, or after the drain timeout. */
  void awaitOpenCases() {
    long deadlineMicros = getMicros() + settings.drainTimeout().toNanos() / 1000;
    while (!openCases.isEmpty() && getMicros() < deadlineMicros) {
      sleepMillis(100);
    }
  }

  void finishHistory(Map<String, Long> faultCounts, List<String> recoveryFailures)
      throws IOException {
    history.finishHistory(
        new Manifest(
            Manifest.FORMAT_VERSION,
            runId,
            startTime.toString(),
            settings.jobTimeout().toMillis(),
            faultCounts,
            recoveryFailures,
            failure));
  }

  /** Stores an exception of {@code task} as the recording's failure. */
  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException exception) {
      if (failure == null) {
        failure = exception + " at " + List.of(exception.getStackTrace());
        System.err.println(failure);
      }
    }
  }

  static boolean drawPercent(double percent) {
    return ThreadLocalRandom.current().nextDouble(100) < percent;
  }

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException exception) {
      throw new IllegalStateException("A recorder thread was interrupted", exception);
    }
  }
}
