package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Alternates between creating a listener and sending a signal, each as soon as the other is
 * acknowledged. Listener n must receive exactly the values from n on, whatever the clocks show.
 */
final class SignalOrderCase extends WorkloadCase {
  private final int listenerCount = random.nextInt(2, 6);
  private final List<Long> listenerKeys = new ArrayList<>();
  private final boolean usesThrowEvent;

  SignalOrderCase(Workload workload, String id, boolean usesThrowEvent) {
    super(workload, id);
    this.usesThrowEvent = usesThrowEvent;
  }

  @Override
  void start() {
    createListener(1);
  }

  private void createListener(int value) {
    if (value > listenerCount) {
      // This value follows all others, so a listener that has it has nothing else left to receive.
      sendSignal(value, () -> verifyListener(1));
      return;
    }
    ObjectNode variables = Commands.createVariables(id);
    variables.putArray("signals");
    variables.putArray("looped");
    createIdempotently(
        Commands.createInstance("signal-listener", variables),
        id + "-listener-" + value,
        key -> {
          listenerKeys.add(key);
          sendSignal(value, () -> createListener(value + 1));
        });
  }

  private void sendSignal(int value, Runnable onAcknowledged) {
    ObjectNode variables = Commands.createVariables(id);
    if (usesThrowEvent) {
      variables.putArray("values").add(value);
      createIdempotently(
          Commands.createInstance("signal-throw", variables),
          id + "-" + value,
          key -> waitForEnd(key, onAcknowledged));
      return;
    }
    setStep("broadcast " + value);
    client.sendUntilAnswered(
        Commands.broadcastSignal(id + "-tick", variables.put("value", value)),
        id + "-" + value,
        result -> {
          requireOutcome(result, Outcome.OK, "no false rejection");
          onAcknowledged.run();
        });
  }

  private void verifyListener(int firstValue) {
    if (firstValue > listenerCount) {
      setStep(null);
      return;
    }
    long key = listenerKeys.get(firstValue - 1);
    setStep("the last signal in listener " + firstValue);
    pollInstance(
        key,
        result -> verifyIfComplete(result, firstValue),
        () ->
            client.sendUntilAnswered(
                Commands.cancelInstance(key), id, _ -> verifyListener(firstValue + 1)));
  }

  /** Returns false if the listener has not received the last value yet. */
  private boolean verifyIfComplete(CallResult result, int firstValue) {
    require(result.isOk(), "a waiting instance is not lost", () -> result);
    JsonNode variables = Commands.parseVariables(result.response().getInstance().getVariables());
    List<Integer> values = Commands.toIntegers(variables.path("signals"));
    if (!values.contains(listenerCount + 1)) {
      return false;
    }
    List<Integer> expected = IntStream.rangeClosed(firstValue, listenerCount + 1).boxed().toList();
    String detail = "expected " + expected + ", got " + variables;
    require(values.containsAll(expected), "an earlier wait receives a signal", () -> detail);
    require(expected.containsAll(values), "a later wait receives no signal", () -> detail);
    require(values.equals(expected), "a wait receives signals once and in order", () -> detail);
    require(
        Commands.toIntegers(variables.path("looped")).equals(expected),
        "a loop receives each of consecutive signals once",
        () -> detail);
    return true;
  }
}
