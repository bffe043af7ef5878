package io.tierflow.loadtest.client;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Fetches jobs of one type on its own connection, with the defaults of the Zeebe Java client. A
 * streaming worker also polls, rarely, for the backlog. All state but {@code activeJobCount}
 * belongs to the connection's event loop.
 */
public final class Worker {
  private static final int MAX_ACTIVE_JOBS = 32;
  private static final int POLL_THRESHOLD = 10;
  private static final long LONG_POLL_MS = 10_000;
  private static final long RETURN_AT_ONCE = -1;
  private static final long MIN_BACKLOG_POLL_INTERVAL_MS = 5_000;
  private static final long MAX_BACKLOG_POLL_INTERVAL_MS = 60_000;

  /** What a worker asks for. */
  public record Settings(String name, String jobType, long jobTimeoutMs, boolean isStreaming) {}

  /** Receives a worker's results on its event loop. */
  public interface Listener {
    /** The listener must call {@link Worker#releaseJob()} when it has finished the job. */
    void onJob(Worker worker, ActivatedJob job);

    void onUnexpectedStatus(Status status);
  }

  private final Settings settings;
  private final GatewayConnection connection;
  private final EventLoop loop;
  private final Listener listener;
  private final AtomicInteger activeJobCount = new AtomicInteger();
  private @Nullable ClientCall<?, ?> stream;
  private int streamGateway;
  private int streamRetryCount;
  private long streamOpenedNanos;
  private boolean isPolling;
  private boolean isWaitingForCapacity;
  private boolean pollHadJobs;
  private int pollRetryCount;

  /** Only the latest scheduled poll runs. */
  private long pollScheduleId;

  private long backlogPollIntervalMs = MIN_BACKLOG_POLL_INTERVAL_MS;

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
      connection.directory.addReturnListener(gateway -> Loops.runOn(loop, () -> moveHome(gateway)));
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
        });
    return result;
  }

  /** Frees the capacity of one job. Thread-safe. */
  public void releaseJob() {
    if (activeJobCount.decrementAndGet() == POLL_THRESHOLD) {
      Loops.runOn(
          loop,
          () -> {
            if (isWaitingForCapacity) {
              pollJobs();
            }
          });
    }
  }

  private void acceptJob(ActivatedJob job) {
    activeJobCount.incrementAndGet();
    listener.onJob(this, job);
  }

  private void openStream() {
    Link link = connection.getLink();
    if (link == null) {
      reopenStream();
      return;
    }
    streamGateway = link.gateway;
    streamOpenedNanos = System.nanoTime();
    stream =
        link.startCall(
            GatewayGrpc.getStreamActivatedJobsMethod(),
            StreamActivatedJobsRequest.newBuilder()
                .setType(settings.jobType())
                .setWorker(settings.name())
                .setTimeout(settings.jobTimeoutMs())
                .build(),
            new Metadata(),
            0,
            this::acceptJob,
            (status, outcome) ->
                Loops.runLater(loop, 0, () -> handleStreamEnd(link, status, outcome)));
    backlogPollIntervalMs = MIN_BACKLOG_POLL_INTERVAL_MS;
    pollJobs();
  }

  private void handleStreamEnd(Link link, Status status, Link.Outcome outcome) {
    stream = null;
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

  private void moveHome(int returnedGateway) {
    if (stream != null
        && returnedGateway == connection.homeGateway
        && streamGateway != returnedGateway) {
      stream.cancel("the home gateway has returned", null);
    }
  }

  private void pollJobs() {
    int jobCount = activeJobCount.get();
    isWaitingForCapacity = jobCount > POLL_THRESHOLD;
    if (isPolling || isWaitingForCapacity || connection.directory.isClosed()) {
      return;
    }
    Link link = connection.getLink();
    if (link == null) {
      schedulePoll(Loops.drawBackoffMs(pollRetryCount++));
      return;
    }
    isPolling = true;
    pollHadJobs = false;
    CompletableFuture<Boolean> servedByThisPoll = served;
    boolean isLongPoll = !settings.isStreaming() && served.isDone();
    link.startCall(
        GatewayGrpc.getActivateJobsMethod(),
        ActivateJobsRequest.newBuilder()
            .setType(settings.jobType())
            .setWorker(settings.name())
            .setTimeout(settings.jobTimeoutMs())
            .setMaxJobsToActivate(MAX_ACTIVE_JOBS - jobCount)
            .setRequestTimeout(isLongPoll ? LONG_POLL_MS : RETURN_AT_ONCE)
            .build(),
        new Metadata(),
        2 * LONG_POLL_MS,
        response -> {
          pollHadJobs |= response.getJobsCount() > 0;
          response.getJobsList().forEach(this::acceptJob);
        },
        (status, outcome) ->
            Loops.runOn(loop, () -> handlePollEnd(link, status, outcome, servedByThisPoll)));
  }

  private void handlePollEnd(
      Link link, Status status, Link.Outcome outcome, CompletableFuture<Boolean> servedByThisPoll) {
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
    servedByThisPoll.complete(true);
    pollRetryCount = 0;
    if (settings.isStreaming() && !pollHadJobs && served.isDone()) {
      schedulePoll(backlogPollIntervalMs * ThreadLocalRandom.current().nextDouble(0.5, 1));
      backlogPollIntervalMs = Math.min(2 * backlogPollIntervalMs, MAX_BACKLOG_POLL_INTERVAL_MS);
    } else {
      schedulePoll(0);
    }
  }

  private void schedulePoll(double delayMs) {
    long scheduleId = ++pollScheduleId;
    Loops.runLater(
        loop,
        delayMs,
        () -> {
          if (scheduleId == pollScheduleId) {
            pollJobs();
          }
        });
  }
}
