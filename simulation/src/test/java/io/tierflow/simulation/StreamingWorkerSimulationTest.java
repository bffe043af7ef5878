package io.tierflow.simulation;

import static io.tierflow.gateway.validation.Commands.updateJob;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The answer to a poll of the stock Java worker must fit beside the jobs of its stream, or the
 * worker deadlocks. Polls and results use node 0, and the stream uses another node.
 */
@Tag("simulation")
class StreamingWorkerSimulationTest {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);

  private final Scenario scenario = new Scenario(1, 3, 4);

  @Test
  void cancelledJobsCountUntilTheWorkerHasRunThem() {
    StockWorkerModel worker = startWorker(32, DEFAULT_TIMEOUT, 400);
    scenario.runForMillis(4_000);
    List<Long> instanceKeys = createInstances(200);
    scenario.runForMillis(3_000);

    for (long instanceKey : instanceKeys.subList(0, 100)) {
      scenario.callGateway(getMachine(2), Commands.cancelInstance(instanceKey));
      scenario.runForMillis(10);
    }
    scenario.runForMillis(30_000);

    assertThat(worker.maxJobs).isBetween(16, 32);
  }

  @Test
  void streamContinuesAfterTheResultOfACancelledJob() {
    StockWorkerModel worker = startWorker(32, DEFAULT_TIMEOUT, 400);
    waitForLongPause(worker);
    scenario.callGateway(getMachine(2), Commands.cancelInstance(createInstances(1).getFirst()));
    assertThat(worker.receivedJobKeys).hasSize(1);

    createInstances(1);
    scenario.runForMillis(500);

    assertThat(worker.pausedSinceNanos).isPositive();
    assertThat(worker.receivedJobKeys).hasSize(2);
  }

  @Test
  void streamContinuesAfterTheResultOfACancelledJobWhoseSlotHasMoved() {
    StockWorkerModel worker = startWorker(32, DEFAULT_TIMEOUT, 20_000);
    scenario.runForMillis(200_000);
    scenario.cluster.waitUntil("a poll", () -> worker.pausedSinceNanos == 0, Duration.ofMinutes(2));
    waitForLongPause(worker);
    long pausedSinceNanos = worker.pausedSinceNanos;
    scenario.callGateway(getMachine(2), Commands.cancelInstance(createInstances(1).getFirst()));
    scenario.startResize(32);
    scenario.runForMillis(21_000);

    createInstances(1);
    scenario.runForMillis(500);

    assertThat(worker.pausedSinceNanos).isEqualTo(pausedSinceNanos);
    assertThat(worker.receivedJobKeys).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"60, 400, 200000, 480", "150, 1000, 270000, 260"})
  void longBacklogDoesNotWidenTheStream(
      int timeoutSeconds, int handlerMillis, int runMillis, int minJobCount) {
    StockWorkerModel worker = startWorker(32, Duration.ofSeconds(timeoutSeconds), handlerMillis);
    scenario.runForMillis(4_000);
    createInstances(200);

    scenario.runForMillis(runMillis);

    assertThat(worker.receivedJobKeys).hasSizeGreaterThan(minJobCount).doesNotHaveDuplicates();
    assertThat(worker.maxJobs).isLessThanOrEqualTo(32);
  }

  @ParameterizedTest
  @CsvSource({"32, 100", "32, 40000", "4, 100", "4, 5000"})
  void workerKeepsTheJobsOfAStreamWhoseNodeIsKilled(int capacity, long reconnectMillis) {
    StockWorkerModel worker = startWorker(capacity, DEFAULT_TIMEOUT, 3_000);
    scenario.runForMillis(4_000);
    createInstances(100);
    scenario.runForMillis(20_000);

    getMachine(1).stop(Termination.KILL);
    scenario.runForMillis(reconnectMillis);
    worker.openStream(() -> getMachine(2));
    int receivedCount = worker.receivedJobKeys.size();
    scenario.runForMillis(90_000);

    assertThat(worker.receivedJobKeys).hasSizeGreaterThan(receivedCount + 15);
    assertThat(worker.maxJobs).isLessThanOrEqualTo(capacity);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void smallWorkerDoesNotGetTheCapacityOfALargeOne(int capacity) {
    StockWorkerModel small = startWorker(capacity, DEFAULT_TIMEOUT, 200);
    small.name = "small";
    startWorker(32, DEFAULT_TIMEOUT, 200).name = "large";
    scenario.runForMillis(4_000);

    createInstances(100);
    scenario.runForMillis(20_000);

    assertThat(small.receivedJobKeys).hasSizeGreaterThan(50);
    assertThat(small.maxJobs).isLessThanOrEqualTo(capacity);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void pollAfterAPauseLeavesRoomForTheJobOfTheStream(int capacity) {
    StockWorkerModel worker = startWorker(capacity, Duration.ofSeconds(20), 1_000);
    waitForLongPause(worker);

    createInstances(20);
    scenario.runForMillis(40_000);

    assertThat(worker.receivedJobKeys).hasSizeGreaterThan(32).doesNotHaveDuplicates();
    assertThat(worker.maxJobs).isLessThanOrEqualTo(capacity);
  }

  @Test
  void longJobOfAStreamDoesNotStopTheOtherSmallWorkers() {
    StockWorkerModel first = startWorker(1, DEFAULT_TIMEOUT, 200_000);
    waitForLongPause(first);
    createInstances(1);
    StockWorkerModel second = startWorker(1, DEFAULT_TIMEOUT, 100);

    createInstances(10);
    scenario.runForMillis(15_000);

    assertThat(first.receivedJobKeys).hasSize(1);
    assertThat(second.receivedJobKeys).hasSize(30);
    assertThat(second.maxJobs).isOne();
  }

  @Test
  @ExpectedFailure(message = "jobs in a worker with one permit")
  void smallWorkerKeepsTheJobOfAStreamWhoseNodeIsKilled() {
    StockWorkerModel worker = startWorker(1, DEFAULT_TIMEOUT, 60_000);
    waitForLongPause(worker);
    createInstances(2);
    assertThat(worker.receivedJobKeys).hasSize(1);

    getMachine(1).stop(Termination.KILL);
    scenario.runForMillis(30_000);

    assertThat(worker.maxJobs).as("jobs in a worker with one permit").isOne();
  }

  @Test
  @ExpectedFailure(message = "jobs in a worker with one permit")
  void smallWorkerKeepsTheExtendedJobOfAStreamWhoseNodeIsKilled() {
    StockWorkerModel worker = startWorker(1, Duration.ofSeconds(20), 100_000);
    waitForLongPause(worker);
    createInstances(2);
    long jobKey = worker.receivedJobKeys.getFirst();
    scenario.callGateway(
        getMachine(0), updateJob(jobKey, null, DEFAULT_TIMEOUT.toMillis()).toBuilder());

    getMachine(1).stop(Termination.KILL);
    scenario.runForMillis(60_000);

    assertThat(worker.receivedJobKeys).doesNotHaveDuplicates();
    assertThat(worker.maxJobs).as("jobs in a worker with one permit").isOne();
  }

  @Test
  @ExpectedFailure(message = "jobs in a worker with one permit")
  void reopenedStreamAddsNoJobBesideTheLostOne() {
    StockWorkerModel worker = startWorker(1, DEFAULT_TIMEOUT, 100_000);
    waitForLongPause(worker);
    createInstances(2);

    getMachine(1).stop(Termination.KILL);
    scenario.runForMillis(100);
    worker.openStream(() -> getMachine(2));
    scenario.runForMillis(60_000);

    assertThat(worker.maxJobs).as("jobs in a worker with one permit").isOne();
  }

  @Test
  void firstPollOfALongOpenStreamWaitsUntilItsAnswerFits() {
    StockWorkerModel worker =
        new StockWorkerModel(scenario, getMachine(0), DEFAULT_TIMEOUT, Duration.ofMillis(200));
    worker.openStream(() -> getMachine(1));
    createInstances(200);
    scenario.runForMillis(20_000);
    assertThat(worker.maxJobs).isGreaterThan(32);

    worker.startPolling(32);
    scenario.runForMillis(30_000);

    assertThat(worker.maxJobsAfterPoll).isBetween(1, 32);
  }

  @Test
  void workerThatOnlyPollsDoesNotWaitForTheJobOfALostStream() {
    StockWorkerModel streamingWorker = startWorker(1, DEFAULT_TIMEOUT, 200_000);
    waitForLongPause(streamingWorker);
    createInstances(1);
    assertThat(streamingWorker.receivedJobKeys).hasSize(1);
    getMachine(1).stop(Termination.KILL);
    scenario.runForMillis(15_000);

    StockWorkerModel pollingWorker =
        new StockWorkerModel(scenario, getMachine(0), DEFAULT_TIMEOUT, Duration.ofMillis(10));
    pollingWorker.startPolling(2);
    createInstances(20);
    scenario.runForMillis(10_000);

    assertThat(pollingWorker.receivedJobKeys).hasSizeGreaterThanOrEqualTo(20);
  }

  /** See journal/bugs/small-polls-slow-streams.md. */
  @Test
  @ExpectedFailure(message = "jobs of the polling worker")
  void smallPollerSharesABacklogWithAStreamOfItsName() {
    assertThat(countJobsOfSmallPoller("")).as("jobs of the polling worker").isGreaterThan(100);
  }

  /** The name has the same 6-bit hash as the stream's empty one. */
  @Test
  @ExpectedFailure(message = "jobs of the polling worker")
  void smallPollerSharesABacklogWithAStreamWhoseNameHasItsHash() {
    assertThat(countJobsOfSmallPoller("poller-21"))
        .as("jobs of the polling worker")
        .isGreaterThan(100);
  }

  @Test
  void smallPollerSharesABacklogWithAStreamOfAnotherName() {
    assertThat(countJobsOfSmallPoller("poller")).isGreaterThan(100);
  }

  private int countJobsOfSmallPoller(String pollerName) {
    new StockWorkerModel(scenario, getMachine(0), DEFAULT_TIMEOUT, Duration.ofMillis(200))
        .openStream(() -> getMachine(1));
    createInstances(600);
    StockWorkerModel poller =
        new StockWorkerModel(scenario, getMachine(0), DEFAULT_TIMEOUT, Duration.ofMillis(10));
    poller.name = pollerName;
    poller.startPolling(2);
    scenario.runForMillis(10_000);
    return poller.receivedJobKeys.size();
  }

  /** A kill of a gateway makes each lease that it has yet to return wait for its timeout. */
  @Test
  @ExpectedFailure(message = "returned leases")
  void multithreadedWorkersCauseFewReturnedLeases() {
    scenario.network.addFilter((from, to, _) -> from == to ? 0 : Duration.ofMillis(1).toNanos());
    List<StockWorkerModel> workers = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      Machine gateway = getMachine(index % 3);
      StockWorkerModel worker =
          new StockWorkerModel(scenario, gateway, DEFAULT_TIMEOUT, Duration.ofMillis(200));
      worker.threadCount = 34;
      if (index % 2 == 0) {
        worker.openStream(() -> gateway);
      }
      worker.startPolling(32);
      workers.add(worker);
    }
    scenario.runForMillis(4_000);

    // Each instance has 3 jobs, so a mean interval of 15 ms gives 200 jobs/s.
    for (int index = 0; index < 1_000; index++) {
      StockWorkerModel.startInstance(scenario, index % 3);
      double intervalNanos = scenario.scheduler.getRandom().nextExponential() * 15e6;
      scenario.scheduler.runFor(Duration.ofNanos((long) intervalNanos));
    }
    scenario.runForMillis(5_000);

    assertThat(workers.stream().flatMap(worker -> worker.receivedJobKeys.stream()))
        .hasSize(3_000)
        .doesNotHaveDuplicates();
    long returnedCount =
        scenario.cluster.getRunningNodes().stream()
            .mapToLong(node -> node.core().getGateway().getStats().returnedJobCount())
            .sum();
    assertThat(returnedCount).as("returned leases for 3,000 jobs").isLessThan(30);
  }

  private StockWorkerModel startWorker(int capacity, Duration jobTimeout, long handlerMillis) {
    StockWorkerModel worker =
        new StockWorkerModel(scenario, getMachine(0), jobTimeout, Duration.ofMillis(handlerMillis));
    worker.openStream(() -> getMachine(1));
    worker.startPolling(capacity);
    return worker;
  }

  /** The pause then lasts for at least another second. */
  private void waitForLongPause(StockWorkerModel worker) {
    scenario.cluster.waitUntil(
        "a pause of 3 s between polls",
        () ->
            worker.pausedSinceNanos > 0
                && scenario.scheduler.getNowNanos() - worker.pausedSinceNanos
                    > Duration.ofSeconds(3).toNanos(),
        Scenario.TIMEOUT);
  }

  private List<Long> createInstances(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0)))
        .map(result -> result.response().getInstance().getInstanceKey())
        .toList();
  }

  private Machine getMachine(int nodeId) {
    return scenario.cluster.getMachine(nodeId);
  }
}
