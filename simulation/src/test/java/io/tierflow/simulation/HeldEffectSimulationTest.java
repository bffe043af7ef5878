package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.GatewayStats;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.workload.CaseFactory;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.StateGraphCaseType;
import io.tierflow.simulation.workload.SuccessionCaseType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random models and histories, which must be linearizable whichever slots their keys are in. */
@Tag("simulation")
class HeldEffectSimulationTest {
  /** The slots of each of two partitions. */
  private static final int HALF = Slots.COUNT / 2;

  private static final List<FaultType> FAULT_TYPES =
      List.of(
          FaultType.LINK_DELAY,
          FaultType.SLOT_COMMAND_DELAY,
          FaultType.PAUSE,
          FaultType.CLOCK_SKEW,
          FaultType.RESIZE);

  @Test
  void passesSeeds() {
    runSeeds(HeldEffectSimulationTest::runSeed);
  }

  @Test
  void passesSeedsOfSuccessions() {
    runSeeds(seed ->
        RandomSimulation.runSeed(
            seed, FAULT_TYPES, SuccessionCaseType.values(), SuccessionCaseType.PROCESS_IDS));
  }

  /** Messages arrive faster than the instance consumes them, one per round trip. */
  @Test
  void loopOverTwoBusyKeysSettles() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.submitOperation(Commands.deployModels(List.of("alternating"), "").toBuilder());
    scenario.network.addFilter(
        (_, _, envelope) -> envelope.hasSlotCommands() ? 20_000_000 : SimulatedNetwork.Filter.PASS);
    Machine gateway = scenario.cluster.getMachine(0);
    List<CallResult> created = new ArrayList<>();

    for (int elapsedMillis = 0; elapsedMillis < 4_000 && created.isEmpty(); elapsedMillis += 2) {
      for (String key : List.of("left", "right")) {
        scenario.startCall(
            gateway, Commands.publishMessage("event", key, 60_000, Commands.createVariables("")));
      }
      if (elapsedMillis == 40) {
        Request.Builder creation =
            Commands.createInstance("alternating", Commands.createVariables(""));
        scenario.workload.getClient().sendUntilAnswered(creation, "creation", created::add);
      }
      scenario.runForMillis(2);
    }

    assertThat(created).extracting(CallResult::outcome).containsExactly(Outcome.OK);
  }

  /** The boundary event stays subscribed, so the answer to its delivery is not a close. */
  @Test
  void publicationWaitsForTheWaitThatItsDeliveryOpens() {
    Scenario scenario = new Scenario(1, 3, 2);
    String leftKey = createInstanceOppositeToRightKey(scenario, "forking");
    int rightSlot = Slots.getSlotOfCorrelationKey("right");
    scenario.network.addFilter((_, _, envelope) ->
        envelope.getSlotCommands().getCommandsList().stream()
                .anyMatch(command -> command.getSlot() == rightSlot)
            ? 200_000_000
            : SimulatedNetwork.Filter.PASS);
    Machine gateway = scenario.cluster.getMachine(0);
    Request.Builder correlation =
        Commands.publishMessage("event", "right", 0, Commands.createVariables(""));
    correlation.getPublishMessageBuilder().setRequireCorrelation(true);

    scenario.callGateway(
        gateway, Commands.publishMessage("event", leftKey, 0, Commands.createVariables("")));

    assertThat(scenario.callGateway(gateway, correlation).outcome()).isEqualTo(Outcome.OK);
  }

  @Test
  void listOmitsAUserTaskUntilItsWaitIsRegistered() {
    Scenario scenario = new Scenario(1, 3, 2);
    String leftKey = createInstanceOppositeToRightKey(scenario, "task-with-wait");
    Machine gateway = scenario.cluster.getMachine(0);
    int instanceSlot = (Slots.getSlotOfCorrelationKey("right") + HALF) % Slots.COUNT;
    Request.Builder list = Request.newBuilder();
    list.getListUserTasksBuilder().setLimit(1).setStartKey(Keys.createKey(instanceSlot, 0));
    SimulatedNetwork.Filter loss = scenario.dropMessages(Envelope::hasSlotCommands);

    List<CallResult> publication =
        scenario.startCall(
            gateway, Commands.publishMessage("event", leftKey, 0, Commands.createVariables("")));
    scenario.runForMillis(500);

    CallResult held = scenario.callGateway(gateway, list);
    assertThat(held.outcome()).isEqualTo(Outcome.OK);
    assertThat(held.response().getPage().getUserTasksList()).isEmpty();
    scenario.network.removeFilter(loss);
    scenario.waitForResult(publication);
    assertThat(scenario.callGateway(gateway, list).response().getPage().getUserTasksList())
        .hasSize(1);
  }

  /**
   * Two start messages arrive while an instance ends. The first starts the next instance and the
   * second ends it, although the work budget splits each step.
   */
  @Test
  void returnedMessageReachesTheSuccessorThatAnotherStarts() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.submitOperation(Commands.deployModels(List.of("toggle"), "").toBuilder());
    Machine gateway = scenario.cluster.getMachine(0);
    ObjectNode variables =
        Commands.createVariables("key")
            .put("finishKey", "key")
            .put("itemsBefore", 10_000)
            .put("itemsAfter", 10_000);
    scenario.callGateway(gateway, Commands.publishMessage("toggle", "key", 0, variables));

    List<List<CallResult>> calls =
        Stream.of("finish", "toggle", "toggle")
            .map(name ->
                scenario.startCall(gateway, Commands.publishMessage(name, "key", 0, variables)))
            .toList();

    assertThat(calls).allMatch(results -> scenario.waitForResult(results).isOk());
    Request.Builder search = Request.newBuilder();
    search.getFindInstancesBuilder().setCorrelationKey("key");
    assertThat(scenario.callGateway(gateway, search).response().getPage().getInstanceKeysList())
        .isEmpty();
  }

  @Test
  void heldCallsAreNeitherRepeatedNorTakenForOverload() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.submitOperation(Commands.deployModels(List.of("alternating"), "").toBuilder());
    List<CallResult> created = new ArrayList<>();
    Request.Builder creation = Commands.createInstance("alternating", Commands.createVariables(""));
    scenario.workload.getClient().sendUntilAnswered(creation, "creation", created::add);
    scenario.waitForResult(created);
    Machine gateway = scenario.cluster.getMachine(0);
    GatewayStats before = gateway.getNode().core().getGateway().getStats();
    SimulatedNetwork.Filter loss = scenario.dropMessages(Envelope::hasSlotCommands);
    List<List<CallResult>> heldCalls = new ArrayList<>();

    // More calls than a gateway sends to one leader at a time.
    for (int step = 0; step < 100; step++) {
      for (int count = 0; count < 60; count++) {
        heldCalls.add(
            scenario.startCall(
                gateway,
                Commands.publishMessage("event", "left", 0, Commands.createVariables(""))));
      }
      scenario.runForMillis(100);
    }
    assertThat(heldCalls).allMatch(List::isEmpty);
    Request.Builder unrelated =
        Commands.publishMessage("other", "left", 0, Commands.createVariables(""));
    assertThat(scenario.callGateway(gateway, unrelated).outcome()).isEqualTo(Outcome.OK);
    scenario.network.removeFilter(loss);

    assertThat(heldCalls).allMatch(results -> scenario.waitForResult(results).isOk());
    GatewayStats after = gateway.getNode().core().getGateway().getStats();
    assertThat(after.resentCallCount()).isEqualTo(before.resentCallCount());
    assertThat(after.refusedCallCount()).isEqualTo(before.refusedCallCount());
  }

  /** With one replica, each partition has its own node's time. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void expiryIgnoresADifferenceBetweenTwoPartitionsClocks(int fastNodeId) {
    ClusterSettings defaults = ClusterSettings.createDefault(2, 2);
    Scenario scenario =
        new Scenario(
            1,
            new ClusterSettings(
                2, 2, 1, 0, defaults.networkLatency(), defaults.diskLatency(), defaults.tuning()));
    scenario.cluster.getMachine(fastNodeId).getClock().setSkewMillis(900);
    scenario.runForMillis(5_000);

    assertThat(isConsumedByALaterWait(scenario, "expired", 1)).isFalse();
    assertThat(isConsumedByALaterWait(scenario, "buffered", 300)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"5, 2100, true", "5, 900, false", "4, 2100, false"})
  void metadataShowsADifferenceBetweenTwoPartitionsClocks(
      int featureLevel, long skewMillis, boolean isShown) {
    ClusterSettings defaults = ClusterSettings.createDefault(2, 2).withReplicationFactor(1);
    Scenario scenario =
        new Scenario(1, defaults, FeatureLevels.SUPPORTED.toBuilder().setMax(featureLevel).build());
    scenario.cluster.tolerateClockError(Duration.ofMillis(skewMillis));
    List<Machine> machines = List.of(scenario.cluster.getMachine(1));

    ClockErrorTest.restartMachines(scenario, machines, Duration.ofMillis(-skewMillis));
    scenario.runForMillis(7_000);
    assertThat(scenario.cluster.getNewestMetadata().getHasTimeDifference()).isEqualTo(isShown);

    ClockErrorTest.restartMachines(scenario, machines, Duration.ZERO);
    scenario.runForMillis(7_000);
    assertThat(scenario.cluster.getNewestMetadata().getHasTimeDifference()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "20000, true"})
  void lastingDelayNeitherShowsNorHidesADifferenceOfClocks(long skewMillis, boolean isShown) {
    Scenario scenario =
        new Scenario(1, ClusterSettings.createDefault(2, 2).withReplicationFactor(1));
    scenario.cluster.tolerateClockError(Duration.ofMillis(skewMillis));
    ClockErrorTest.restartMachines(
        scenario, List.of(scenario.cluster.getMachine(1)), Duration.ofMillis(-skewMillis));
    scenario.runForMillis(7_000);

    long delayNanos = Duration.ofMillis(2_300).toNanos();
    scenario.network.addFilter((_, _, envelope) -> envelope.hasControl() ? delayNanos : 0);

    for (int second = 0; second < 15; second++) {
      scenario.runForMillis(1_000);
      assertThat(scenario.cluster.getNewestMetadata().getHasTimeDifference()).isEqualTo(isShown);
    }
  }

  @Test
  void ttlStartsAtTheAnswerOfAPublicationWhoseCommitStalls() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine leader = scenario.getLeader(1);
    List<Machine> followers = scenario.getFollowers(1);
    followers.forEach(machine -> machine.getNode().process().setPaused(true));
    List<CallResult> published =
        scenario.startCall(
            leader, Commands.publishMessage("event", "key", 300, Commands.createVariables("")));
    scenario.runForMillis(1_500);
    followers.forEach(machine -> machine.getNode().process().setPaused(false));
    assertThat(scenario.waitForResult(published).isOk()).isTrue();

    assertThat(isConsumedByAWait(scenario, "key")).isTrue();
  }

  @Test
  void constantlySlowCommitsAnswerAPublicationWithAShortTtl() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine leader = scenario.getLeader(1);
    // A gradual rise causes no election.
    for (int step = 0; step < 9; step++) {
      scenario.network.addFilter((_, _, _) -> 30_000_000);
      scenario.runForMillis(500);
    }

    List<CallResult> published =
        scenario.startCall(
            leader, Commands.publishMessage("event", "key", 1_000, Commands.createVariables("")));
    scenario.runForMillis(3_000);

    assertThat(published).singleElement().matches(CallResult::isOk);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ttlStartsAtAnAnswerThatWaitsAtAPausedGateway(boolean hasEarlierCall) {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine gateway = scenario.getFollowers(1).getFirst();
    if (hasEarlierCall) {
      scenario.callGateway(
          gateway, Commands.publishMessage("event", "other", 0, Commands.createVariables("")));
    }
    List<CallResult> published =
        scenario.startCall(
            gateway, Commands.publishMessage("event", "key", 700, Commands.createVariables("")));
    scenario.scheduler.runFor(Duration.ofNanos(300_000));
    gateway.getNode().process().setPaused(true);
    scenario.runForMillis(900);
    gateway.getNode().process().setPaused(false);
    assertThat(scenario.waitForResult(published).isOk()).isTrue();

    assertThat(isConsumedByAWait(scenario, "key")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"100, 120", "300, 400"})
  void ttlOutlastsASingleDelayOfItsAnswer(long timeToLiveMillis, long delayMillis) {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine gateway = scenario.getFollowers(1).getFirst();
    int[] answerCount = {0};
    scenario.network.addFilter((_, _, envelope) ->
        envelope.getResponses().getResponsesCount() > 0 && answerCount[0]++ == 0
            ? Duration.ofMillis(delayMillis).toNanos()
            : SimulatedNetwork.Filter.PASS);
    List<CallResult> published =
        scenario.startCall(
            gateway,
            Commands.publishMessage(
                "event", "key", timeToLiveMillis, Commands.createVariables("")));
    assertThat(scenario.waitForResult(published).isOk()).isTrue();

    assertThat(isConsumedByAWait(scenario, "key")).isTrue();
  }

  /** The delay also meets each retry. */
  @Test
  @ExpectedFailure(message = "consumed after a delayed answer")
  void ttlStartsAtAnAnswerThatTheNetworkDelays() {
    Scenario scenario = new Scenario(1, 3, 1);
    Machine gateway = scenario.getFollowers(1).getFirst();
    SimulatedNetwork.Filter delay =
        (_, toNodeId, _) ->
            toNodeId == gateway.getNodeId() ? 450_000_000 : SimulatedNetwork.Filter.PASS;
    scenario.network.addFilter(delay);
    List<CallResult> published =
        scenario.startCall(
            gateway, Commands.publishMessage("event", "key", 300, Commands.createVariables("")));
    assertThat(scenario.waitForResult(published).isOk()).isTrue();
    scenario.network.removeFilter(delay);

    assertThat(isConsumedByAWait(scenario, "key")).as("consumed after a delayed answer").isTrue();
  }

  /**
   * Returns the instance's leftKey, whose deliveries stay within its partition. Its wait for the
   * key "right" leaves it.
   */
  private static String createInstanceOppositeToRightKey(Scenario scenario, String processId) {
    scenario.submitOperation(Commands.deployModels(List.of(processId), "").toBuilder());
    int rightSlot = Slots.getSlotOfCorrelationKey("right");
    String leftKey =
        Stream.iterate("left", key -> key + "+")
            .filter(key -> Slots.getSlotOfCorrelationKey(key) / HALF != rightSlot / HALF)
            .findFirst()
            .orElseThrow();
    createInOtherPartition(
        scenario,
        Commands.createInstance(processId, Commands.createVariables("").put("leftKey", leftKey)),
        "right");
    return leftKey;
  }

  /** Returns the key of an instance in the partition that does not own {@code correlationKey}. */
  static long createInOtherPartition(
      Scenario scenario, Request.Builder creation, String correlationKey) {
    Request request =
        creation
            .setSlot((Slots.getSlotOfCorrelationKey(correlationKey) + HALF) % Slots.COUNT)
            .build();
    List<CallResult> created = new ArrayList<>();
    RunningNode node = scenario.cluster.getMachine(0).getNode();
    node.loop()
        .execute(() -> node.core().getGateway().submitRequest(request, 5_000, null, created::add));
    return scenario.waitForResult(created).response().getKey();
  }

  private static boolean isConsumedByALaterWait(Scenario scenario, String key, long ttlMillis) {
    Machine gateway = scenario.cluster.getMachine(0);
    scenario.callGateway(
        gateway, Commands.publishMessage("event", key, ttlMillis, Commands.createVariables("")));
    scenario.runForMillis(5);
    return isConsumedByAWait(scenario, key);
  }

  private static boolean isConsumedByAWait(Scenario scenario, String key) {
    Machine gateway = scenario.cluster.getMachine(0);
    Request.Builder creation =
        Commands.createInstance("child", Commands.createVariables("").put("key", key));
    Request.Builder query = Commands.getInstance(createInOtherPartition(scenario, creation, key));
    return scenario.callGateway(gateway, query).outcome() == Outcome.NOT_FOUND;
  }

  /** Reads the system properties simulation.seeds and simulation.threads. */
  private static void runSeeds(LongFunction<RandomSimulation.Summary> runSeed) {
    new SeedRunner(runSeed)
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-16")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  private static RandomSimulation.Summary runSeed(long seed) {
    StateGraphCaseType caseType = new StateGraphCaseType(seed);
    return RandomSimulation.runSeed(
        seed, FAULT_TYPES, new CaseFactory[] {caseType}, caseType.createDeployment());
  }
}
