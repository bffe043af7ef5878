package io.tierflow.loadtest.cases;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.grpc.Status;
import io.tierflow.loadtest.client.Command;
import io.tierflow.loadtest.client.Worker;
import io.tierflow.loadtest.history.Answer;
import io.tierflow.loadtest.load.LoadRun;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Completes the jobs of one type, and checks that each value of the variable {@code index} below a
 * count has exactly one job, with the expected variables. Thread-safe.
 */
final class JobSink implements Worker.Listener {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final CaseClient client;
  private final String jobType;
  private final Predicate<JsonNode> variablesCheck;
  private final AtomicLongArray jobKeys;
  private final List<CompletableFuture<Long>> arrivalNanos;
  private final AtomicInteger openCount = new AtomicInteger();
  private volatile @Nullable String firstViolation;

  JobSink(CaseClient client, String jobType, int jobCount, Predicate<JsonNode> variablesCheck) {
    this.client = client;
    this.jobType = jobType;
    this.variablesCheck = variablesCheck;
    jobKeys = new AtomicLongArray(jobCount);
    arrivalNanos = Stream.generate(CompletableFuture<Long>::new).limit(jobCount).toList();
  }

  /** Returns the check that a job has the payload of its index. */
  static Predicate<JsonNode> expectPayload(int sizeBytes) {
    return variables ->
        variables
            .path("payload")
            .asText()
            .equals(CaseRequests.getPayload(variables.path("index").asInt(), sizeBytes));
  }

  int getJobCount() {
    return arrivalNanos.size();
  }

  /** Returns when each worker has had an activation answered. */
  void startWorkers(int streamingCount, int pollingCount) throws IOException, InterruptedException {
    List<CompletableFuture<Boolean>> served =
        IntStream.range(0, streamingCount + pollingCount)
            .mapToObj(
                index -> client.createWorker(jobType, index < streamingCount, this).startFetching())
            .toList();
    for (CompletableFuture<Boolean> each : served) {
      client.awaitResult(each, "the first activation of " + jobType);
    }
  }

  /** Returns the {@link System#nanoTime()} at which the job first reached a worker. */
  long awaitJob(int index) throws IOException, InterruptedException {
    return awaitJob(index, Duration.ZERO);
  }

  long awaitJob(int index, Duration extraTimeout) throws IOException, InterruptedException {
    return client.awaitResult(
        arrivalNanos.get(index), "job " + index + " of " + jobType, extraTimeout);
  }

  /** Returns the most by which a job's rank by arrival exceeds its index. All must have arrived. */
  int computeMaxPositionLag() {
    long[] sortedNanos =
        arrivalNanos.stream().mapToLong(CompletableFuture::join).sorted().toArray();
    return IntStream.range(0, sortedNanos.length)
        .map(index -> Arrays.binarySearch(sortedNanos, arrivalNanos.get(index).join()) - index)
        .max()
        .orElse(0);
  }

  /** Waits until all jobs are completed, and throws the first violation. */
  void verifyJobs() throws IOException, InterruptedException {
    for (int index = 0; index < arrivalNanos.size(); index++) {
      awaitJob(index);
    }
    if (!LoadRun.waitUntil(() -> openCount.get() == 0, Duration.ofMinutes(1))) {
      reportViolation(openCount + " completions have no answer");
    }
    if (firstViolation != null) {
      throw new IOException(jobType + ": " + firstViolation);
    }
  }

  @Override
  public void onJob(Worker worker, ActivatedJob job) {
    long nowNanos = System.nanoTime();
    openCount.incrementAndGet();
    int index = checkJob(job);
    if (index >= 0) {
      arrivalNanos.get(index).complete(nowNanos);
    }
    var command =
        Command.createRetried(
            GatewayGrpc.getCompleteJobMethod(),
            CompleteJobRequest.newBuilder().setJobKey(job.getKey()).build());
    var _ =
        client
            .startCommand(command, worker.getConnection())
            .thenAccept(reply -> {
              Answer answer = reply.answer();
              boolean mayBeCompleted =
                  answer.followsUnknownOutcome() || System.currentTimeMillis() > job.getDeadline();
              if (!answer.status().isOk()
                  && !(mayBeCompleted && answer.hasCode(Status.Code.NOT_FOUND))) {
                reportViolation("the completion of job " + index + " returned " + answer);
              }
              openCount.decrementAndGet();
              worker.releaseJob(job);
            });
  }

  /** Returns the job's index, or -1 if it has no valid one. */
  private int checkJob(ActivatedJob job) {
    JsonNode variables;
    try {
      variables = JSON.readTree(job.getVariables());
    } catch (JsonProcessingException _) {
      variables = JSON.nullNode();
    }
    int index = variables.path("index").asInt(-1);
    if (index < 0 || index >= jobKeys.length()) {
      reportViolation("the job with key " + job.getKey() + " has the invalid index " + index);
      return -1;
    }
    long firstKey = jobKeys.compareAndExchange(index, 0, job.getKey());
    if (firstKey != 0 && firstKey != job.getKey()) {
      reportViolation("job %d has keys %d and %d".formatted(index, firstKey, job.getKey()));
    } else if (!variablesCheck.test(variables)) {
      reportViolation("job %d has unexpected variables: %.400s".formatted(index, variables));
    }
    return index;
  }

  @Override
  public void onUnexpectedStatus(Status status) {
    reportViolation("job activation returned " + status);
  }

  private synchronized void reportViolation(String details) {
    if (firstViolation == null) {
      firstViolation = details;
    }
  }
}
