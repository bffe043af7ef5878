package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Timers and messages on every partition, which show how its time relates to the true time. */
abstract class TimeTestBase {
  /** Enough to reach every partition. */
  static final int INSTANCE_COUNT = 24;

  Scenario scenario;
  private int nextId;

  void publishMessages(String keyPrefix, long timeToLiveMillis) {
    ObjectNode variables = Commands.createVariables("").put("value", 1).put("last", true);
    callAll(
        index -> Commands.publishMessage("event", keyPrefix + index, timeToLiveMillis, variables));
  }

  /** Timers and TTLs that begin before {@code fault} last for {@code duration}. */
  void verifyDurationsAcross(Runnable fault, Duration duration) {
    long endMillis = getTrueMillis() + duration.toMillis();
    String prefix = "key-" + nextId++ + "-";
    List<Long> timers = createTimers(duration, Duration.ofDays(1));
    publishMessages(prefix, duration.toMillis());

    fault.run();

    runUntilMillis(endMillis - 3_000);
    List<Long> receivers = createReceivers(prefix);
    assertThat(readInstances(receivers))
        .as("receivers of unexpired messages")
        .extracting(instance -> instance.getActiveElementsList().getLast().getElementId())
        .containsOnly("report");
    assertElement(timers, "delay");
    scenario.runForMillis(15_000);
    assertElement(timers, "due");
    List.of(timers, receivers).forEach(this::cancelInstances);
  }

  /** Durations, dates, timestamps and TTLs follow the true time, also across slots. */
  void verifyTimersAndMessages() {
    List<Long> timers = createTimers(Duration.ofSeconds(4), Duration.ofSeconds(9));
    String prefix = "key-" + nextId++ + "-";
    publishMessages(prefix + "early", 5_000);
    publishMessages(prefix + "late", 5_000);
    long startMillis = getTrueMillis();
    assertThat(readInstances(timers))
        .allSatisfy(timer ->
            assertThat(timer.getStartTimeMillis())
                .isBetween(startMillis - 3_000, startMillis + 1_500));

    runUntilMillis(startMillis + 2_000);
    assertElement(timers, "delay");
    List<Long> early = createReceivers(prefix + "early");
    runUntilMillis(startMillis + 7_000);
    assertElement(timers, "due");
    List<Long> late = createReceivers(prefix + "late");
    runUntilMillis(startMillis + 11_000);
    assertElement(timers, "report");
    assertElement(early, "report");
    assertElement(late, "receive");
    List.of(timers, early, late).forEach(this::cancelInstances);
  }

  /** Each instance waits for {@code delay}, and then until {@code dateOffset} from now. */
  List<Long> createTimers(Duration delay, Duration dateOffset) {
    String date = Instant.ofEpochMilli(getTrueMillis()).plus(dateOffset).toString();
    return createInstances(
        "timers",
        _ -> Commands.createVariables("").put("delay", delay.toString()).put("due", date));
  }

  List<Long> createReceivers(String keyPrefix) {
    return createInstances(
        "message-loop",
        index -> {
          ObjectNode variables = Commands.createVariables("id-" + nextId++);
          variables.putArray("received");
          return variables.put("key", keyPrefix + index);
        });
  }

  private List<Long> createInstances(String processId, IntFunction<ObjectNode> variables) {
    return callAll(index -> Commands.createInstance(processId, variables.apply(index))).stream()
        .map(result -> result.response().getInstance().getInstanceKey())
        .toList();
  }

  void cancelInstances(List<Long> keys) {
    callAll(index -> Commands.cancelInstance(keys.get(index)));
  }

  List<InstanceView> readInstances(List<Long> keys) {
    return callAll(index -> Commands.getInstance(keys.get(index))).stream()
        .map(result -> result.response().getInstance())
        .toList();
  }

  void assertElement(List<Long> keys, String elementId) {
    assertThat(readInstances(keys))
        .extracting(instance -> instance.getActiveElementsList().getLast().getElementId())
        .containsOnly(elementId);
  }

  private List<CallResult> callAll(IntFunction<Request.Builder> request) {
    List<CallResult> results = new ArrayList<>();
    IntStream.range(0, INSTANCE_COUNT)
        .forEach(index ->
            scenario
                .workload
                .getClient()
                .sendUntilAnswered(request.apply(index), "call-" + nextId++, results::add));
    scenario.cluster.waitUntil(
        "the calls", () -> results.size() == INSTANCE_COUNT, Scenario.TIMEOUT);
    assertThat(results).allMatch(CallResult::isOk);
    return results;
  }

  long getTrueMillis() {
    return SimulatedClock.getTrueWallClockMillis(scenario.scheduler);
  }

  void runUntilMillis(long trueMillis) {
    assertThat(trueMillis).isGreaterThan(getTrueMillis());
    scenario.runForMillis(trueMillis - getTrueMillis());
  }
}
