package io.tierflow.simulation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UpdateJob;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Bounds its work as Camunda's Java worker does, and runs jobs of type "work". */
final class StockWorkerModel {
  private record QueuedJob(long key, boolean isPolled) {}

  final List<Long> receivedJobKeys = new ArrayList<>();

  /** The most jobs that it had after a poll's answer. More than its capacity can deadlock it. */
  int maxJobsAfterPoll;

  int maxJobs;

  /** If set, each job's timeout is extended to this on arrival. */
  Duration extendedTimeout = Duration.ZERO;

  String name = "";

  int threadCount = 1;

  /** When the last poll was answered without a job, or 0 if it has polled again since. */
  long pausedSinceNanos;

  private final Scenario scenario;
  private final Machine restGateway;
  private final JobSelection selection;
  private final Duration handlerTime;

  /** The first {@link #threadCount} jobs are running. */
  private final List<QueuedJob> jobs = new ArrayList<>();

  private int capacity;
  private int polledCount;
  private boolean isPolling;
  private boolean isStreaming;
  private long pollDelayMillis = 100;

  /** Polls and results go to {@code restGateway}. */
  StockWorkerModel(
      Scenario scenario, Machine restGateway, Duration jobTimeout, Duration handlerTime) {
    this.scenario = scenario;
    this.restGateway = restGateway;
    this.handlerTime = handlerTime;
    selection = new JobSelection("work", jobTimeout.toMillis(), List.of());
  }

  /** {@code balancer} chooses the gateway of each new connection. */
  void openStream(Supplier<Machine> balancer) {
    isStreaming = true;
    JobReceiver receiver =
        new JobReceiver() {
          @Override
          public void onJobs(List<LeasedJob> pushed) {
            pushed.forEach(job -> addJob(job, false));
          }

          @Override
          public String getWorkerName() {
            return name;
          }

          @Override
          public void onStreamClosed() {
            scenario.scheduler.schedule(Duration.ofSeconds(5), () -> openStream(balancer));
          }
        };
    callGateway(balancer.get(), gateway -> gateway.openJobStream(selection, receiver));
  }

  void startPolling(int maxJobsActive) {
    capacity = maxJobsActive;
    isPolling = true;
    schedulePoll();
  }

  private void schedulePoll() {
    scenario.scheduler.schedule(
        Duration.ofMillis(pollDelayMillis),
        () -> {
          isPolling = false;
          pollJobs();
        });
  }

  private void pollJobs() {
    if (!isPolling && polledCount <= Math.round(capacity * 0.3f)) {
      isPolling = true;
      int count = capacity - polledCount;
      pausedSinceNanos = 0;
      JobReceiver receiver =
          new JobReceiver() {
            @Override
            public void onJobs(List<LeasedJob> polled) {
              onPoll(polled);
            }

            @Override
            public String getWorkerName() {
              return name;
            }
          };
      callGateway(restGateway, gateway -> gateway.pollJobs(selection, count, 10_000, receiver));
    }
  }

  private void onPoll(List<LeasedJob> polled) {
    if (polled.isEmpty()) {
      pausedSinceNanos = scenario.scheduler.getNowNanos();
      pollDelayMillis = isStreaming ? Math.min(60_000, pollDelayMillis * 8 / 5) : 100;
      schedulePoll();
      return;
    }
    isPolling = false;
    pollDelayMillis = 100;
    polledCount += polled.size();
    polled.forEach(job -> addJob(job, true));
    maxJobsAfterPoll = Math.max(maxJobsAfterPoll, jobs.size());
  }

  private void addJob(LeasedJob job, boolean isPolled) {
    long jobKey = job.getLease().getJobKey();
    receivedJobKeys.add(jobKey);
    jobs.add(new QueuedJob(jobKey, isPolled));
    maxJobs = Math.max(maxJobs, jobs.size());
    if (extendedTimeout.isPositive()) {
      UpdateJob.Builder update =
          UpdateJob.newBuilder().setJobKey(jobKey).setTimeoutMillis(extendedTimeout.toMillis());
      sendCommand(Request.newBuilder().setUpdateJob(update), () -> {});
    }
    if (jobs.size() <= threadCount) {
      runJob(jobs.getLast());
    }
  }

  private void runJob(QueuedJob job) {
    CompleteJob.Builder completion =
        CompleteJob.newBuilder()
            .setJobKey(job.key())
            .setVariables(ByteString.copyFromUtf8("{\"receipt\":1}"));
    scenario.scheduler.schedule(
        handlerTime,
        () -> sendCommand(Request.newBuilder().setCompleteJob(completion), () -> finishJob(job)));
  }

  private void finishJob(QueuedJob job) {
    jobs.remove(job);
    if (job.isPolled()) {
      polledCount--;
      pollJobs();
    }
    if (jobs.size() >= threadCount) {
      runJob(jobs.get(threadCount - 1));
    }
  }

  private void sendCommand(Request.Builder command, Runnable onAnswer) {
    Request request = Requests.addressToSlot(command);
    callGateway(
        restGateway, gateway -> gateway.submitRequest(request, 10_000, null, _ -> onAnswer.run()));
  }

  /** Starts an instance with three jobs in sequence. The list receives the creation's result. */
  static List<CallResult> startInstance(Scenario scenario, int nodeId) {
    return startInstance(scenario, nodeId, scenario.scheduler.getRandom().nextInt(Slots.COUNT));
  }

  static List<CallResult> startInstance(Scenario scenario, int nodeId, int slot) {
    ObjectNode variables = Commands.createVariables("");
    variables.putArray("receipts");
    Request request = Commands.createInstance("jobs", variables).setSlot(slot).build();
    List<CallResult> results = new ArrayList<>();
    callGateway(
        scenario.cluster.getMachine(nodeId),
        gateway -> gateway.submitRequest(request, 20_000, null, results::add));
    return results;
  }

  static void callGateway(Machine machine, Consumer<GatewayCore> call) {
    RunningNode node = machine.getNode();
    node.loop().execute(() -> call.accept(node.core().getGateway()));
  }
}
