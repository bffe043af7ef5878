package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs three jobs. The instance is created with an idempotency key, or by a single call. */
final class JobsCase extends ReportingCase {
  private final Map<String, Long> jobKeyByElementId = new TreeMap<>();
  private boolean refused;
  private boolean awaitingEnd;

  JobsCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    ObjectNode variables = Commands.createVariables(id);
    variables.putArray("receipts");
    Request.Builder creation = Commands.createInstance("jobs", variables);
    switch (random.nextInt(3)) {
      case 0 -> createIdempotently(creation, id, this::onCreated);
      case 1 -> client.sendOnce(creation, null, this::onCreationResult);
      default -> {
        creation.getCreateInstanceBuilder().setStoreResult(true);
        client.sendOnce(creation, null, this::onCreationResult);
      }
    }
  }

  private void onCreationResult(CallResult result) {
    InstanceView instance = result.response().getInstance();
    if (ClusterClient.isAnswer(result)) {
      requireOutcome(result, Outcome.OK, "a deployed process can be started");
      onCreated(instance.getInstanceKey());
      if (instance.getCompleted()) {
        verifyReport(Commands.parseVariables(instance.getVariables()));
      }
    } else if (result.outcome() == Outcome.RESULT_TIMEOUT && !awaitingEnd) {
      setStep("a job of the created instance");
    } else if (!awaitingEnd) {
      refused = ClusterClient.isRefusal(result);
      setStep(null);
    } else {
      require(!ClusterClient.isRefusal(result), "a refused call is not applied", () -> result);
    }
  }

  private void onCreated(long key) {
    setInstanceKey(key);
    if (!awaitingEnd) {
      awaitingEnd = true;
      finishAfterEnd();
    }
  }

  @Override
  void onJob(LeasedJob job, JsonNode variables) {
    require(!refused, "a refused call is not applied", () -> job);
    super.onJob(job, variables);
    onCreated(job.getInstanceKey());
    if (!job.getElementId().equals("report")) {
      long jobKey = job.getLease().getJobKey();
      Long previousKey = jobKeyByElementId.put(job.getElementId(), jobKey);
      require(previousKey == null || previousKey == jobKey, "an element runs once", () -> job);
    }
  }

  @Override
  void verifyReport(JsonNode variables) {
    List<Integer> receipts = Commands.toIntegers(variables.path("receipts"));
    require(receipts.size() == 3, "each job completes once", () -> receipts);
    jobKeyByElementId
        .values()
        .forEach(key -> workload.getJobHistory().verifyReceipts(key, receipts));
  }
}
