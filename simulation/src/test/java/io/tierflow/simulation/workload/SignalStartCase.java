package io.tierflow.simulation.workload;

/** Broadcasts signals, each of which starts one instance. */
final class SignalStartCase extends InstanceSetCase {
  private final int signalCount = random.nextInt(1, 4);

  SignalStartCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  int getExpectedCount() {
    return signalCount;
  }

  @Override
  void start() {
    for (int value = 1; value <= signalCount; value++) {
      sendCommand(
          Commands.broadcastSignal("alert", Commands.createVariables(id).put("value", value)),
          id + "-" + value);
    }
  }

  @Override
  void verifyResult() {
    requireEachValueOnce(collectValues(report -> report.path("value")));
  }
}
