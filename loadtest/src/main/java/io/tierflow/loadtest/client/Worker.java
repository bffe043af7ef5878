package io.tierflow.loadtest.client;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Fetches jobs of one type on its own connection, as the Zeebe Java client does with its defaults.
 * A streaming worker also polls, and backs off after each empty poll. All state belongs to the
 * connection's event loop.
 */
public final class Worker {
  private static final int MAX_ACTIVE_JOBS = 32;
  private static final int POLL_THRESHOLD = 10;
  private static final long LONG_POLL_MS = 10_000;
  private static final long RETURN_AT_ONCE = -1;
  private static final double POLL_INTERVAL_MS = 100;
  private static final double MAX_POLL_INTERVAL_MS = 60_000;
  private static final double BACKOFF_FACTOR = 1.6;

  /** What a worker asks for. */
  public record Settings(String name, String jobType, long jobTimeoutMs, boolean isStreaming) {}

  /** Receives a worker's results on its event loop. */
  public interface Listener {
    /** The listener must call {@link Worker#releaseJob} when it has finished the job. */
    void onJob(Worker worker, ActivatedJob job);

    void onUnexpectedStatus(Status status);
  }

  private final Settings settings;
  private final GatewayConnection connection;
  private final EventLoop loop;
  private final Listener listener;
  private final Set<ActivatedJob> polledJobs = Collections.newSetFromMap(new IdentityHashMap<>());
  private int streamRetryCount;
  private long streamOpenedNanos;
  private boolean isPolling;
  private boolean isPollScheduled;
  private int pollRetryCount;

  /** Only the latest scheduled poll runs. */
  private long pollScheduleId;

  private double pollIntervalMs = POLL_INTERVAL_MS;

  /** Completed by the first successful activation after a start or a reconnect. */
  private CompletableFuture<Boolean> served = new CompletableFuture<>();

  public Worker(Settings settings, GatewayConnection connection, Listener listener) {
    this.settings = settings;
    this.connection = connection;
    this.listener = listener;
    loop = connection.loop;
  }

  public GatewayConnection getConnection() {
    return connection;
  }

  /** Starts fetching. The result completes when a gateway has answered an activation. */
  public CompletableFuture<Boolean> startFetching() {
    CompletableFuture<Boolean> result = served;
    if (settings.isStreaming()) {
      Loops.runOn(loop, this::openStream);
    } else {
      Loops.runOn(loop, this::pollJobs);
    }
    return result;
  }

  /** Resets the connection. The result completes when an activation succeeds on a new one. */
  public CompletableFuture<Boolean> dropConnection() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Loops.runOn(
        loop,
        () -> {
          served = result;
          connection.dropLink();
          schedulePoll(0);
        });
    return result;
  }

  /** Frees the capacity of a job. Only polled jobs delay the next poll. Thread-safe. */
  public void releaseJob(ActivatedJob job) {
    Loops.runOn(
        loop,
        () -> {
          if (polledJobs.remove(job) && !isPollScheduled) {
            pollJobs();
          }
        });
  }

  private void openStream() {
    Link link = connection.getLink();
    if (link == null) {
      reopenStream();
      return;
    }
    streamOpenedNanos = System.nanoTime();
    link.startCall(
        GatewayGrpc.getStreamActivatedJobsMethod(),
        StreamActivatedJobsRequest.newBuilder()
            .setType(settings.jobType())
            .setWorker(settings.name())
            .setTimeout(settings.jobTimeoutMs())
            .build(),
        new Metadata(),
        0,
        job -> listener.onJob(this, job),
        (status, outcome) -> Loops.runLater(loop, 0, () -> handleStreamEnd(link, status, outcome)));
    if (!served.isDone()) {
      pollJobs();
    }
  }

  private void handleStreamEnd(Link link, Status status, Link.Outcome outcome) {
    if (System.nanoTime() - streamOpenedNanos > 1_000_000_000L) {
      streamRetryCount = 0;
    }
    if (outcome == Link.Outcome.ANSWERED) {
      // Includes OK, after which stock clients never reopen the stream.
      listener.onUnexpectedStatus(status.augmentDescription("the job stream ended"));
    }
    // A gateway also ends a started stream with UNAVAILABLE, so the probes decide whether it is up.
    if (outcome == Link.Outcome.DISCONNECTED && streamRetryCount > 0) {
      connection.directory.reportDisconnect(link);
    }
    reopenStream();
  }

  private void reopenStream() {
    if (!connection.directory.isClosed()) {
      Loops.runLater(loop, Loops.drawBackoffMs(streamRetryCount++), this::openStream);
    }
  }

  private void pollJobs() {
    if (isPolling || polledJobs.size() > POLL_THRESHOLD || connection.directory.isClosed()) {
      return;
    }
    Link link = connection.getLink();
    if (link == null) {
      schedulePoll(Loops.drawBackoffMs(pollRetryCount++));
      return;
    }
    isPolling = true;
    List<ActivatedJob> jobs = new ArrayList<>();
    CompletableFuture<Boolean> servedByThisPoll = served;
    // Unlike the stock client's, the first poll returns at once, which shows that it is served.
    boolean isLongPoll = served.isDone();
    link.startCall(
        GatewayGrpc.getActivateJobsMethod(),
        ActivateJobsRequest.newBuilder()
            .setType(settings.jobType())
            .setWorker(settings.name())
            .setTimeout(settings.jobTimeoutMs())
            .setMaxJobsToActivate(MAX_ACTIVE_JOBS - polledJobs.size())
            .setRequestTimeout(isLongPoll ? LONG_POLL_MS : RETURN_AT_ONCE)
            .build(),
        new Metadata(),
        2 * LONG_POLL_MS,
        response -> jobs.addAll(response.getJobsList()),
        (status, outcome) ->
            Loops.runOn(loop, () -> handlePollEnd(link, status, outcome, jobs, servedByThisPoll)));
  }

  private void handlePollEnd(
      Link link,
      Status status,
      Link.Outcome outcome,
      List<ActivatedJob> jobs,
      CompletableFuture<Boolean> servedByThisPoll) {
    isPolling = false;
    if (!status.isOk()) {
      if (outcome == Link.Outcome.DISCONNECTED) {
        connection.directory.reportDisconnect(link);
      } else if (outcome == Link.Outcome.ANSWERED) {
        listener.onUnexpectedStatus(status);
      }
      schedulePoll(Loops.drawBackoffMs(pollRetryCount++));
      return;
    }
    boolean isLongPoll = !servedByThisPoll.complete(true);
    pollRetryCount = 0;
    if (!jobs.isEmpty()) {
      pollIntervalMs = POLL_INTERVAL_MS;
      polledJobs.addAll(jobs);
      jobs.forEach(job -> listener.onJob(this, job));
    } else if (!isLongPoll || !served.isDone()) {
      schedulePoll(0);
    } else if (settings.isStreaming()) {
      pollIntervalMs = Math.min(BACKOFF_FACTOR * pollIntervalMs, MAX_POLL_INTERVAL_MS);
      schedulePoll(pollIntervalMs * ThreadLocalRandom.current().nextDouble(0.9, 1.1));
    } else {
      schedulePoll(POLL_INTERVAL_MS);
    }
  }

  private void schedulePoll(double delayMs) {
    long scheduleId = ++pollScheduleId;
    isPollScheduled = true;
    Loops.runLater(
        loop,
        delayMs,
        () -> {
          if (scheduleId == pollScheduleId) {
            isPollScheduled = false;
            pollJobs();
          }
        });
  }
}
