package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Job delivery to workers that behave like the stock Java client. An instance has three jobs. */
@Tag("simulation")
class WorkerSimulationTest {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration HANDLER_TIME = Duration.ofMillis(200);

  private Scenario scenario = new Scenario(1, 3, 4);
  private final List<StockWorkerModel> workers = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "1, true",
    "1, false",
    "2, true",
    "3, true",
    "4, true",
    "4, false",
    "7, false",
    "32, true",
    "32, false"
  })
  void workerWhoseCapacityJustFitsItsTimeoutRunsEachJobOnce(int capacity, boolean isBacklog) {
    if (isBacklog) {
      createInstances(40, 0);
    }
    StockWorkerModel worker = addWorker(1, Duration.ofMillis(220L * capacity + 100));
    worker.openStream(() -> getMachine(0));
    worker.startPolling(capacity);
    if (!isBacklog) {
      scenario.runForMillis(4_000);
      createInstances(40, 0);
    }

    assertEachJobArrivesOnce(120);
    assertThat(worker.maxJobsAfterPoll).isBetween(1, capacity);
  }

  @Test
  void streamWithoutPollsGetsABacklogWithinItsTimeout() {
    createInstances(40, 0);

    addWorker(1, Duration.ofSeconds(4)).openStream(() -> getMachine(0));

    assertEachJobArrivesOnce(120);
  }

  @Test
  void extendedTimeoutsDoNotWidenAStream() {
    createInstances(20, 0);
    StockWorkerModel worker = addWorker(1, Duration.ofMillis(300));
    worker.extendedTimeout = Duration.ofHours(1);

    worker.openStream(() -> getMachine(0));

    assertEachJobArrivesOnce(60);
    assertThat(worker.maxJobs).isLessThanOrEqualTo(5);
  }

  @Test
  void streamContinuesWhenALeaderChangeLosesTheEndsOfItsJobs() {
    createInstances(20, 0);
    Machine leader = scenario.getLeader(1);
    int streamNodeId = (leader.getNodeId() + 1) % 3;
    addWorker((leader.getNodeId() + 2) % 3, DEFAULT_TIMEOUT)
        .openStream(() -> getMachine(streamNodeId));
    scenario.runForMillis(4_000);

    scenario.isolateMachine(leader);

    assertEachJobArrivesOnce(60);
    GatewayCore gateway = getMachine(streamNodeId).getNode().core().getGateway();
    scenario.cluster.waitUntil(
        "no job is unfinished", () -> gateway.getUnfinishedJobCount() == 0, Duration.ofSeconds(30));
  }

  @Test
  void loneWorkerOfANodeGetsOnlyItsShare() {
    for (int index = 0; index < 41; index++) {
      Machine gateway = getMachine(index == 0 ? 0 : 1 + index % 2);
      addWorker(gateway.getNodeId(), DEFAULT_TIMEOUT).openStream(() -> gateway);
    }
    scenario.runForMillis(4_000);

    createInstances(200, 100);

    assertEachJobArrivesOnce(600);
    assertThat(workers.getFirst().receivedJobKeys).hasSizeBetween(7, 25);
  }

  @ParameterizedTest
  @ValueSource(longs = {60, 150, 400})
  void workerBehindASlowLinkGetsEachJobPromptlyAndOnce(long delayMillis) {
    scenario = new Scenario(1, 4, 1);
    Machine leader = scenario.getLeader(1);
    int slowNodeId =
        scenario.cluster.getMachines().stream()
            .filter(each -> each != leader && !scenario.getFollowers(1).contains(each))
            .findFirst()
            .orElseThrow()
            .getNodeId();
    scenario.network.addFilter((from, to, _) ->
        Duration.ofMillis((from == slowNodeId) != (to == slowNodeId) ? delayMillis : 8).toNanos());
    addWorker(leader.getNodeId(), DEFAULT_TIMEOUT).openStream(() -> getMachine(slowNodeId));
    scenario.runForMillis(5_000);

    for (int count = 1; count <= 5; count++) {
      int jobCount = 3 * count;
      startInstance(leader.getNodeId());
      scenario.cluster.waitUntil(
          "three jobs arrive",
          () -> listJobKeys().size() >= jobCount,
          Duration.ofMillis(1_500 + 14 * delayMillis));
      scenario.runForMillis(1_700);
    }

    assertEachJobArrivesOnce(15);
  }

  @Test
  void pausedGatewayIsLeasedNoJob() {
    int pausedNodeId = 1;
    for (int index = 0; index < 20; index++) {
      Machine gateway = getMachine(index % 2);
      addWorker(0, DEFAULT_TIMEOUT).openStream(() -> gateway);
    }
    scenario.runForMillis(4_000);

    getMachine(pausedNodeId).getNode().process().setPaused(true);
    scenario.runForMillis(30);
    createInstances(50, 20);

    assertEachJobArrivesOnce(150);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void gatewayThatFailsWhileItsLeasesCommitStrandsNoJob(boolean isKilled) {
    scenario = new Scenario(1, 3, 1);
    Machine leader = scenario.getLeader(1);
    Machine failing = scenario.getFollowers(1).getFirst();
    for (int index = 0; index < 20; index++) {
      Machine gateway = index % 2 == 0 ? leader : failing;
      addWorker(leader.getNodeId(), DEFAULT_TIMEOUT).openStream(() -> gateway);
    }
    scenario.runForMillis(4_000);

    scenario.getFollowers(1).forEach(each -> each.getNode().process().setDiskStalled(true));
    IntStream.range(0, 20).forEach(_ -> startInstance(leader.getNodeId()));
    scenario.runForMillis(10);
    if (isKilled) {
      failing.stop(Termination.KILL);
    } else {
      failing.getNode().process().setPaused(true);
    }
    scenario.runForMillis(20);
    scenario.cluster.getRunningNodes().forEach(each -> each.process().setDiskStalled(false));

    assertEachJobArrivesOnce(60);
  }

  @Test
  @ExpectedFailure(message = "jobs that reached a worker")
  void jobOnItsWayToAKilledGatewayGoesToAnotherWorker() {
    scenario = new Scenario(1, 3, 1);
    Machine leader = scenario.getLeader(1);
    Machine failing = scenario.getFollowers(1).getFirst();
    addWorker(leader.getNodeId(), DEFAULT_TIMEOUT).openStream(() -> failing);
    scenario.runForMillis(4_000);
    scenario.dropMessages(envelope ->
        envelope.getResponses().getJobEventsList().stream().anyMatch(JobEvent::hasLeased)
            && failing.findNode() != null);
    startInstance(leader.getNodeId());
    scenario.runForMillis(50);

    failing.stop(Termination.KILL);
    addWorker(leader.getNodeId(), DEFAULT_TIMEOUT).openStream(() -> leader);
    scenario.runForMillis(30_000);

    assertThat(listJobKeys()).as("jobs that reached a worker").hasSize(3);
  }

  @Test
  void pollThatBarelyWaitsFindsAJobThatAnotherGatewayHolds() {
    for (int round = 0; round < 30; round++) {
      // The credit of a closed poll is revoked only after a moment.
      RunningNode other = getMachine(1).getNode();
      JobSelection selection = new JobSelection("work", 60_000, List.of());
      other.loop().execute(() -> other.core().getGateway().pollJobs(selection, 32, 500, _ -> {}));
      scenario.runForMillis(499);
      scenario.waitForResult(startInstance(1));

      List<List<LeasedJob>> answers = new ArrayList<>();
      RunningNode node = getMachine(2).getNode();
      int timeoutMillis = round % 3 - 1;
      node.loop()
          .execute(
              () -> node.core().getGateway().pollJobs(selection, 9, timeoutMillis, answers::add));
      assertThat(scenario.waitForResult(answers)).as("round " + round).hasSize(1);
    }
  }

  @Test
  void pollsThatDoNotWaitEndWhileOtherGatewaysKeepGettingJobs() {
    scenario = new Scenario(1, 3, 16);
    for (int index = 0; index < 600; index++) {
      Machine gateway = getMachine(index % 2);
      addWorker(gateway.getNodeId(), DEFAULT_TIMEOUT).openStream(() -> gateway);
    }
    scenario.runForMillis(4_000);
    scenario.network.addFilter((_, _, _) -> Duration.ofMillis(4).toNanos());
    IntStream.range(0, 10).forEach(_ -> runLoadForTenMillis());

    List<List<LeasedJob>> answers = new ArrayList<>();
    RunningNode node = getMachine(2).getNode();
    JobSelection selection = new JobSelection("work", 60_000, List.of());
    for (int index = 0; index < 600; index++) {
      node.loop().execute(() -> node.core().getGateway().pollJobs(selection, 9, -1, answers::add));
    }
    int elapsedMillis = 0;
    for (; answers.size() < 600; elapsedMillis += 10) {
      runLoadForTenMillis();
    }

    assertThat(elapsedMillis).isLessThan(150);
  }

  private void runLoadForTenMillis() {
    IntStream.range(0, 10).forEach(index -> startInstance(index % 2));
    scenario.runForMillis(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returningNodeGetsItsShareOfStreamsIfTheyCanMove(boolean hasBalancer) {
    AtomicInteger connectionCount = new AtomicInteger();
    for (int index = 0; index < 100; index++) {
      Machine first = getMachine(1 + index % 2);
      addWorker(1, DEFAULT_TIMEOUT)
          .openStream(() -> {
            int number = connectionCount.getAndIncrement();
            return number < 100 || !hasBalancer ? first : getMachine(number % 3);
          });
    }
    scenario.runForMillis(1_000);

    RunningNode node = getMachine(0).getNode();
    node.loop().execute(() -> node.core().startBalancingWorkers(() -> true));
    scenario.runForMillis(60_000);

    List<Integer> streamCounts =
        scenario.cluster.getRunningNodes().stream()
            .map(each -> each.core().getGateway().getWorkerCounts().getStreamCount())
            .toList();
    if (hasBalancer) {
      assertThat(streamCounts).allMatch(count -> count >= 26 && count <= 37);
    } else {
      assertThat(streamCounts).containsExactly(0, 50, 50);
      assertThat(connectionCount.get()).isEqualTo(100 + 2 * 16);
    }
  }

  private Machine getMachine(int nodeId) {
    return scenario.cluster.getMachine(nodeId);
  }

  private StockWorkerModel addWorker(int restNodeId, Duration jobTimeout) {
    workers.add(new StockWorkerModel(scenario, getMachine(restNodeId), jobTimeout, HANDLER_TIME));
    return workers.getLast();
  }

  private void createInstances(int count, long intervalMillis) {
    IntStream.range(0, count)
        .forEach(_ -> {
          startInstance(0);
          scenario.runForMillis(intervalMillis);
        });
    scenario.runForMillis(100);
  }

  private List<CallResult> startInstance(int nodeId) {
    return StockWorkerModel.startInstance(scenario, nodeId);
  }

  /** The wait is shorter than the default job timeout, so a stranded job fails the test. */
  private void assertEachJobArrivesOnce(int jobCount) {
    scenario.cluster.waitUntil(
        "all jobs arrive", () -> listJobKeys().size() >= jobCount, Duration.ofSeconds(60));
    scenario.runForMillis(10_000);
    assertThat(listJobKeys()).doesNotHaveDuplicates().hasSize(jobCount);
  }

  private List<Long> listJobKeys() {
    return workers.stream().flatMap(worker -> worker.receivedJobKeys.stream()).toList();
  }
}
