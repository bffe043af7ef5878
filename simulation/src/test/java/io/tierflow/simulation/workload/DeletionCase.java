package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.ProcessDefinition;
import io.tierflow.protocol.schema.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Deploys two versions with different main keys, starts an instance of the second, and deletes
 * both. Nothing starts a deleted version, while its instances and idempotency keys stay valid.
 */
final class DeletionCase extends WorkloadCase {
  private final String processId = "deletable-" + id;
  private final List<ProcessDefinition> versions = new ArrayList<>();
  private long oldInstanceKey;
  private long restoredInstanceKey;

  DeletionCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    deployVersion("first", () -> deployVersion("second", this::createOldInstance));
  }

  /** Gives up after a timeout, because a repeat could be overtaken by the first attempt. */
  private void deployVersion(String keyVariable, Runnable next) {
    setStep("deploy " + keyVariable);
    String model =
        Commands.readModel("deletable")
            .replace("PROCESS_ID", processId)
            .replace("KEY_VARIABLE", keyVariable);
    client.sendControlOnce(
        Commands.deployModel(processId, model),
        response -> {
          if (response.getStatus() == ControlResponse.Status.OK) {
            versions.add(response.getDeployment().getResources(0).getProcesses(0));
            next.run();
          } else {
            setStep(null);
          }
        });
  }

  private void createOldInstance() {
    createIdempotently(
        createInstance(),
        id,
        instanceKey -> {
          oldInstanceKey = instanceKey;
          deleteVersion(versions.getLast(), this::startRestoredVersion);
        });
  }

  private void deleteVersion(ProcessDefinition version, Runnable next) {
    setStep("delete version " + version.getVersion());
    client.sendControlUntilAnswered(
        ControlRequest.newBuilder().setDeleteDefinitionKey(version.getDefinitionKey()).build(),
        _ -> {
          Request.Builder creation = createInstance();
          creation.getCreateInstanceBuilder().setDefinitionKey(version.getDefinitionKey());
          requireNotFound(creation, next);
        });
  }

  private void startRestoredVersion() {
    setStep("start the restored version");
    client.sendUntilAnswered(
        correlateStart("restored"),
        id + "-restored",
        result -> {
          requireOutcome(result, Outcome.OK, "a deletion restores the previous start events");
          restoredInstanceKey = result.response().getInstance().getInstanceKey();
          readInstance(
              restoredInstanceKey,
              versions.getFirst(),
              _ -> deleteVersion(versions.getFirst(), this::checkNothingStarts));
        });
  }

  private void checkNothingStarts() {
    requireNotFound(
        createInstance(), () -> requireNotFound(correlateStart("late"), this::repeatOldCreation));
  }

  private void repeatOldCreation() {
    setStep("repeat the creation");
    client.sendUntilAnswered(
        createInstance(),
        id,
        result -> {
          require(
              result.response().getInstance().getInstanceKey() == oldInstanceKey,
              "a deletion does not move an idempotency key",
              () -> result);
          readInstance(oldInstanceKey, versions.getLast(), _ -> finishInstances());
        });
  }

  private void finishInstances() {
    setStep("finish the instances of the deleted versions");
    for (String key : List.of(id + "-old-second", id + "-restored-first")) {
      sendCommand(
          Commands.publishMessage("finish", key, LONG_TTL_MILLIS, Commands.createVariables(id)),
          key);
    }
    waitForEnd(oldInstanceKey, () -> waitForEnd(restoredInstanceKey, () -> setStep(null)));
  }

  private void readInstance(
      long instanceKey, ProcessDefinition expected, Consumer<CallResult> next) {
    client.sendUntilAnswered(
        Commands.getInstance(instanceKey),
        null,
        result -> {
          require(
              result.response().getInstance().getDefinition().equals(expected),
              "an instance keeps the definition that was the latest at its start",
              () -> "expected " + expected + ", got " + result);
          next.accept(result);
        });
  }

  private void requireNotFound(Request.Builder start, Runnable next) {
    client.sendUntilAnswered(
        start,
        null,
        result -> {
          requireOutcome(result, Outcome.NOT_FOUND, "no partition starts a deleted definition");
          next.run();
        });
  }

  private Request.Builder createInstance() {
    return Commands.createInstance(processId, createVariables("old"));
  }

  private Request.Builder correlateStart(String label) {
    Request.Builder request =
        Commands.publishMessage(processId, id + "-" + label, 0, createVariables(label));
    request.getPublishMessageBuilder().setRequireCorrelation(true);
    return request;
  }

  private ObjectNode createVariables(String label) {
    return Commands.createVariables(id)
        .put("first", id + "-" + label + "-first")
        .put("second", id + "-" + label + "-second");
  }
}
