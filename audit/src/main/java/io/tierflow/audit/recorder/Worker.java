package io.tierflow.audit.recorder;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc.GatewayBlockingStub;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivateJobsRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.ActivatedJob;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.FailJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Listener;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A worker with its own connection. It abandons, fails, delays or repeats a few jobs, so that
 * leases expire and completions conflict.
 */
final class Worker implements Runnable {
  /** The listeners deny one assignment in this many. */
  private static final int DENIAL_PERIOD = 3;

  private final Session session;
  private final Gateways gateways;
  private final Caller caller;
  private final boolean isStreaming;
  private volatile @Nullable ManagedChannel channel;

  private Worker(Session session, Gateways gateways, Caller caller, boolean isStreaming) {
    this.session = session;
    this.gateways = gateways;
    this.caller = caller;
    this.isStreaming = isStreaming;
  }

  /** Every second worker streams, and the others poll. */
  static List<Worker> startWorkers(Session session, Gateways gateways, Caller caller) {
    List<Worker> workers =
        IntStream.range(0, session.settings.workerCount())
            .mapToObj(index -> new Worker(session, gateways, caller, index % 2 == 0))
            .toList();
    workers.forEach(session::startTask);
    return workers;
  }

  @Override
  public void run() {
    while (!session.isStopped) {
      int gatewayIndex = gateways.selectGateway();
      ManagedChannel connection = gateways.openChannel(gatewayIndex);
      channel = connection;
      try {
        while (!session.isStopped) {
          receiveJobs(GatewayGrpc.newBlockingStub(connection), gatewayIndex);
        }
      } catch (StatusRuntimeException exception) {
        Session.sleepMillis(ThreadLocalRandom.current().nextLong(50, 300));
      } finally {
        connection.shutdownNow();
      }
    }
  }

  void closeConnection() {
    ManagedChannel connection = channel;
    if (connection != null) {
      connection.shutdownNow();
    }
  }

  private void receiveJobs(GatewayBlockingStub stub, int gatewayIndex) {
    String jobType = "audit-" + session.runId;
    long timeoutMillis = session.settings.jobTimeout().toMillis();
    long startMicros = session.getMicros();
    Consumer<ActivatedJob> receiver = job -> recordDelivery(job, gatewayIndex, startMicros);
    if (isStreaming) {
      stub.streamActivatedJobs(
              StreamActivatedJobsRequest.newBuilder()
                  .setType(jobType)
                  .setWorker("audit")
                  .setTimeout(timeoutMillis)
                  .build())
          .forEachRemaining(receiver);
    } else {
      stub.withDeadlineAfter(15, TimeUnit.SECONDS)
          .activateJobs(
              ActivateJobsRequest.newBuilder()
                  .setType(jobType)
                  .setWorker("audit")
                  .setTimeout(timeoutMillis)
                  .setMaxJobsToActivate(32)
                  .setRequestTimeout(10_000)
                  .build())
          .forEachRemaining(response -> response.getJobsList().forEach(receiver));
    }
  }

  private void recordDelivery(ActivatedJob job, int gatewayIndex, long startMicros) {
    long endMicros = session.getMicros();
    State state = Variables.parseState(Variables.parseJson(job.getVariables()));
    Event.Builder listenerFields = Event.newBuilder();
    if (job.getKind() != ActivatedJob.JobKind.BPMN_ELEMENT) {
      listenerFields.setListener(describeListener(job));
    }
    Event jobFields =
        listenerFields
            .setCaseId(state.getCaseId())
            .setKey(job.getKey())
            .setInstanceKey(job.getProcessInstanceKey())
            .setStep(Step.valueOf(job.getElementId()))
            .build();
    session.history.appendEvent(
        jobFields.toBuilder()
            .setKind(Kind.DELIVERY)
            .setStartMicros(startMicros)
            .setEndMicros(endMicros)
            .setGatewayIndex(gatewayIndex)
            .setDeadlineMillis(job.getDeadline())
            .setState(state)
            .build());
    if (jobFields.getStep() == Step.RACE_JOB) {
      session.raceJobKeys.replace(jobFields.getCaseId(), job.getKey());
    } else {
      session.startTask(() -> handleJob(jobFields, gatewayIndex));
    }
  }

  /** All holders of a job take the same decision, because it follows from the assignee. */
  private static Listener describeListener(ActivatedJob job) {
    int assignee =
        job.getListenerEventType() == ActivatedJob.ListenerEventType.ASSIGNING
            ? Integer.parseInt(job.getUserTask().getAssignee())
            : 0;
    return Listener.newBuilder()
        .setEventType(job.getListenerEventType().name())
        .setAssignee(assignee)
        .setIsDenied(assignee % DENIAL_PERIOD == 1)
        .build();
  }

  private static CompleteJobRequest buildCompletion(Event.Builder attempt) {
    var request = CompleteJobRequest.newBuilder().setJobKey(attempt.getKey());
    if (!attempt.hasListener()) {
      request.setVariables(Variables.formatItem(attempt.getToken(), ""));
    } else if (attempt.getListener().getIsDenied()) {
      request
          .getResultBuilder()
          .setDenied(true)
          .setDeniedReason("denied " + attempt.getListener().getAssignee());
    }
    return request.build();
  }

  private void handleJob(Event jobFields, int gatewayIndex) {
    if (!session.isDraining) {
      if (Session.drawPercent(1)) {
        return;
      }
      if (Session.drawPercent(0.5)) {
        failJob(jobFields, gatewayIndex);
        return;
      }
      // A job that is held until its deadline races with its next holder.
      Session.sleepMillis(
          Session.drawPercent(1)
              ? session.settings.jobTimeout().toMillis()
              : (long) (50 * ThreadLocalRandom.current().nextExponential()));
    }
    Operation completion =
        caller.createOperation(
            jobFields.toBuilder()
                .setKind(Kind.COMPLETE)
                .setDeduplication(
                    Session.drawPercent(30) ? Deduplication.IDEMPOTENCY_KEY : Deduplication.NONE),
            (stub, attempt) -> stub.completeJob(buildCompletion(attempt)));
    caller.executeOperation(completion, gatewayIndex);
    if (jobFields.getStep() == Step.CLOSE) {
      session.openCases.replace(jobFields.getCaseId(), jobFields.getInstanceKey());
    }
    if (Session.drawPercent(3)) {
      Session.sleepMillis(ThreadLocalRandom.current().nextLong(5000));
      caller.executeOperation(completion);
    }
  }

  private void failJob(Event jobFields, int gatewayIndex) {
    caller.executeOperation(
        caller.createOperation(
            jobFields.toBuilder().setKind(Kind.FAIL),
            (stub, attempt) ->
                stub.failJob(
                    FailJobRequest.newBuilder().setJobKey(attempt.getKey()).setRetries(3).build())),
        gatewayIndex);
  }
}
