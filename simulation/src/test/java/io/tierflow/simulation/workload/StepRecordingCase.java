package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.InstanceView;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A case whose model appends the id of each completed step to the variable {@code steps}. */
abstract class StepRecordingCase extends ReportingCase {
  final List<Integer> values = IntStream.rangeClosed(1, random.nextInt(1, 4)).boxed().toList();

  StepRecordingCase(Workload workload, String id) {
    super(workload, id);
  }

  ObjectNode createVariables() {
    ObjectNode variables = Commands.createVariables(id);
    variables.putArray("steps");
    values.forEach(variables.putArray("values")::add);
    return variables;
  }

  static List<String> getSteps(JsonNode variables) {
    return variables.path("steps").valueStream().map(JsonNode::asText).toList();
  }

  /** Ignores the order, which differs between runs for concurrent branches. */
  void requireSteps(JsonNode variables, List<String> expectedSteps) {
    require(
        getSteps(variables).stream()
            .sorted()
            .toList()
            .equals(expectedSteps.stream().sorted().toList()),
        "each step runs exactly once",
        () -> "expected " + expectedSteps + ", got " + variables);
  }

  void waitForElement(String elementId, Consumer<ElementView> next) {
    waitForValue(
        "element " + elementId,
        instance ->
            instance.getActiveElementsList().stream()
                .filter(element -> element.getElementId().equals(elementId))
                .findFirst(),
        next);
  }

  /** Reads the instance repeatedly until {@code findValue} returns a value. */
  <T> void waitForValue(
      String step, Function<InstanceView, Optional<T>> findValue, Consumer<T> next) {
    setStep(step);
    AtomicReference<T> found = new AtomicReference<>();
    pollInstance(
        instanceKey,
        result -> {
          require(result.isOk(), "a waiting instance is not lost", () -> step + ": " + result);
          findValue.apply(result.response().getInstance()).ifPresent(found::set);
          return found.get() != null;
        },
        () -> next.accept(found.get()));
  }
}
