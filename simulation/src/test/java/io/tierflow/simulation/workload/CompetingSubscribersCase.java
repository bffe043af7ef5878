package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.schema.Request;

/** Many instances in one slot wait for one key, and as many messages are published concurrently. */
final class CompetingSubscribersCase extends InstanceSetCase {
  private final int instanceCount = random.nextInt(2, random.nextInt(15) == 0 ? 40 : 6);

  CompetingSubscribersCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  int getExpectedCount() {
    return instanceCount;
  }

  @Override
  void start() {
    String correlationKey = random.nextInt(3) == 0 ? id : id + "-reference";
    ObjectNode variables = Commands.createVariables(id).put("key", correlationKey);
    variables.putArray("received");
    for (int value = 1; value <= instanceCount; value++) {
      String idempotencyKey = id + "-" + value;
      Request.Builder message =
          Commands.publishMessage(
              "event",
              correlationKey,
              LONG_TTL_MILLIS,
              Commands.createVariables(id).put("value", value).put("last", true));
      runAfterThinkTime(
          () -> sendCommand(Commands.createInstance("message-loop", variables), idempotencyKey));
      runAfterThinkTime(() -> sendCommand(message, idempotencyKey));
    }
  }

  @Override
  void verifyResult() {
    requireEachValueOnce(collectValues(report -> report.path("received").path(0)));
  }
}
