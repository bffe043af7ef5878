package io.tierflow.loadtest.load;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CancelProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobRequest;
import io.tierflow.loadtest.client.Command;
import io.tierflow.loadtest.client.Loops;
import io.tierflow.loadtest.client.Reply;
import io.tierflow.loadtest.client.RetryingCall;
import io.tierflow.loadtest.client.Worker;
import io.tierflow.loadtest.history.HistoryEvent.CompletionAnswered;
import io.tierflow.loadtest.history.HistoryEvent.CompletionSent;
import io.tierflow.loadtest.history.HistoryEvent.EndProbed;
import io.tierflow.loadtest.history.HistoryEvent.FailureAnswered;
import io.tierflow.loadtest.history.HistoryEvent.FailureSent;
import io.tierflow.loadtest.history.HistoryEvent.JobReceived;
import io.tierflow.loadtest.metrics.Timing;
import io.tierflow.loadtest.metrics.WindowStats.Measure;
import io.tierflow.loadtest.workload.JobId;
import io.tierflow.loadtest.workload.JobType;
import io.tierflow.loadtest.workload.JobVariables;
import io.tierflow.loadtest.workload.RequestFactory;
import java.util.function.Consumer;

/** Works on the jobs of one lane's instances, and answers on the receiving worker's connection. */
final class JobHandler {
  private static final int INITIAL_RETRIES = 3;

  /** While draining, one in this many instances is cancelled to confirm that it has ended. */
  private static final int END_PROBE_INTERVAL = 16;

  private final LaneContext lane;
  private final Publisher publisher;
  private final ShipmentTraffic shipments;
  private boolean isDraining;
  private int activeJobCount;

  JobHandler(LaneContext lane, Publisher publisher, ShipmentTraffic shipments) {
    this.lane = lane;
    this.publisher = publisher;
    this.shipments = shipments;
  }

  /** From now on, jobs take no service time and are not measured. */
  void startDraining() {
    isDraining = true;
  }

  int getActiveJobCount() {
    return activeJobCount;
  }

  void handleJob(Worker worker, ActivatedJob job, JobVariables variables) {
    if (lane.checker().isAbandoned(variables.job().instance())) {
      completeForeignJob(worker, job, variables);
      return;
    }
    publisher.recordJobArrival(variables.job());
    lane.checker()
        .checkEvent(
            new JobReceived(
                variables.job(),
                job.getKey(),
                job.getProcessInstanceKey(),
                job.getDeadline(),
                variables.totals(),
                System.currentTimeMillis()));
    activeJobCount++;
    long serviceNanos = isDraining ? 0 : lane.workload().drawServiceNanos(lane.random());
    // A job that outlasts its lease would count as waiting for its timeout, through no fault.
    long leaseNanos = (job.getDeadline() - System.currentTimeMillis()) * 1_000_000;
    serviceNanos = Math.min(serviceNanos, Math.max(0, leaseNanos / 2));
    long dueNanos = System.nanoTime() + serviceNanos;
    boolean fails =
        job.getRetries() == INITIAL_RETRIES
            && lane.random().nextDouble() < lane.workload().getJobFailureProbability();
    Loops.runLater(
        lane.loop(),
        serviceNanos / 1e6,
        fails
            ? () -> failJob(worker, job, variables.job())
            : () -> completeJob(worker, job, variables, dueNanos));
  }

  /** The idempotency key keeps a retry from failing the job's next lease. */
  private void failJob(Worker worker, ActivatedJob job, JobId id) {
    lane.checker().checkEvent(new FailureSent(id, System.currentTimeMillis()));
    FailJobRequest request =
        FailJobRequest.newBuilder()
            .setJobKey(job.getKey())
            .setRetries(job.getRetries() - 1)
            .setErrorMessage("simulated failure")
            .build();
    String idempotencyKey = "fail-" + job.getKey() + "-" + job.getDeadline();
    answerJob(
        worker,
        job,
        new Command<>(GatewayGrpc.getFailJobMethod(), request, idempotencyKey, false),
        reply -> lane.checker().checkEvent(new FailureAnswered(id, reply.answer())));
  }

  /** Sends no idempotency key, like stock clients: a retry of an applied call gets NOT_FOUND. */
  private void completeJob(Worker worker, ActivatedJob job, JobVariables variables, long dueNanos) {
    JobId id = variables.job();
    Timing timing = lane.recorder().createTiming(dueNanos);
    boolean isMeasured = !isDraining;
    lane.checker().checkEvent(new CompletionSent(id, System.currentTimeMillis()));
    answerJob(
        worker,
        job,
        Command.createRetried(
            GatewayGrpc.getCompleteJobMethod(),
            RequestFactory.createCompletion(job.getKey(), id, variables.name())),
        reply -> {
          lane.checker()
              .checkEvent(new CompletionAnswered(id, reply.answer(), System.currentTimeMillis()));
          if (isMeasured) {
            timing.recordReply(Measure.COMPLETION, reply, true);
          }
          if (id.getType() == JobType.CUSTOMS_CHECK) {
            shipments.markStarted(id.instance());
          } else if (id.getType() == JobType.SEND_INVOICE
              && isDraining
              && id.instance() % END_PROBE_INTERVAL == 0) {
            probeEnd(id.instance(), job.getProcessInstanceKey());
          }
        });
  }

  private void probeEnd(int instance, long instanceKey) {
    publisher.sendCommand(
        Command.createRetried(
            GatewayGrpc.getCancelProcessInstanceMethod(),
            CancelProcessInstanceRequest.newBuilder().setProcessInstanceKey(instanceKey).build()),
        reply -> lane.checker().checkEvent(new EndProbed(instance, reply.answer())));
  }

  /** Completes a job that an earlier run left behind, outside this run's history. */
  void completeForeignJob(Worker worker, ActivatedJob job, JobVariables variables) {
    CompleteJobRequest request =
        RequestFactory.createCompletion(job.getKey(), variables.job(), variables.name());
    activeJobCount++;
    answerJob(
        worker, job, Command.createRetried(GatewayGrpc.getCompleteJobMethod(), request), _ -> {});
  }

  private <Q, R> void answerJob(
      Worker worker, ActivatedJob job, Command<Q, R> command, Consumer<Reply<R>> callback) {
    RetryingCall.sendCommand(
        command,
        worker::getConnection,
        lane.loop(),
        reply -> {
          activeJobCount--;
          worker.releaseJob(job);
          callback.accept(reply);
        });
  }
}
