package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.WorkerCounts;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.simulation.cluster.RunningNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams or polls one job type from a random gateway, and changes gateways now and then. */
final class SimulatedWorker {
  /** A task listener that sees this variable denies the change, with its value as the reason. */
  static final String DENIAL_VARIABLE = "denial";

  private static final Logger LOG = LoggerFactory.getLogger(SimulatedWorker.class);
  private static final long POLL_DELAY_NANOS = 20_000_000;
  private static final Latency CONNECTION_LIFETIME = Latency.ofMillis(2_000, 10_000);

  private final Workload workload;
  private final WorkerProfile profile;
  private final JobSelection selection;
  private final boolean streaming;
  private final RandomGenerator random;
  private @Nullable Connection connection;

  SimulatedWorker(Workload workload, String jobType, boolean streaming, WorkerProfile profile) {
    this.workload = workload;
    this.profile = profile;
    this.streaming = streaming;
    selection = new JobSelection(jobType, profile.jobTimeoutMillis(), List.of());
    random = workload.getRandom();
  }

  /** Closes the current connection, and opens another. */
  void reconnect() {
    if (connection != null) {
      connection.close();
    }
    RunningNode node = workload.getCluster().pickRunningNode();
    if (node == null) {
      workload.getClient().retryLater(this::reconnect);
      return;
    }
    LOG.debug(
        "A {} worker connects to node {}, streaming: {}",
        selection.jobType(),
        node.getNodeId(),
        streaming);
    Connection opened = new Connection(node);
    connection = opened;
    Runnable replace =
        () -> {
          if (!opened.closed) {
            reconnect();
          }
        };
    long lifetimeNanos = CONNECTION_LIFETIME.sampleNanos(random);
    workload.getScheduler().schedule(lifetimeNanos, replace);
    if (streaming && lifetimeNanos % 4 == 0) {
      node.loop()
          .execute(() -> node.loop().schedule(lifetimeNanos / 2, () -> relocateStream(node)));
    }
    node.process().addTerminationListener(_ -> workload.getClient().retryLater(replace));
    node.loop().execute(opened::requestJobs);
  }

  private void relocateStream(RunningNode node) {
    if (workload.isRelocationEnabled()) {
      node.core().getGateway().relocateWorkers(WorkerCounts.newBuilder().setStreamCount(1).build());
    }
  }

  private void handleJob(LeasedJob job) {
    if (workload.getClient().isWithholdingResults()) {
      return;
    }
    long jobKey = job.getLease().getJobKey();
    workload.getJobHistory().recordDelivery(job.getLease(), profile.jobTimeoutMillis());
    LOG.debug(
        "Job {} of {} is delivered under lease {}",
        jobKey,
        job.getElementId(),
        job.getLease().getLeaseId());
    workload.dispatchJob(job);
    if (sampleError()) {
      return;
    }
    Runnable finish = sampleError() ? () -> failJob(jobKey) : () -> finishJob(job);
    workload.getScheduler().schedule(profile.serviceTime().sampleNanos(random), finish);
  }

  private void failJob(long jobKey) {
    workload.getJobHistory().recordFailure(jobKey);
    long backoffMillis = random.nextBoolean() ? 0 : random.nextLong(1_000);
    workload
        .getClient()
        .sendOnce(
            Commands.failJob(jobKey, backoffMillis),
            null,
            result -> workload.getJobHistory().endFailure(jobKey, result));
  }

  /** Throws the BPMN error that the task header errorCode names, or else completes the job. */
  private void finishJob(LeasedJob job) {
    long jobKey = job.getLease().getJobKey();
    String errorCode = Commands.parseVariables(job.getCustomHeaders()).path("errorCode").asText();
    if (errorCode.isEmpty()) {
      completeJob(job);
    } else {
      workload.getClient().sendOnce(Commands.throwError(jobKey, errorCode), null, _ -> {});
    }
  }

  private void completeJob(LeasedJob job) {
    long jobKey = job.getLease().getJobKey();
    int receipt = workload.getJobHistory().beginCompletion(jobKey);
    Request.Builder request = Commands.completeJob(jobKey, receipt);
    if (job.getListener().hasProperties()) {
      CompleteJob.Builder completion = request.getCompleteJobBuilder().clearVariables();
      JsonNode reason = Commands.parseVariables(job.getVariables()).get(DENIAL_VARIABLE);
      if (reason != null) {
        completion.setDenialReason(reason.asText());
      }
    }
    Consumer<CallResult> onResult =
        result -> workload.getJobHistory().endCompletion(jobKey, receipt, result);
    if (profile.errorProbability() == 0 || random.nextBoolean()) {
      workload.getClient().sendUntilAnswered(request, "receipt-" + receipt, onResult);
    } else {
      workload.getClient().sendOnce(request, null, onResult);
    }
  }

  private boolean sampleError() {
    return random.nextDouble() < profile.errorProbability();
  }

  private final class Connection implements JobReceiver {
    private final RunningNode node;
    private @Nullable JobHandle handle;
    private boolean closed;
    private boolean hasSmallPoll;

    Connection(RunningNode node) {
      this.node = node;
    }

    void requestJobs() {
      if (!closed) {
        GatewayCore gateway = node.core().getGateway();
        if (streaming) {
          handle = gateway.openJobStream(selection, this);
        } else {
          int maxJobs = random.nextInt(1, 5);
          hasSmallPoll = maxJobs <= 2;
          handle = gateway.pollJobs(selection, maxJobs, random.nextInt(8) == 0 ? -1 : 2_000, this);
        }
      }
    }

    void close() {
      closed = true;
      node.loop().execute(() -> Optional.ofNullable(handle).ifPresent(JobHandle::close));
    }

    /**
     * All workers share one name, which exercises the rules for a worker that streams and polls.
     * Those rules promise no throughput to polls for 1 or 2 jobs beside a stream of their name.
     */
    @Override
    public String getWorkerName() {
      return hasSmallPoll && workload.isProgressRequired() ? "poller" : "";
    }

    @Override
    public void onJobs(List<LeasedJob> jobs) {
      if (closed || sampleError()) {
        node.core().getGateway().returnJobs(jobs, () -> {});
      } else {
        jobs.forEach(SimulatedWorker.this::handleJob);
      }
      if (!streaming) {
        node.loop().schedule(jobs.isEmpty() ? POLL_DELAY_NANOS : 0, this::requestJobs);
      }
    }

    @Override
    public void onStreamClosed() {
      closed = true;
      workload
          .getClient()
          .retryLater(() -> {
            if (connection == this) {
              reconnect();
            }
          });
    }
  }
}
