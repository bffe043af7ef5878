package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.schema.Request;
import java.util.List;
import java.util.stream.IntStream;

/** A multi-instance call activity, each of whose children waits for a message in another slot. */
final class CallActivityCase extends ReportingCase {
  private final List<Integer> values =
      IntStream.rangeClosed(1, random.nextInt(1, random.nextInt(15) == 0 ? 40 : 5))
          .boxed()
          .toList();

  CallActivityCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    ObjectNode variables = Commands.createVariables(id);
    for (int value : values) {
      String key = id + "-" + value;
      variables.withArrayProperty("keys").add(key);
      Request.Builder message =
          Commands.publishMessage(
              "event", key, LONG_TTL_MILLIS, Commands.createVariables(id).put("value", value));
      runAfterThinkTime(() -> sendCommand(message, key));
    }
    createIdempotently(
        Commands.createInstance("parent", variables),
        id,
        key -> {
          setInstanceKey(key);
          finishAfterEnd();
        });
  }

  @Override
  void verifyReport(JsonNode variables) {
    require(
        Commands.toIntegers(variables.path("received")).equals(values),
        "each child gets its message",
        () -> variables);
  }
}
