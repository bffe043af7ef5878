package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Completes a user task until its listener accepts that. Each call must get its own outcome. */
final class ListenerCase extends ReportingCase {
  private final Map<String, Long> jobKeyByListener = new HashMap<>();
  private final int acceptedAttempt;
  private long taskKey;

  ListenerCase(Workload workload, String id) {
    super(workload, id);
    acceptedAttempt = random.nextInt(1, 4);
  }

  @Override
  void start() {
    createIdempotently(
        Commands.createInstance("listeners", Commands.createVariables(id)),
        id,
        key -> {
          setInstanceKey(key);
          waitForTask();
        });
  }

  private void waitForTask() {
    setStep("the creation of the user task");
    Request.Builder query = Request.newBuilder();
    query
        .getListUserTasksBuilder()
        .setInstanceKey(instanceKey)
        .setStartKey(instanceKey)
        .setSkipsTransitions(true);
    client.sendUntilAnswered(
        query,
        null,
        result -> {
          if (result.response().getPage().getUserTasksCount() == 0) {
            client.retryLater(this::waitForTask);
          } else {
            taskKey = result.response().getPage().getUserTasks(0).getUserTaskKey();
            completeTask(1);
          }
        });
  }

  private void completeTask(int attempt) {
    setStep("completion " + attempt);
    String reason = "attempt " + attempt;
    ObjectNode variables = Commands.createVariables(id).put("attempt", attempt);
    if (attempt < acceptedAttempt) {
      variables.put(SimulatedWorker.DENIAL_VARIABLE, reason);
    }
    Request.Builder completion = Request.newBuilder();
    completion
        .getCompleteUserTaskBuilder()
        .setUserTaskKey(taskKey)
        .setVariables(ByteString.copyFromUtf8(variables.toString()));
    client.sendUntilAnswered(
        completion,
        id + "-" + attempt,
        result -> {
          if (attempt == acceptedAttempt) {
            requireOutcome(result, Outcome.OK, "an accepted completion succeeds");
            finishAfterEnd();
          } else {
            require(
                result.outcome() == Outcome.FAILED_PRECONDITION
                    && result.response().getErrorMessage().contains(reason),
                "a denied completion gets its listener's reason",
                () -> result);
            runAfterThinkTime(() -> completeTask(attempt + 1));
          }
        });
  }

  @Override
  void onJob(LeasedJob job, JsonNode variables) {
    super.onJob(job, variables);
    if (job.hasListener()) {
      long jobKey = job.getLease().getJobKey();
      String listener = job.getListener().getEvent() + variables.path("attempt").asText();
      Long previousKey = jobKeyByListener.put(listener, jobKey);
      require(previousKey == null || previousKey == jobKey, "a listener runs once", () -> job);
    }
  }

  @Override
  void verifyReport(JsonNode variables) {
    require(
        variables.path("acceptedAttempt").asInt() == acceptedAttempt,
        "only the accepted completion applies",
        () -> variables);
    require(
        jobKeyByListener.size() == 3 + acceptedAttempt,
        "no listener is skipped",
        () -> jobKeyByListener);
    JobHistory history = workload.getJobHistory();
    history.verifyReceipts(
        jobKeyByListener.get("START"), List.of(variables.path("startReceipt").asInt()));
  }
}
