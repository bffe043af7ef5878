package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.Latency;
import java.util.function.LongConsumer;

/** Deletes version 2 while an instance starts, and uses that instance after several scans. */
final class ReclamationCase extends WorkloadCase {
  private static final Latency HOLD_TIME = Latency.ofMillis(0, 25_000);

  private final String processId = "reclaimable-" + id;
  private final ReclamationCaseType type;

  ReclamationCase(Workload workload, String id, ReclamationCaseType type) {
    super(workload, id);
    this.type = type;
  }

  @Override
  void start() {
    String model =
        Commands.readModel("deletable")
            .replace("PROCESS_ID", processId)
            .replace("KEY_VARIABLE", "key");
    String parent =
        Commands.readModel("parent")
            .replace("\"parent\"", "\"parent-" + id + "\"")
            .replace("\"child\"", "\"" + processId + "\"");
    deployModel(
        Commands.deployModel(processId, model).toBuilder()
            .mergeFrom(Commands.deployModel("parent-" + id, parent))
            .build(),
        _ ->
            deployModel(
                Commands.deployModel(processId, model + "<!-- 2 -->"), this::startAndDelete));
  }

  /** Gives up after a timeout, because a repeat could be overtaken by the first attempt. */
  private void deployModel(ControlRequest request, LongConsumer next) {
    setStep("deploy");
    client.sendControlOnce(
        request,
        response -> {
          if (response.getStatus() == ControlResponse.Status.OK) {
            next.accept(
                response.getDeployment().getResources(0).getProcesses(0).getDefinitionKey());
          } else {
            setStep(null);
          }
        });
  }

  private void startAndDelete(long definitionKey) {
    ObjectNode variables = Commands.createVariables(id).put("key", id);
    if (type == ReclamationCaseType.KEYLESS_START) {
      Request.Builder start = Commands.publishMessage(processId, "", 0, variables);
      client.sendUntilAnswered(start, id, _ -> runAfterHold(this::finishInstance));
    } else if (type == ReclamationCaseType.CREATION) {
      createIdempotently(
          Commands.createInstance(processId, variables),
          id,
          _ -> runAfterHold(this::finishInstance));
    } else {
      variables.putArray("keys").add(id).add(id + "-other");
      createIdempotently(
          Commands.createInstance("parent-" + id, variables),
          id,
          key -> runAfterHold(() -> cancelInstance(key, () -> setStep(null))));
    }
    ControlRequest deletion =
        ControlRequest.newBuilder().setDeleteDefinitionKey(definitionKey).build();
    runAfterThinkTime(() -> client.sendControlUntilAnswered(deletion, _ -> {}));
  }

  private void runAfterHold(Runnable next) {
    setStep("hold");
    client.runLater(HOLD_TIME.sampleNanos(random), next);
  }

  private void finishInstance() {
    setStep("finish");
    Request.Builder finish = Commands.publishMessage("finish", id, 0, Commands.createVariables(id));
    finish.getPublishMessageBuilder().setRequireCorrelation(true);
    client.sendUntilAnswered(
        finish,
        id + "-finish",
        result -> {
          requireOutcome(result, Outcome.OK, "an instance keeps its deleted definition");
          setStep(null);
        });
  }
}
