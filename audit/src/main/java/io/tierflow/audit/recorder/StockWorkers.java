package io.tierflow.audit.recorder;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.worker.JobClient;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CompleteJobRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Workers of the Java client with its default settings, and the cases that feed them. Each of the
 * first nodes has one that polls and one that also streams.
 */
final class StockWorkers {
  private static final int MAX_NODE_COUNT = 3;

  /** A job that is lost with its node would return only after the default timeout of 5 minutes. */
  private static final long CANCELLATION_DELAY_MICROS = 31_000_000;

  private final Session session;
  private final Caller caller;
  private final List<CamundaClient> clients = new ArrayList<>();

  StockWorkers(Session session, Caller caller) {
    this.session = session;
    this.caller = caller;
  }

  void openWorkers() {
    List<String> addresses = session.settings.addresses();
    for (int index = 0; index < 2 * Math.min(MAX_NODE_COUNT, addresses.size()); index++) {
      int gatewayIndex = index / 2;
      CamundaClient client =
          CamundaClient.newClientBuilder()
              .grpcAddress(URI.create("http://" + addresses.get(gatewayIndex)))
              .restAddress(HttpQueries.getHttpUri(addresses.get(gatewayIndex), ""))
              .build();
      clients.add(client);
      String description = index % 2 == 0 ? "polling" : "streaming";
      client
          .newWorker()
          .jobType("stock-" + session.runId)
          .handler((jobClient, job) ->
              session.runGuarded(() -> handleJob(jobClient, job, gatewayIndex, description)))
          .streamEnabled(index % 2 == 1)
          .open();
    }
  }

  void closeWorkers() {
    clients.parallelStream().forEach(CamundaClient::close);
  }

  void runCase(int caseId) {
    Event creation =
        caller.executeOperation(
            caller.createOperation(
                Event.newBuilder()
                    .setKind(Kind.CREATE_STOCK)
                    .setCaseId(caseId)
                    .setDeduplication(Deduplication.IDEMPOTENCY_KEY),
                (stub, attempt) -> {
                  var request =
                      CreateProcessInstanceRequest.newBuilder()
                          .setBpmnProcessId("stock-" + session.runId)
                          .setVersion(-1)
                          .setVariables("{\"caseId\":" + caseId + "}");
                  attempt.setInstanceKey(
                      stub.createProcessInstance(request.build()).getProcessInstanceKey());
                }));
    while (creation.getOutcome() == Outcome.OK
        && session.openCases.getOrDefault(caseId, 0L) == 0
        && !session.isStopped) {
      if (session.getMicros() > creation.getEndMicros() + CANCELLATION_DELAY_MICROS) {
        caller.executeOperation(caller.createCancellation(caseId, creation.getInstanceKey()));
        return;
      }
      Session.sleepMillis(200);
    }
  }

  private void handleJob(JobClient client, ActivatedJob job, int gatewayIndex, String description) {
    Event jobFields =
        Event.newBuilder()
            .setCaseId(Variables.parseJson(job.getVariables()).required("caseId").asInt())
            .setKey(job.getKey())
            .setInstanceKey(job.getProcessInstanceKey())
            .setStep(Step.CLOSE)
            .setGatewayIndex(gatewayIndex)
            .build();
    session.recordAttempt(
        jobFields.toBuilder()
            .setKind(Kind.DELIVERY)
            .setDeadlineMillis(job.getDeadline())
            .setDetail(description));
    Session.sleepMillis((long) (20 * ThreadLocalRandom.current().nextExponential()));
    session.startTask(() -> completeJob(client, jobFields));
  }

  /** A handler that threw would fail the job, after which a second run is legitimate. */
  private void completeJob(JobClient client, Event jobFields) {
    Event.Builder completion =
        jobFields.toBuilder().setKind(Kind.COMPLETE).setStartMicros(session.getMicros());
    try {
      client.newCompleteCommand(jobFields.getKey()).send().join();
      session.recordAttempt(completion);
    } catch (RuntimeException exception) {
      session.recordAttempt(
          completion.clone().setOutcome(Outcome.UNKNOWN).setDetail(exception.toString()));
      caller.executeOperation(
          caller.createOperation(
              completion,
              (stub, _) ->
                  stub.completeJob(
                      CompleteJobRequest.newBuilder().setJobKey(jobFields.getKey()).build())));
    }
    session.openCases.replace(jobFields.getCaseId(), jobFields.getInstanceKey());
  }
}
