package io.tierflow.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.EvaluateDecisionRequest;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Drives one instance of task.bpmn: reads its decision and its form, and races for its task. */
record TaskDriver(Session session, Caller caller, RestCalls restCalls, int caseId) {
  private static final int CLAIM_COUNT = 3;

  /** These tasks stay open, so that the final counts and the backups have running instances. */
  private static final double OPEN_PERCENT = 25;

  void runCase() {
    int minRevision = session.resourceRevision;
    long instanceKey = createInstance().getInstanceKey();
    long taskKey = instanceKey == 0 ? 0 : findTask(instanceKey);
    if (taskKey == 0) {
      return;
    }
    readRevision(
        minRevision,
        "/process-instances/" + instanceKey,
        instance -> instance.path("variables").path("revision").asLong());
    readRevision(minRevision, "/user-tasks/" + taskKey + "/form", TaskDriver::parseFormRevision);
    evaluateDecision();
    Stream.generate(() -> CompletableFuture.runAsync(() -> claimTask(taskKey), session.executor))
        .limit(CLAIM_COUNT)
        .toList()
        .forEach(CompletableFuture::join);
    readAssignee(taskKey);
    if (!Session.drawPercent(OPEN_PERCENT)) {
      executeOperation(
          createCommand(Kind.COMPLETE_USER_TASK),
          restCalls.createSender(
              "/user-tasks/" + taskKey + "/completion", _ -> Map.of(), _ -> taskKey));
    }
  }

  private Event createInstance() {
    var request =
        CreateProcessInstanceRequest.newBuilder()
            .setBpmnProcessId("task-" + session.runId)
            .setVersion(-1)
            .build();
    return executeOperation(
        createCommand(Kind.CREATE_TASK),
        (stub, attempt) ->
            attempt.setInstanceKey(stub.createProcessInstance(request).getProcessInstanceKey()));
  }

  private long findTask(long instanceKey) {
    return executeOperation(
            Event.newBuilder().setKind(Kind.SEARCH_USER_TASKS),
            restCalls.createSender(
                "/user-tasks/search",
                _ -> Map.of("filter", Map.of("processInstanceKey", String.valueOf(instanceKey))),
                page -> page.required("items").path(0).path("userTaskKey").asLong()))
        .getKey();
  }

  private void readRevision(int minRevision, String path, ToLongFunction<JsonNode> parser) {
    executeOperation(
        Event.newBuilder().setKind(Kind.READ_REVISION).setMinRevision(minRevision),
        restCalls.createReader(path, parser));
  }

  private static long parseFormRevision(JsonNode form) {
    return Variables.parseJson(form.path("schema").asText()).path("revision").asLong();
  }

  private void evaluateDecision() {
    var request =
        EvaluateDecisionRequest.newBuilder().setDecisionId("decision-" + session.runId).build();
    executeOperation(
        Event.newBuilder().setKind(Kind.READ_REVISION).setMinRevision(session.resourceRevision),
        (stub, attempt) ->
            attempt.setKey(
                Variables.parseJson(stub.evaluateDecision(request).getDecisionOutput()).asLong()));
  }

  private void claimTask(long taskKey) {
    executeOperation(
        createCommand(Kind.CLAIM),
        restCalls.createSender(
            "/user-tasks/" + taskKey + "/assignment",
            attempt ->
                Map.of("assignee", String.valueOf(attempt.getToken()), "allowOverride", false),
            _ -> taskKey));
  }

  void readAssignee(long taskKey) {
    executeOperation(
        Event.newBuilder().setKind(Kind.READ_ASSIGNEE),
        (stub, attempt) -> {
          restCalls
              .createReader(
                  "/user-tasks/" + taskKey,
                  task ->
                      task.required("state").asText().equals("CREATED")
                          ? task.path("assignee").asLong()
                          : -1)
              .sendAttempt(stub, attempt);
          if (attempt.getKey() < 0) {
            attempt.clearKey().setOutcome(Outcome.NOT_FOUND);
          }
        });
  }

  private static Event.Builder createCommand(Kind kind) {
    return Event.newBuilder().setKind(kind).setDeduplication(Deduplication.IDEMPOTENCY_KEY);
  }

  private Event executeOperation(Event.Builder template, Operation.Sender sender) {
    return caller.executeOperation(caller.createOperation(template.setCaseId(caseId), sender));
  }
}
