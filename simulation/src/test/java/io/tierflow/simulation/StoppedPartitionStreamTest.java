package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream's window is full of the jobs of a partition that then loses its quorum. */
@Tag("simulation")
class StoppedPartitionStreamTest {
  private static final Duration JOB_TIMEOUT = Duration.ofSeconds(5);
  private static final int STOPPED_PARTITION_ID = 1;
  private static final int STOPPED_SLOT = 0;
  private static final int SERVING_SLOT = Slots.COUNT - 1;

  private final Scenario scenario = new Scenario(1, 3, 2);
  private final Machine streamGateway = scenario.cluster.getMachine(0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void streamWithoutPollsGetsTheJobsOfOtherPartitions(int resultNodeId) {
    StockWorkerModel worker = startWorker(resultNodeId, Duration.ofSeconds(1));
    worker.threadCount = 4;
    Filter outage = deliverJobsAndStopPartition(worker, 4);

    StockWorkerModel.startInstance(scenario, 0, SERVING_SLOT);
    scenario.runForMillis(35_000);

    assertThat(worker.receivedJobKeys).hasSize(4 + 3);
    scenario.network.removeFilter(outage);
    scenario.runForMillis(120_000);
    assertThat(worker.receivedJobKeys.stream().distinct()).hasSize(5 * 3);
  }

  @Test
  void streamOfAPollingWorkerContinuesAfterAnUnansweredResult() {
    assertStreamOfPollingWorkerContinues(0);
  }

  @Test
  @ExpectedFailure(message = "jobs before the next poll")
  void streamOfAPollingWorkerContinuesAfterAnUnansweredResultThroughAnotherNode() {
    assertStreamOfPollingWorkerContinues(1);
  }

  private void assertStreamOfPollingWorkerContinues(int resultNodeId) {
    StockWorkerModel worker = startWorker(resultNodeId, Duration.ofSeconds(1));
    waitForLongestPollPause(worker, 1);
    deliverJobsAndStopPartition(worker, 1);

    StockWorkerModel.startInstance(scenario, 0, SERVING_SLOT);
    scenario.runForMillis(35_000);

    assertThat(worker.maxJobs).isEqualTo(1);
    assertThat(worker.receivedJobKeys).as("jobs before the next poll").hasSize(1 + 3);
  }

  @Test
  void pollsForFourJobsContinueAfterAnUnansweredResultThroughAnotherNode() {
    assertPollsContinue(4);
  }

  @Test
  @ExpectedFailure(message = "jobs after several polls")
  void pollsForOneJobContinueAfterAnUnansweredResultThroughAnotherNode() {
    assertPollsContinue(1);
  }

  private void assertPollsContinue(int maxJobsActive) {
    StockWorkerModel worker = startWorker(1, Duration.ofSeconds(1));
    waitForLongestPollPause(worker, maxJobsActive);
    deliverJobsAndStopPartition(worker, 1);

    StockWorkerModel.startInstance(scenario, 0, SERVING_SLOT);
    scenario.runForMillis(300_000);

    assertThat(worker.receivedJobKeys).as("jobs after several polls").hasSize(1 + 3);
  }

  @Test
  void pollingWorkerWithAnExtendedJobGetsNoMoreThanItsCapacity() {
    StockWorkerModel worker = startWorker(1, Duration.ofMinutes(10));
    worker.extendedTimeout = Duration.ofHours(1);
    waitForLongestPollPause(worker, 1);
    deliverJobsAndStopPartition(worker, 1);

    StockWorkerModel.startInstance(scenario, 0, SERVING_SLOT);
    scenario.runForMillis(300_000);

    assertThat(worker.maxJobs).isEqualTo(1);
  }

  private StockWorkerModel startWorker(int resultNodeId, Duration handlerTime) {
    StockWorkerModel worker =
        new StockWorkerModel(
            scenario, scenario.cluster.getMachine(resultNodeId), JOB_TIMEOUT, handlerTime);
    worker.openStream(() -> streamGateway);
    scenario.runForMillis(4_000);
    return worker;
  }

  private void waitForLongestPollPause(StockWorkerModel worker, int maxJobsActive) {
    worker.startPolling(maxJobsActive);
    scenario.runForMillis(300_000);
    long startNanos = scenario.scheduler.getNowNanos();
    scenario.cluster.waitUntil(
        "an empty poll", () -> worker.pausedSinceNanos > startNanos, Scenario.TIMEOUT);
    scenario.runForMillis(5_000);
  }

  private Filter deliverJobsAndStopPartition(StockWorkerModel worker, int jobCount) {
    for (int index = 0; index < jobCount; index++) {
      StockWorkerModel.startInstance(scenario, 0, STOPPED_SLOT);
    }
    scenario.runForMillis(500);
    assertThat(worker.receivedJobKeys).hasSize(jobCount);
    return scenario.dropMessages(
        envelope -> envelope.getRaft().getGroupId() == STOPPED_PARTITION_ID);
  }
}
