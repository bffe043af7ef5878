package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.HashMap;
import java.util.Map;

/** Publishes start messages with one key. Each starts one instance, after its predecessor ended. */
final class MessageStartCase extends WorkloadCase {
  private final int messageCount = random.nextInt(1, 5);
  private final WriteHistory history = new WriteHistory(id);
  private final Map<Long, Integer> valueByInstanceKey = new HashMap<>();

  MessageStartCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    publishMessage(1);
  }

  private void publishMessage(int value) {
    setStep("publish " + value);
    client.sendUntilAnswered(
        Commands.publishMessage(
            "order", id, LONG_TTL_MILLIS, Commands.createVariables(id).put("value", value)),
        id + "-" + value,
        result -> {
          history.recordResult(value, result);
          if (value < messageCount) {
            runAfterThinkTime(() -> publishMessage(value + 1));
          } else if (pendingStep != null) {
            setStep("instances for all messages");
          }
        });
  }

  @Override
  void onJob(LeasedJob job, JsonNode variables) {
    int value = variables.path("value").asInt();
    workload.registerInstanceKey(job.getInstanceKey(), id);
    if (valueByInstanceKey.put(job.getInstanceKey(), value) == null) {
      require(
          value == valueByInstanceKey.size(),
          "start messages apply exactly once and in order",
          () -> "instance " + valueByInstanceKey.size() + " has value " + value);
      if (value == messageCount) {
        waitForEnd(job.getInstanceKey(), () -> setStep(null));
      }
    }
  }
}
