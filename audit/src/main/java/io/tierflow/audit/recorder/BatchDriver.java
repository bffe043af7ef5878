package io.tierflow.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.audit.history.BatchItem;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.Outcome;
import io.tierflow.audit.history.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * Runs batch operations over its own instances of batch.bpmn, one at a time. It reads all of these
 * instances whenever a batch has stopped.
 */
final class BatchDriver {
  private static final int INITIAL_INSTANCE_COUNT = 8;
  private static final int BATCH_COUNT = 6;
  private static final double SUSPENSION_PERCENT = 30;
  private static final long POLL_PERIOD_MILLIS = 300;

  /** Only a modification shows how often it was applied, so it is the most frequent type. */
  private static final List<Step> BATCH_TYPES =
      List.of(Step.BATCH_MODIFY, Step.BATCH_MODIFY, Step.BATCH_MIGRATE, Step.BATCH_RESOLVE);

  private final Session session;
  private final Caller caller;
  private final RestCalls restCalls;
  private final int caseId;
  private final List<Long> instanceKeys = new ArrayList<>();

  BatchDriver(Session session, Caller caller, RestCalls restCalls, int caseId) {
    this.session = session;
    this.caller = caller;
    this.restCalls = restCalls;
    this.caseId = caseId;
  }

  void runCase() {
    for (int index = 0; index < INITIAL_INSTANCE_COUNT; index++) {
      createInstance();
    }
    for (int index = 0; index < BATCH_COUNT && !session.isDraining; index++) {
      runBatch(BATCH_TYPES.get(ThreadLocalRandom.current().nextInt(BATCH_TYPES.size())));
    }
    runBatch(Step.BATCH_CANCEL);
  }

  private void runBatch(Step type) {
    Event creation = createBatch(type);
    if (creation.getOutcome() != Outcome.OK) {
      return;
    }
    String path = "/batch-operations/" + creation.getKey();
    if (Session.drawPercent(SUSPENSION_PERCENT)) {
      executeCommand(
          Event.newBuilder().setKind(Kind.SUSPEND_BATCH), path + "/suspension", Map.of());
    }
    // The batch must not cover this instance.
    createInstance();
    if (awaitStop(path).equals("SUSPENDED")) {
      executeCommand(Event.newBuilder().setKind(Kind.RESUME_BATCH), path + "/resumption", Map.of());
      awaitStop(path);
    }
  }

  private Event createBatch(Step type) {
    Event.Builder template = Event.newBuilder().setKind(Kind.CREATE_BATCH).setStep(type);
    Map.Entry<String, ?> caseCondition =
        session.settings.filtersBatchesByVariable()
            ? Map.entry(
                "variables", List.of(Map.of("name", "caseId", "value", String.valueOf(caseId))))
            : Map.entry("businessId", "case-" + caseId);
    Map<String, ?> filter =
        Map.ofEntries(Map.entry("processDefinitionId", "batch-" + session.runId), caseCondition);
    return switch (type) {
      case BATCH_MODIFY ->
          executeCommand(
              template,
              "/process-instances/modification",
              Map.of(
                  "filter",
                  filter,
                  "moveInstructions",
                  List.of(Map.of("sourceElementId", "gateway", "targetElementId", "count"))));
      case BATCH_MIGRATE -> {
        long targetKey = session.selectDefinitionKey("batch");
        yield executeCommand(
            template.setBatchItem(BatchItem.newBuilder().setDefinitionKey(targetKey)),
            "/process-instances/migration",
            Map.of(
                "filter",
                filter,
                "migrationPlan",
                Map.of(
                    "targetProcessDefinitionKey", String.valueOf(targetKey), "mapEqualIds", true)));
      }
      case BATCH_RESOLVE ->
          executeCommand(
              template, "/process-instances/incident-resolution", Map.of("filter", filter));
      default ->
          executeCommand(template, "/process-instances/cancellation", Map.of("filter", filter));
    };
  }

  /** Waits until the batch is not active, reads all instances, and returns the batch's state. */
  private String awaitStop(String path) {
    Event read;
    // The caller does not repeat this read: a concurrent repeat could show another state.
    do {
      Session.sleepMillis(POLL_PERIOD_MILLIS);
      read =
          executeRead(
              Event.newBuilder().setKind(Kind.READ_BATCH),
              path,
              (batch, attempt) ->
                  attempt
                      .setDetail(batch.required("state").asText())
                      .setCompletedCount(batch.required("operationsCompletedCount").asInt()));
    } while ((read.getOutcome() == Outcome.UNKNOWN || read.getDetail().equals("ACTIVE"))
        && !session.isStopped);
    instanceKeys.forEach(this::readInstance);
    return read.getDetail();
  }

  private void createInstance() {
    Map<String, ?> body =
        Map.of(
            "processDefinitionId",
            "batch-" + session.runId,
            "businessId",
            "case-" + caseId,
            "variables",
            Map.of("caseId", caseId, "visitCount", 0));
    long instanceKey =
        executeCommand(
                Event.newBuilder().setKind(Kind.CREATE_BATCH_ITEM), "/process-instances", body)
            .getKey();
    instanceKeys.add(instanceKey);
    readInstance(instanceKey);
  }

  private void readInstance(long instanceKey) {
    executeRead(
        Event.newBuilder().setKind(Kind.READ_BATCH_ITEM).setInstanceKey(instanceKey),
        "/process-instances/" + instanceKey,
        (instance, attempt) -> {
          if (!instance.path("endDate").isTextual()) {
            attempt
                .getBatchItemBuilder()
                .setVisitCount(instance.required("variables").required("visitCount").asInt())
                .setDefinitionKey(instance.required("processDefinitionKey").asLong())
                .setIncidentKey(
                    instance.required("incidents").path(0).path("incidentKey").asLong());
          }
        });
  }

  private Event executeRead(
      Event.Builder template, String path, BiConsumer<JsonNode, Event.Builder> parser) {
    return caller.executeOperation(
        caller.createOperation(template.setCaseId(caseId), restCalls.createReader(path, parser)));
  }

  /** The attempt's key is that of the instance or batch that the command has created, or 0. */
  private Event executeCommand(Event.Builder template, String path, Map<String, ?> body) {
    return caller.executeOperation(
        caller.createOperation(
            template.setCaseId(caseId).setDeduplication(Deduplication.IDEMPOTENCY_KEY),
            restCalls.createSender(
                path,
                _ -> body,
                response ->
                    response
                        .path("batchOperationKey")
                        .asLong(response.path("processInstanceKey").asLong()))));
  }
}
