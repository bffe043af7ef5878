package io.tierflow.simulation.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.schema.Request;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One writer and concurrent readers on the variables of one instance. Write n sets the variable
 * "wN" and sets "latest" to n. A read must reflect all that was acknowledged or read before it
 * began.
 */
final class RegisterCase extends WorkloadCase {
  private static final Duration READ_INTERVAL = Duration.ofMillis(150);

  private final int writeCount = random.nextInt(3, 20);
  private final WriteHistory history = new WriteHistory(id);
  private final Set<Integer> visibleValues = new TreeSet<>();
  private final Set<Integer> observedValues = new TreeSet<>();
  private final Set<Integer> overtakenValues = new TreeSet<>();
  private long instanceKey;
  private boolean cancelStarted;
  private boolean cancelVisible;

  RegisterCase(Workload workload, String id) {
    super(workload, id);
  }

  @Override
  void start() {
    createIdempotently(
        Commands.createRegister(id),
        id,
        key -> {
          instanceKey = key;
          writeValue(1);
          readPeriodically();
        });
  }

  private void writeValue(int value) {
    if (value > writeCount) {
      cancelStarted = true;
      cancelInstance(instanceKey, this::onCancelled);
      return;
    }
    setStep("write " + value + " to " + instanceKey);
    Request.Builder request =
        Commands.setVariables(
            instanceKey, Commands.createVariables(id).put("w" + value, true).put("latest", value));
    Consumer<CallResult> onResult =
        result -> {
          history.recordResult(value, result);
          if (result.isOk()) {
            visibleValues.add(value);
            readValues();
          }
          runAfterThinkTime(() -> writeValue(value + 1));
        };
    if (random.nextBoolean()) {
      client.sendUntilAnswered(request, id + "-" + value, onResult);
    } else {
      client.sendOnce(request, null, onResult);
    }
  }

  private void onCancelled() {
    cancelVisible = true;
    readValues();
    setStep(null);
  }

  private void readPeriodically() {
    if (pendingStep != null) {
      readValues();
      workload.getScheduler().schedule(READ_INTERVAL, this::readPeriodically);
    }
  }

  private void readValues() {
    List<Integer> requiredValues = List.copyOf(visibleValues);
    boolean mustBeAbsent = cancelVisible;
    client.sendOnce(
        Commands.getInstance(instanceKey),
        null,
        result -> {
          if (result.isOk()) {
            require(!mustBeAbsent, "no stale read", () -> "read after the cancellation");
            checkRead(
                requiredValues,
                Commands.parseVariables(result.response().getInstance().getVariables()));
          } else if (ClusterClient.isAnswer(result)) {
            require(cancelStarted, "no stale rejection", () -> result);
            cancelVisible = true;
          }
        });
  }

  private void checkRead(List<Integer> requiredValues, JsonNode variables) {
    List<Integer> values =
        IntStream.rangeClosed(1, writeCount)
            .filter(value -> variables.has("w" + value))
            .boxed()
            .toList();
    require(
        values.containsAll(requiredValues),
        "no stale read",
        () -> "read " + values + " after " + requiredValues);
    visibleValues.addAll(values);
    observedValues.addAll(values);
    int latest = variables.path("latest").asInt();
    if (!values.isEmpty() && latest != values.getLast()) {
      overtakenValues.add(latest);
    }
  }

  @Override
  void verifyResult() {
    List<Integer> acknowledged = history.getAcknowledged();
    require(
        observedValues.stream()
            .allMatch(value -> acknowledged.contains(value) || history.isUnknown(value)),
        "a refused call is not applied",
        () -> "read " + observedValues + ", acknowledged " + acknowledged);
    require(
        overtakenValues.stream().allMatch(history::isUnknown),
        "an acknowledged write is not applied again",
        () -> overtakenValues + " overwrote later writes");
  }
}
