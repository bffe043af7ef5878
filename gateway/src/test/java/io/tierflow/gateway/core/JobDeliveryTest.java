package io.tierflow.gateway.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.WorkerCounts;
import io.tierflow.runtime.testing.Latency;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobDeliveryTest {
  private static final long JOB_TIMEOUT_MILLIS = 7_200_000;
  private static final JobSelection SELECTION =
      new JobSelection(FakeJobs.TYPE, JOB_TIMEOUT_MILLIS, List.of());

  private final List<LeasedJob> delivered = new ArrayList<>();
  private CoreFixture fixture;
  private FakeJobs jobs;
  private GatewayCore core;

  private void startCluster(long seed, int partitionCount) {
    fixture = new CoreFixture(seed, partitionCount);
    jobs = fixture.cluster.jobs;
    core = fixture.addGateway();
    delivered.clear();
  }

  private void createJobs(int partitionId, int count) {
    for (int index = 0; index < count; index++) {
      jobs.createJob(fixture.cluster.getFirstSlot(partitionId), "");
    }
  }

  private void completeJob(GatewayCore gateway, LeasedJob job) {
    gateway.submitRequest(
        CoreFixture.createCompletion(job.getLease().getJobKey()), 60_000, null, result -> {});
  }

  private void pollForever(GatewayCore gateway, int maxJobs, Consumer<LeasedJob> handler) {
    gateway.pollJobs(
        SELECTION,
        maxJobs,
        10_000,
        batch -> {
          assertThat(batch).hasSizeLessThanOrEqualTo(maxJobs);
          delivered.addAll(batch);
          batch.forEach(handler);
          fixture.scheduler.schedule(
              Duration.ofMillis(1), () -> pollForever(gateway, maxJobs, handler));
        });
  }

  private void openStream(GatewayCore gateway, Consumer<LeasedJob> handler) {
    gateway.openJobStream(
        SELECTION,
        batch -> {
          delivered.addAll(batch);
          batch.forEach(handler);
        });
  }

  @Test
  void standingCreditIsSplitAndLeasesAJobWhenItIsCreated() {
    startCluster(1, 4);
    core.pollJobs(SELECTION, 32, 10_000, delivered::addAll);
    fixture.runMillis(5);
    assertThat(jobs.getUnusedCredit()).isEqualTo(32);
    createJobs(3, 1);
    assertThat(jobs.getLeasedCount()).isEqualTo(1);
    fixture.runMillis(1);
    assertThat(delivered).hasSize(1);
    fixture.runMillis(20);
    assertThat(jobs.getUnusedCredit()).isZero();
  }

  @Test
  void oneCreditReachesEachOf64PartitionsInTurn() {
    startCluster(1, 64);
    createJobs(1, 500);
    IntStream.rangeClosed(2, 64).forEach(partitionId -> createJobs(partitionId, 1));
    pollForever(core, 1, job -> {});
    fixture.scheduler.waitUntil("70 jobs", () -> delivered.size() >= 70, Duration.ofSeconds(1));
    assertThat(delivered.stream().map(job -> Keys.getSlot(job.getLease().getJobKey())).distinct())
        .hasSize(64);
  }

  @Test
  void anUnresponsivePartitionWithABacklogDoesNotKeepTheCredit() {
    startCluster(1, 2);
    createJobs(1, 5);
    core.pollJobs(SELECTION, 1, 10_000, delivered::addAll);
    fixture.runMillis(50);
    fixture.setResponsesCut(0, true);
    core.pollJobs(SELECTION, 1, 10_000, delivered::addAll);
    fixture.runMillis(5);
    createJobs(2, 1);
    fixture.runMillis(320);
    assertThat(delivered).hasSize(2);
  }

  @Test
  void anImmediatePollGathersTheBacklogOfAllPartitions() {
    startCluster(1, 16);
    List<List<LeasedJob>> responses = new ArrayList<>();
    core.pollJobs(SELECTION, 10, -1, responses::add);
    fixture.runMillis(5);
    IntStream.rangeClosed(10, 16).forEach(partitionId -> createJobs(partitionId, 1));
    fixture.runMillis(100);
    createJobs(16, 2);
    core.pollJobs(SELECTION, 10, -1, responses::add);
    fixture.runMillis(10);
    assertThat(responses).extracting(List::size).containsExactly(0, 9);
  }

  @Test
  void aLongPollEndsEmptyAndThenTheGatewayStopsSending() {
    startCluster(1, 4);
    List<List<LeasedJob>> responses = new ArrayList<>();
    core.pollJobs(SELECTION, 10, 3_000, responses::add);
    fixture.runMillis(2_999);
    assertThat(responses).isEmpty();
    fixture.runMillis(5_000);
    assertThat(responses).containsExactly(List.of());
    long eventCount = fixture.scheduler.getEventCount();
    fixture.runMillis(60_000);
    assertThat(fixture.scheduler.getEventCount()).isEqualTo(eventCount);
  }

  @Test
  void sessionsOfManyPartitionsRefreshRarely() {
    startCluster(1, 512);
    openStream(core, job -> {});
    fixture.runMillis(4_000);
    fixture.cluster.demandCount = 0;
    fixture.runMillis(6_400);
    assertThat(fixture.cluster.demandCount).isEqualTo(512);
    createJobs(1, 1);
    fixture.runMillis(1_000);
    assertThat(delivered).hasSize(1);
    assertThat(fixture.cluster.demandCount).isBetween(512, 512 + 1);
  }

  @Test
  void anIdleLongPollSendsOneDemandForItsEvidenceAndNoneForItsRenewal() {
    startCluster(1, 16);
    pollWithPauses();
    fixture.runMillis(550);

    for (int round = 0; round < 4; round++) {
      fixture.cluster.demandCount = 0;
      fixture.runMillis(1_000);
      assertThat(fixture.cluster.demandCount).as("demands around the renewal").isZero();
      fixture.runMillis(100);
      assertThat(fixture.cluster.demandCount).as("demands at half the timeout").isEqualTo(16);
    }
  }

  /** The stock worker pauses for 100 ms after an empty poll. */
  private void pollWithPauses() {
    core.pollJobs(
        SELECTION,
        32,
        1_000,
        _ -> fixture.scheduler.schedule(Duration.ofMillis(100), this::pollWithPauses));
  }

  @Test
  void aJobLeasedForAClosedPollIsReturned() {
    startCluster(1, 1);
    JobHandle poll = core.pollJobs(SELECTION, 1, 10_000, delivered::addAll);
    fixture.runMillis(5);
    poll.close();
    createJobs(1, 1);
    fixture.runMillis(40);
    assertThat(delivered).isEmpty();
    assertThat(jobs.returnedLeaseIds).hasSize(1);
    assertThat(jobs.getLeasedCount()).isZero();
  }

  @Test
  void aNewLeaderReturnsALostPushButNotADeliveredOne() {
    startCluster(1, 1);
    openStream(core, job -> {});
    fixture.runMillis(3_200);
    createJobs(1, 1);
    fixture.runMillis(5);
    fixture.setResponsesCut(0, true);
    createJobs(1, 1);
    core.onLeaderHint(fixture.cluster.electLeader(1));
    fixture.runMillis(10);
    assertThat(delivered)
        .extracting(job -> job.getLease().getJobKey())
        .hasSize(2)
        .doesNotHaveDuplicates();
    assertThat(jobs.returnedLeaseIds).hasSize(1);
  }

  @Test
  void aLatePushOfAReturnedLeaseIsNotDelivered() {
    startCluster(1, 2);
    openStream(core, job -> {});
    fixture.runMillis(5);
    fixture.network.addFilter((from, to, envelope) -> from == 0 ? MILLISECONDS.toNanos(100) : 0);
    createJobs(1, 1);
    fixture.cluster.moveSlot(0, 2);
    fixture.runMillis(500);
    assertThat(jobs.returnedLeaseIds).hasSize(1);
    assertThat(delivered)
        .singleElement()
        .matches(job -> !jobs.returnedLeaseIds.contains(job.getLease().getLeaseId()));
  }

  @Test
  void aRemovedLeaseIsNotReturned() {
    fixture = new CoreFixture(1, 1);
    jobs = fixture.cluster.jobs;
    core =
        fixture.addGatewayWithoutMetadata(
            new GatewaySettings(1_000, 1_000, 1 << 20, 64, 10, 4, 3_000));
    core.onMetadata(fixture.cluster.getMetadata());
    pollForever(core, 32, job -> {});
    createJobs(1, 20);
    fixture.runMillis(100);
    core.onLeaderHint(fixture.cluster.electLeader(1));
    fixture.runMillis(100);
    assertThat(delivered).hasSize(20);
    assertThat(jobs.returnedLeaseIds).isEmpty();
  }

  @Test
  void aJobWhoseDeadlinePassedDuringAPauseIsNotDelivered() {
    startCluster(1, 1);
    core.openJobStream(
        new JobSelection(FakeJobs.TYPE, 500, List.of()),
        batch -> {
          batch.forEach(job ->
              assertThat(job.getLease().getDeadlineMillis())
                  .isGreaterThan(fixture.getTimeMillis()));
          delivered.addAll(batch);
        });
    fixture.runMillis(5);
    fixture.gatewayProcesses.getFirst().setPaused(true);
    createJobs(1, 1);
    fixture.runMillis(1_500);
    fixture.gatewayProcesses.getFirst().setPaused(false);
    fixture.runMillis(20);
    assertThat(delivered).hasSize(1);
    assertThat(jobs.returnedLeaseIds).hasSize(1);
  }

  @Test
  void aJobPushedDuringAPauseIsNotWrittenToAStreamThatWasClosedMeanwhile() {
    startCluster(1, 1);
    JobHandle stream = core.openJobStream(SELECTION, delivered::addAll);
    fixture.runMillis(500);
    fixture.gatewayProcesses.getFirst().setPaused(true);
    createJobs(1, 1);
    fixture.runMillis(4_000);
    fixture.gatewayProcesses.getFirst().setPaused(false);
    fixture.runMillis(50);
    stream.close();
    assertThat(delivered).isEmpty();
    core.pollJobs(SELECTION, 1, 10_000, delivered::addAll);
    fixture.runMillis(200);
    assertThat(delivered).hasSize(1);
  }

  @Test
  void aStreamRespectsFlowControlAndItsWindow() {
    startCluster(1, 4);
    int windowSize = 4;
    JobHandle stream = core.openJobStream(SELECTION, delivered::addAll);
    stream.setBufferedBytes(1);
    createJobs(1, 3 * windowSize);
    fixture.runMillis(100);
    assertThat(delivered).isEmpty();
    stream.setBufferedBytes(0);
    fixture.runMillis(10_000);
    assertThat(delivered).hasSize(windowSize);
    assertThat(jobs.getLeasedCount()).isEqualTo(windowSize);
    completeJob(core, delivered.getFirst());
    fixture.runMillis(10);
    assertThat(delivered).hasSize(windowSize + 2);
  }

  @Test
  void completionsThroughAnotherGatewayDoNotThrottleAStream() {
    startCluster(1, 4);
    GatewayCore other = fixture.addGateway();
    createJobs(2, 2_000);
    openStream(
        core,
        job -> fixture.scheduler.schedule(Duration.ofMillis(100), () -> completeJob(other, job)));
    fixture.scheduler.waitUntil(
        "all jobs are complete", () -> jobs.getJobCount() == 0, Duration.ofSeconds(10));
    assertThat(delivered).hasSize(2_000);
  }

  @Test
  void aPollResponseStaysBelowTheInboundLimitAndAnOversizedJobFails() {
    startCluster(1, 1);
    jobs.createJob(0, "x".repeat(6 << 20));
    IntStream.range(0, 4).forEach(index -> jobs.createJob(0, "x".repeat(1 << 20)));
    core.pollJobs(SELECTION, 32, 1_000, delivered::addAll);
    fixture.runMillis(100);
    assertThat(delivered).hasSize(2);
    assertThat(jobs.returnedLeaseIds).hasSize(2);
    assertThat(fixture.cluster.appliedRequests).singleElement().matches(Request::hasFailJob);
  }

  @Test
  void thePartitionWithTheOldestBacklogGetsMostCredit() {
    startCluster(1, 4);
    createJobs(3, 500);
    fixture.runMillis(5_000);
    List.of(1, 2, 4).forEach(partitionId -> createJobs(partitionId, 500));
    pollForever(core, 32, job -> {});
    fixture.scheduler.waitUntil("500 jobs", () -> delivered.size() >= 500, Duration.ofSeconds(1));
    int oldestSlot = fixture.cluster.getFirstSlot(3);
    assertThat(delivered.stream().map(job -> Keys.getSlot(job.getLease().getJobKey())))
        .filteredOn(slot -> slot == oldestSlot)
        .hasSizeGreaterThan(350);
  }

  @Test
  void streamsThatStopReadingHoldBoundedBytesAndAreReset() {
    startCluster(1, 1);
    List<StalledStream> streams =
        IntStream.range(0, 100).mapToObj(_ -> new StalledStream()).toList();
    fixture.runMillis(4_000);
    String variables = "x".repeat(1 << 20);
    for (int index = 0; index < 60; index++) {
      jobs.createJob(0, variables);
      fixture.runMillis(5);
    }
    assertThat(streams).filteredOn(stream -> stream.jobCount > 0).hasSize(32);

    core.pollJobs(SELECTION, 1, 1_000, delivered::addAll);
    fixture.runMillis(9_000);
    assertThat(delivered).hasSize(1);
    assertThat(streams).noneMatch(stream -> stream.isReset);
    fixture.runMillis(2_000);
    assertThat(streams).anyMatch(stream -> stream.isReset);
    assertThat(streams).filteredOn(stream -> stream.jobCount > 0).hasSizeGreaterThan(32);
  }

  @Test
  void largeJobsGetLittleCreditAndSmallOnesRegainIt() {
    startCluster(1, 16);
    IntStream.range(0, 100).forEach(_ -> openStream(core, job -> {}));
    fixture.runMillis(4_000);

    IntStream.range(0, 3).forEach(_ -> jobs.createJob(0, "x".repeat(3 << 20)));
    fixture.runMillis(100);
    assertThat(jobs.getUnusedCredit()).isOne();

    createJobs(2, 20);
    fixture.runMillis(100);
    assertThat(delivered).hasSize(23);
    assertThat(jobs.getUnusedCredit()).isGreaterThan(150);
  }

  @Test
  void aStreamWhoseJobOutlastsItsRelocationGetsJobsAgain() {
    startCluster(1, 1);
    openStream(core, job -> {});
    createJobs(1, 1);
    fixture.runMillis(4_000);

    core.relocateWorkers(WorkerCounts.newBuilder().setStreamCount(1).build());
    createJobs(1, 1);
    fixture.runMillis(1_000);
    assertThat(delivered).hasSize(1);

    fixture.runMillis(5_000);
    assertThat(delivered).hasSize(2);
  }

  private final class StalledStream implements JobReceiver {
    final JobHandle handle = core.openJobStream(SELECTION, this);
    int jobCount;
    boolean isReset;

    @Override
    public void onJobs(List<LeasedJob> batch) {
      handle.setBufferedBytes((long) ++jobCount << 20);
    }

    /** The poll for one job belongs to another worker, so the stream need not yield to it. */
    @Override
    public String getWorkerName() {
      return "stalled";
    }

    @Override
    public void onStalled() {
      isReset = true;
    }
  }

  @Test
  void anImmediatePollWaitsForASlowLeader() {
    startCluster(1, 1);
    createJobs(1, 1);
    fixture.network.addFilter((from, to, envelope) -> from == 0 ? MILLISECONDS.toNanos(400) : 0);
    core.pollJobs(SELECTION, 1, -1, delivered::addAll);
    fixture.runMillis(700);
    assertThat(delivered).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"7200000, 150, 8", "7200000, 400, 8", "7200000, 5000, 5", "1000, 400, 5"})
  void anImmediatePollWithJobsWaitsForASlowPartitionWithinItsLimits(
      long jobTimeoutMillis, long delayMillis, int expectedCount) {
    startCluster(1, 2);
    createJobs(1, 3);
    createJobs(2, 5);
    fixture.network.addFilter(
        (from, to, envelope) -> from == 0 ? MILLISECONDS.toNanos(delayMillis) : 0);
    List<List<LeasedJob>> responses = new ArrayList<>();

    core.pollJobs(
        new JobSelection(FakeJobs.TYPE, jobTimeoutMillis, List.of()), 100, -1, responses::add);
    fixture.runMillis(701);

    assertThat(responses).extracting(List::size).containsExactly(expectedCount);
  }

  @Test
  void anImmediatePollFailsRatherThanDenyJobsThatItCannotGet() {
    startCluster(1, 1);
    createJobs(1, 1);
    List<String> results = new ArrayList<>();
    core.pollJobs(SELECTION, 1, -1, createRecorder(results)).setBufferedBytes(1);
    fixture.runMillis(1_000);
    assertThat(results).containsExactly("unconfirmed");
  }

  @Test
  void anImmediatePollFailsIfASlotHasMovedToAnUnknownPartition() {
    fixture = new CoreFixture(1, 2);
    core = fixture.addGatewayWithoutMetadata(GatewaySettings.createDefault());
    core.onMetadata(fixture.cluster.getMetadata().toBuilder().removeGroups(1).build());
    fixture.cluster.moveSlot(0, 2);
    fixture.cluster.jobs.createJob(0, "");
    List<String> results = new ArrayList<>();

    core.pollJobs(SELECTION, 1, -1, createRecorder(results));
    fixture.runMillis(1_000);

    assertThat(results).containsExactly("unconfirmed");
  }

  @ParameterizedTest
  @CsvSource({"0, unconfirmed", "9000, 0 jobs"})
  void aLongPollFailsIfOnePartitionHasNotServedIt(long outageStartMillis, String expectedResult) {
    startCluster(1, 2);
    core.pollJobs(SELECTION, 1, 1_000, delivered::addAll);
    fixture.runMillis(1_001);
    List<String> results = new ArrayList<>();

    core.pollJobs(SELECTION, 1, 20_000, createRecorder(results));
    fixture.runMillis(outageStartMillis);
    fixture.cluster.deposeLeader(2);
    fixture.runMillis(20_001);

    assertThat(results).containsExactly(expectedResult);
  }

  private static JobReceiver createRecorder(List<String> results) {
    return new JobReceiver() {
      @Override
      public void onJobs(List<LeasedJob> batch) {
        results.add(batch.size() + " jobs");
      }

      @Override
      public void onUnconfirmedBacklog() {
        results.add("unconfirmed");
      }
    };
  }

  @Test
  void longVariableListsAreRefusedBeforeADemandExceedsItsEnvelope() {
    startCluster(1, 1);
    List<Integer> envelopeSizes = new ArrayList<>();
    fixture.network.addFilter((from, to, envelope) -> {
      envelopeSizes.add(envelope.getSerializedSize());
      return 0;
    });
    List<String> names =
        IntStream.range(0, 16).mapToObj(index -> index + "\u4e2d".repeat(1_000)).toList();

    List<JobHandle> streams =
        IntStream.range(0, 750)
            .mapToObj(index ->
                core.openJobStream(new JobSelection("type" + index, 1_000, names), _ -> {}))
            .filter(Objects::nonNull)
            .toList();
    core.pollJobs(
        new JobSelection(FakeJobs.TYPE, 1_000, List.of("id")), 1, 1_000, delivered::addAll);
    createJobs(1, 1);
    fixture.runMillis(100);

    assertThat(Collections.max(envelopeSizes)).isLessThan(4 << 20);
    assertThat(delivered).hasSize(1);
    streams.getFirst().close();
    assertThat(core.openJobStream(new JobSelection("another", 1_000, names), _ -> {})).isNotNull();
  }

  @Test
  void twoThousandWorkersThatConnectAtOnceShareAFewDemands() {
    startCluster(1, 64);
    IntStream.range(0, 2_000).forEach(index -> createJobs(1 + index % 64, 1));
    for (int index = 0; index < 2_000; index++) {
      core.pollJobs(SELECTION, 1, 10_000, delivered::addAll);
    }
    fixture.runMillis(20);
    assertThat(delivered).hasSize(2_000);
    assertThat(fixture.cluster.demandCount).isLessThan(64 * 8);
  }

  @Test
  void everyJobIsDeliveredOnceAndWithoutItsTimeoutUnderRandomFaults() {
    int returnedCount = 0;
    for (long seed = 0; seed < 100; seed++) {
      startCluster(seed, 4);
      runRandomFaults();
      assertThat(jobs.getJobCount()).as("seed %d: jobs left", seed).isZero();
      assertThat(delivered)
          .as("seed %d", seed)
          .extracting(job -> job.getLease().getJobKey())
          .doesNotHaveDuplicates();
      assertThat(delivered)
          .as("seed %d", seed)
          .noneMatch(job -> jobs.returnedLeaseIds.contains(job.getLease().getLeaseId()));
      returnedCount += jobs.returnedLeaseIds.size();
    }
    assertThat(returnedCount).isPositive();
  }

  private void runRandomFaults() {
    RandomGenerator random = fixture.scheduler.getRandom();
    GatewayCore other = fixture.addGateway();
    Consumer<LeasedJob> handler =
        job ->
            fixture.scheduler.schedule(
                Duration.ofMillis(random.nextInt(500)),
                () -> completeJob(random.nextBoolean() ? core : other, job));
    pollForever(core, 1 + random.nextInt(8), handler);
    if (random.nextBoolean()) {
      openStream(random.nextBoolean() ? core : other, handler);
    }
    fixture.network.setLossProbability(0.03);
    fixture.network.setDuplicateProbability(0.03);
    fixture.network.setReordering(0.05, Latency.ofMillis(1, 500));
    for (int index = 0; index < 300; index++) {
      jobs.createJob(random.nextInt(6), "");
      if (random.nextInt(10) == 0) {
        fixture.injectFault(4, 6);
      }
      fixture.runMillis(random.nextInt(30));
    }
    fixture.network.setLossProbability(0);
    fixture.network.setReordering(0, Latency.ofMillis(0, 0));
    fixture.scheduler.runUntil(() -> jobs.getJobCount() == 0, Duration.ofSeconds(20));
  }
}
