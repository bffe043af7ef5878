package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** Sends signals and messages without a correlation key, each of which starts one instance. */
final class KeylessStartCase extends InstanceSetCase {
  private final int eventCount = random.nextInt(1, 4);

  KeylessStartCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  int getExpectedCount() {
    return eventCount;
  }

  @Override
  void start() {
    for (int value = 1; value <= eventCount; value++) {
      ObjectNode variables = Commands.createVariables(id).put("value", value);
      sendCommand(
          random.nextBoolean()
              ? Commands.broadcastSignal("alert", variables)
              : Commands.publishMessage("order", "", 0, variables),
          id + "-" + value);
    }
  }

  @Override
  void verifyResult() {
    requireEachValueOnce(collectValues(report -> report.path("value")));
  }
}
