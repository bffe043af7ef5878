package io.tierflow.loadtest.load;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.tierflow.loadtest.client.GatewayConnection;
import io.tierflow.loadtest.client.GatewayDirectory;
import io.tierflow.loadtest.client.Loops;
import io.tierflow.loadtest.client.Worker;
import io.tierflow.loadtest.history.Answer;
import io.tierflow.loadtest.history.HistoryEvent.ActivationFailed;
import io.tierflow.loadtest.workload.JobType;
import io.tierflow.loadtest.workload.JobVariables;
import io.tierflow.loadtest.workload.ProcessModels;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** All workers of a run. Each job is handed to the lane that owns its instance. */
final class WorkerFleet {
  /** Of ten pairs of workers, three serve the other types: about the shares of the jobs. */
  private static final int TYPE_CYCLE = 10;

  private final List<String> namePrefixes;
  private final List<Lane> lanes;
  private final List<Worker> workers = new ArrayList<>();

  /**
   * {@code connectionLoops} must not run a lane. Workers stand for other processes, so the cost of
   * their reconnects must not count as the latency of a lane's requests.
   */
  WorkerFleet(
      LoadSettings settings,
      ProcessModels models,
      List<String> namePrefixes,
      List<Lane> lanes,
      GatewayDirectory directory,
      List<EventLoop> connectionLoops) {
    this.namePrefixes = namePrefixes;
    this.lanes = lanes;
    JobType[] types = JobType.values();
    for (int index = 0; index < settings.workerCount(); index++) {
      JobType type = types[Math.min(index / 2 % TYPE_CYCLE, types.length - 1)];
      // The offset keeps a worker's gateway and lane independent of its type and mode.
      int spreadIndex = index + index / (2 * TYPE_CYCLE);
      Lane lane = lanes.get(spreadIndex % lanes.size());
      workers.add(
          new Worker(
              new Worker.Settings(
                  "bench-" + index,
                  models.qualifyName(type.getTypeName()),
                  settings.jobTimeout().toMillis(),
                  index % 2 == 0),
              new GatewayConnection(
                  directory,
                  spreadIndex % directory.getGatewayCount(),
                  connectionLoops.get(index % connectionLoops.size())),
              new Dispatcher(type, lane)));
    }
  }

  /** The result completes when every worker has been served. */
  CompletableFuture<?> startWorkers() {
    return applyToAll(Worker::startFetching);
  }

  /** The result completes when every worker has been served on a new connection. */
  CompletableFuture<?> dropConnections() {
    return applyToAll(Worker::dropConnection);
  }

  private CompletableFuture<?> applyToAll(Function<Worker, CompletableFuture<Boolean>> action) {
    return CompletableFuture.allOf(
        workers.stream().map(action).toArray(CompletableFuture<?>[]::new));
  }

  private final class Dispatcher implements Worker.Listener {
    private final JobType type;
    private final Lane workerLane;

    Dispatcher(JobType type, Lane workerLane) {
      this.type = type;
      this.workerLane = workerLane;
    }

    @Override
    public void onJob(Worker worker, ActivatedJob job) {
      JobVariables variables = JobVariables.parseJson(type, job.getVariables());
      if (variables == null) {
        // The job is not of a benchmark's instance, so it must not be completed.
        worker.releaseJob(job);
      } else if (namePrefixes.contains(variables.name().runId())) {
        Lane owner = lanes.get(variables.name().lane());
        Loops.runOn(owner.context.loop(), () -> owner.jobHandler.handleJob(worker, job, variables));
      } else {
        Loops.runOn(
            workerLane.context.loop(),
            () -> workerLane.jobHandler.completeForeignJob(worker, job, variables));
      }
    }

    @Override
    public void onUnexpectedStatus(Status status) {
      workerLane.context.checker().checkEvent(new ActivationFailed(new Answer(status, false)));
    }
  }
}
