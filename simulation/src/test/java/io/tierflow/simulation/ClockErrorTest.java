package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.core.CallResult;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.WallClock;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.invariant.LeakCheck;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors of a majority of clocks do no harm if they are brief, and none after their correction. */
class ClockErrorTest {
  private static final Duration YEAR = Duration.ofDays(365);

  /** Enough to reach every partition. */
  private static final int INSTANCE_COUNT = 24;

  private Scenario scenario;
  private int nextId;

  @ParameterizedTest
  @CsvSource({"2,P365D", "3,P365D", "2,PT4S", "2,-PT1H", "3,-P365D"})
  void briefStepChangesNothingEvenAcrossAFailover(int nodeCount, Duration step) {
    scenario = new Scenario(1, 3, 3);
    scenario.runForMillis(60_000);
    List<Long> waiting = createTimers(Duration.ofMinutes(30), Duration.ZERO);
    List<Machine> machines = scenario.cluster.getMachines();

    machines
        .subList(0, nodeCount)
        .forEach(each -> each.getClock().stepSystemClock(step.toMillis()));
    Machine leader = scenario.getLeader(1);
    leader.stop(Termination.KILL);
    leader.start();
    verifyTimersAndMessages();
    machines.forEach(each -> each.getClock().stepSystemClock(0));

    verifyTimersAndMessages();
    assertElement(waiting, "delay");
    verifyLoadAndCleanup(waiting);
  }

  @Test
  void timerIsNotEarlyAfterADelayIntoTheLeaderHasEnded() {
    scenario = new Scenario(1, 3, 1);
    int leaderId = scenario.getLeader(1).getNodeId();
    SimulatedNetwork.Filter delay =
        (fromNodeId, toNodeId, _) ->
            toNodeId == leaderId && fromNodeId != leaderId ? 150_000_000 : 0;
    scenario.network.addFilter(delay);
    scenario.runForMillis(3_000);
    long startMillis = getTrueMillis();
    List<Long> timers = createTimers(Duration.ofSeconds(4), Duration.ZERO);
    scenario.network.removeFilter(delay);

    runUntilMillis(startMillis + 3_970);
    assertElement(timers, "delay");
  }

  @Test
  void lastingStepIsFollowed() {
    scenario = new Scenario(1, 3, 1);
    scenario.cluster.tolerateClockError(Duration.ofHours(1));
    List<Long> waiting = createTimers(Duration.ZERO, Duration.ofMinutes(30));
    scenario.cluster.getMachines().forEach(each -> each.getClock().stepSystemClock(3_600_000));

    scenario.runForMillis(WallClock.STEP_DELAY_MILLIS - 5_000);
    assertElement(waiting, "due");
    scenario.runForMillis(10_000);
    assertElement(waiting, "report");
  }

  @ParameterizedTest
  @ValueSource(strings = {"P365D", "PT1M", "-PT1H", "-P365D"})
  void errorAtTheStartDoesNoHarmOnceCorrected(Duration error) {
    scenario = new Scenario(1, 3, 3);
    scenario.cluster.tolerateClockError(error.abs());
    Duration wait = Duration.ofSeconds(90).plus(error.isPositive() ? error : Duration.ZERO);
    List<Long> earlier = createTimers(wait, Duration.ZERO);

    restartMachines(scenario.cluster.getMachines(), error);
    List<Long> createdInError = createTimers(Duration.ofSeconds(40), Duration.ZERO);
    List<Long> datesInError = createTimers(Duration.ZERO, Duration.ofSeconds(40));
    long creationMillis = getTrueMillis();
    restartMachines(scenario.cluster.getMachines(), Duration.ZERO);

    verifyTimersAndMessages();
    runUntilMillis(creationMillis + 35_000);
    assertElement(createdInError, "delay");
    runUntilMillis(creationMillis + 50_000);
    assertElement(createdInError, "report");
    assertElement(datesInError, "report");
    // The time that the error skipped does not count toward a wait that began before it.
    runUntilMillis(
        creationMillis + wait.toMillis() - 20_000 - Math.max(0, wait.toMillis() - 150_000));
    assertElement(earlier, "delay");
    if (wait.toHours() == 0) {
      scenario.runForMillis(30_000);
      assertElement(earlier, "report");
    }
    verifyLoadAndCleanup(earlier, createdInError, datesInError);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slotMovesDoNotSpreadAnError(boolean isCorrectedFirst) {
    scenario = new Scenario(1, 5, 5);
    scenario.cluster.tolerateClockError(YEAR);
    List<Machine> wrong = scenario.getFollowers(1);
    restartMachines(wrong, YEAR);
    if (isCorrectedFirst) {
      restartMachines(wrong, Duration.ZERO);
    }
    List<Long> waiting = createTimers(Duration.ofDays(30), Duration.ZERO);

    for (int partitionCount : List.of(2, 7)) {
      scenario.startResize(partitionCount);
      scenario.waitForConvergence();
    }
    if (!isCorrectedFirst) {
      restartMachines(wrong, Duration.ZERO);
    }

    verifyTimersAndMessages();
    assertElement(waiting, "delay");
    verifyLoadAndCleanup(waiting);
  }

  private void restartMachines(List<Machine> machines, Duration skew) {
    machines.forEach(machine -> machine.stop(Termination.KILL));
    machines.forEach(machine -> machine.getClock().setSkewMillis(skew.toMillis()));
    machines.forEach(Machine::start);
    scenario.waitForConvergence();
    scenario.runForMillis(4_000);
  }

  /** Durations, dates, timestamps and TTLs follow the true time, also across slots. */
  private void verifyTimersAndMessages() {
    List<Long> timers = createTimers(Duration.ofSeconds(4), Duration.ofSeconds(9));
    String prefix = "key-" + nextId++ + "-";
    ObjectNode variables = Commands.createVariables("").put("value", 1).put("last", true);
    callAll(index -> Commands.publishMessage("event", prefix + "early" + index, 5_000, variables));
    callAll(index -> Commands.publishMessage("event", prefix + "late" + index, 5_000, variables));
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

  /** Workers drop jobs, so the load ends only if leases expire. {@code JobHistory} bounds them. */
  @SafeVarargs
  private void verifyLoadAndCleanup(List<Long>... instanceKeys) {
    for (List<Long> keys : instanceKeys) {
      cancelInstances(keys);
    }
    scenario.startLoad(20).runForMillis(5_000);
    scenario.finishAndVerify();
    assertThat(scenario.workload.getRedeliveryCount()).isPositive();
    LeakCheck.verifyCleanup(scenario.cluster, Scenario.TIMEOUT);
  }

  /** Each instance waits for {@code delay}, and then until {@code dateOffset} from now. */
  private List<Long> createTimers(Duration delay, Duration dateOffset) {
    String date = Instant.ofEpochMilli(getTrueMillis()).plus(dateOffset).toString();
    return createInstances(
        "timers",
        _ -> Commands.createVariables("").put("delay", delay.toString()).put("due", date));
  }

  private List<Long> createReceivers(String keyPrefix) {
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

  private void cancelInstances(List<Long> keys) {
    callAll(index -> Commands.cancelInstance(keys.get(index)));
  }

  private List<InstanceView> readInstances(List<Long> keys) {
    return callAll(index -> Commands.getInstance(keys.get(index))).stream()
        .map(result -> result.response().getInstance())
        .toList();
  }

  private void assertElement(List<Long> keys, String elementId) {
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

  private long getTrueMillis() {
    return SimulatedClock.getTrueWallClockMillis(scenario.scheduler);
  }

  private void runUntilMillis(long trueMillis) {
    assertThat(trueMillis).isGreaterThan(getTrueMillis());
    scenario.runForMillis(trueMillis - getTrueMillis());
  }
}
