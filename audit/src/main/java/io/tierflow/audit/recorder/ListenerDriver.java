package io.tierflow.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceRequest;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import java.util.Map;

/**
 * Drives one instance of listener.bpmn: assigns its task several times, and completes it. Each
 * {@link Worker} serves the listeners.
 */
record ListenerDriver(Session session, Caller caller, RestCalls restCalls, int caseId) {
  private static final int ASSIGNMENT_COUNT = 3;
  private static final double MIGRATION_PERCENT = 30;
  private static final long POLL_PERIOD_MILLIS = 300;

  void runCase() {
    long instanceKey = createInstance().getInstanceKey();
    if (instanceKey == 0) {
      return;
    }
    startMigration(instanceKey);
    long taskKey = awaitTask(instanceKey);
    for (int index = 0; index < ASSIGNMENT_COUNT && !session.isStopped; index++) {
      startMigration(instanceKey);
      executeCommand(
          Kind.ASSIGN,
          restCalls.createSender(
              "/user-tasks/" + taskKey + "/assignment",
              attempt -> Map.of("assignee", String.valueOf(attempt.getToken())),
              _ -> taskKey));
      new TaskDriver(session, caller, restCalls, caseId).readAssignee(taskKey);
    }
    startMigration(instanceKey);
    executeCommand(
        Kind.COMPLETE_USER_TASK,
        restCalls.createSender(
            "/user-tasks/" + taskKey + "/completion", _ -> Map.of(), _ -> taskKey));
    do {
      Session.sleepMillis(POLL_PERIOD_MILLIS);
    } while (caller.readInstance(caseId, instanceKey).getOutcome() != Outcome.NOT_FOUND
        && !session.isStopped);
  }

  private Event createInstance() {
    return executeCommand(
        Kind.CREATE_LISTENED_TASK,
        (stub, attempt) ->
            attempt.setInstanceKey(
                stub.createProcessInstance(
                        CreateProcessInstanceRequest.newBuilder()
                            .setBpmnProcessId("listener-" + session.runId)
                            .setVersion(-1)
                            .setVariables(
                                Variables.formatStartVariables(
                                    session.runId, caseId, attempt.getToken(), 0))
                            .build())
                    .getProcessInstanceKey()));
  }

  /** A migration to an equivalent version must not change which listeners run. */
  private void startMigration(long instanceKey) {
    if (session.settings.repairPercent() > 0 && Session.drawPercent(MIGRATION_PERCENT)) {
      var plan =
          Map.of(
              "targetProcessDefinitionKey",
              String.valueOf(session.selectDefinitionKey("listener")),
              "mapEqualIds",
              true);
      session.startTask(() ->
          executeCommand(
              Kind.MIGRATE,
              restCalls.createSender(
                  "/process-instances/" + instanceKey + "/migration", _ -> plan, _ -> 0)));
    }
  }

  /** Returns the task's key once its {@code creating} listener has ended. */
  private long awaitTask(long instanceKey) {
    Operation.Sender search =
        restCalls.createSender(
            "/user-tasks/search",
            _ -> Map.of("filter", Map.of("processInstanceKey", String.valueOf(instanceKey))),
            page -> {
              JsonNode task = page.required("items").path(0);
              return task.path("state").asText().equals("CREATED")
                  ? task.required("userTaskKey").asLong()
                  : 0;
            });
    long taskKey = 0;
    while (taskKey == 0 && !session.isStopped) {
      Session.sleepMillis(POLL_PERIOD_MILLIS);
      taskKey =
          caller
              .executeOperation(
                  caller.createOperation(
                      Event.newBuilder().setKind(Kind.SEARCH_USER_TASKS).setCaseId(caseId), search))
              .getKey();
    }
    return taskKey;
  }

  private Event executeCommand(Kind kind, Operation.Sender sender) {
    return caller.executeOperation(
        caller.createOperation(
            Event.newBuilder()
                .setKind(kind)
                .setCaseId(caseId)
                .setDeduplication(Deduplication.IDEMPOTENCY_KEY),
            sender));
  }
}
