package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Requests;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.simulation.cluster.ClusterSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  private Scenario scenario = new Scenario(1, 3, 2);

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

  @Test
  void jobCountsWhileItsWorkerRepeatsTheResultThroughAnotherNode() {
    StockWorkerModel worker = startWorker(1, Duration.ofMinutes(10));
    waitForLongestPollPause(worker, 1);
    deliverJobsAndStopPartition(worker, 1);
    StockWorkerModel.startInstance(scenario, 0, SERVING_SLOT);
    Request completion =
        Requests.addressToSlot(
            Request.newBuilder()
                .setCompleteJob(
                    CompleteJob.newBuilder().setJobKey(worker.receivedJobKeys.getFirst())));

    for (int attempt = 0; attempt < 10; attempt++) {
      List<CallResult> results = new ArrayList<>();
      StockWorkerModel.callGateway(
          scenario.cluster.getMachine(1),
          gateway -> gateway.submitRequest(completion, 20_000, null, results::add));
      scenario.waitForResult(results);
    }

    assertThat(worker.receivedJobKeys).hasSize(1);
    scenario.runForMillis(180_000);
    assertThat(worker.receivedJobKeys).hasSizeGreaterThan(1);
  }

  @Test
  void noResultIsAnnouncedAtFeatureLevel4() {
    scenario =
        new Scenario(
            1,
            ClusterSettings.createDefault(3, 2),
            FeatureLevels.SUPPORTED.toBuilder().setMax(4).build());
    List<Envelope> announcements = new ArrayList<>();
    scenario.dropMessages(
        envelope -> envelope.hasUnansweredResults() && announcements.add(envelope));
    StockWorkerModel worker = startWorker(1, Duration.ofSeconds(1));
    deliverJobsAndStopPartition(worker, 1);

    scenario.runForMillis(15_000);

    assertThat(announcements).isEmpty();
  }

  private StockWorkerModel startWorker(int resultNodeId, Duration handlerTime) {
    StockWorkerModel worker =
        new StockWorkerModel(
            scenario, scenario.cluster.getMachine(resultNodeId), JOB_TIMEOUT, handlerTime);
    worker.openStream(() -> scenario.cluster.getMachine(0));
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
