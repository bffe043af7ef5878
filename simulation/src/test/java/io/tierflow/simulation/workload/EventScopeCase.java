package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.schema.InstanceView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs event-scope.bpmn. A second instance throws its signals. The two instances, the message's
 * correlation key and each signal name are in unrelated slots.
 */
final class EventScopeCase extends StepRecordingCase {
  private final String correlationKey = id + "-notes";

  EventScopeCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    ObjectNode variables = createVariables().put("key", correlationKey);
    variables.putArray("messages");
    variables.putArray("signals");
    createIdempotently(
        Commands.createInstance("event-scope", variables),
        id,
        key -> {
          setInstanceKey(key);
          // Signals are not buffered, so the subscriptions must exist first.
          waitForElement("signal-catch", _ -> sendEvents());
        });
  }

  private void sendEvents() {
    for (int value : values) {
      ObjectNode variables = Commands.createVariables(id).put("value", value);
      runAfterThinkTime(() ->
          sendCommand(
              Commands.publishMessage("note", correlationKey, LONG_TTL_MILLIS, variables),
              id + "-" + value));
    }
    createIdempotently(
        Commands.createInstance("signal-throw", createVariables()),
        id + "-throw",
        _ -> waitForValue("all events", this::findCompleteSteps, _ -> interruptScope()));
  }

  private Optional<List<String>> findCompleteSteps(InstanceView instance) {
    return Optional.of(getSteps(Commands.parseVariables(instance.getVariables())))
        .filter(steps -> steps.size() >= getStepsBeforeInterruption().size());
  }

  private void interruptScope() {
    sendCommand(Commands.broadcastSignal(id + "-stop", Commands.createVariables(id)), id + "-stop");
    finishAfterEnd();
  }

  private List<String> getStepsBeforeInterruption() {
    List<String> steps = new ArrayList<>(List.of("signal-catch"));
    values.forEach(_ -> steps.addAll(List.of("message-done", "signal-done")));
    return steps;
  }

  @Override
  void verifyReport(JsonNode variables) {
    List<String> expectedSteps = getStepsBeforeInterruption();
    expectedSteps.add("interrupted");
    requireSteps(variables, expectedSteps);
    for (String name : List.of("messages", "signals")) {
      require(
          Commands.toIntegers(variables.path(name)).stream().sorted().toList().equals(values),
          "each event starts one event sub-process",
          () -> variables);
    }
  }
}
