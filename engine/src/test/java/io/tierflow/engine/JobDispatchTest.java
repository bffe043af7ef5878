package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.TestClient.createSubscription;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ReturnJob;
import io.tierflow.protocol.schema.UpdateJob;
import io.tierflow.protocol.schema.WorkerMix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which gateway gets which job. One partition owns all slots. */
class JobDispatchTest extends EngineFixture {
  private static final GatewayId GATEWAY = TestClient.GATEWAY;
  private static final GatewayId OTHER = new GatewayId(2, 202);
  private static final String WORK = "work";

  private final Map<GatewayId, List<JobEvent>> eventsByGateway = new HashMap<>();
  private int createdCount;

  @BeforeEach
  void deployProcess() {
    String task = createExtensions(createJobType("=type"));
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START, createNode("serviceTask", "task", task, createLoop(false, "", "")), END)));
    cluster.moveSlots(1);
    cluster.jobEventListener =
        (gateway, event) -> {
          client.jobEvents.add(event);
          eventsByGateway.computeIfAbsent(gateway, _ -> new ArrayList<>()).add(event);
        };
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void backlogBeyondTheWindowIsLeasedOldestFirstWhileNewJobsArrive(long seed) {
    Random random = new Random(seed);
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 0));
    int jobCount = 0;
    while (jobCount < 4_000) {
      int count = random.nextInt(100) == 0 ? 300 : 1;
      createJobs(WORK, count, "");
      cluster.advanceTime(1);
      jobCount += count;
    }
    if (random.nextBoolean()) {
      cluster.restartPartition(0);
      client.sendDemand(GATEWAY, 1, createSubscription(WORK, 0));
    }

    List<Integer> indexes = new ArrayList<>();
    for (int credit = 0; indexes.size() < jobCount; ) {
      credit += 1 + random.nextInt(200);
      client.sendDemand(GATEWAY, 1, createSubscription(WORK, credit));
      client.takePushedJobs().forEach(job -> indexes.add(getIndex(job)));
      assertThat(indexes).hasSize(Math.min(credit, Math.max(indexes.size(), jobCount)));
      createJobs(WORK, 1, "");
    }

    assertThat(indexes).isSorted();
  }

  @Test
  void returnedJobKeepsItsAgeAndAnExpiredOneQueuesAgain() {
    IntStream.range(0, 3).forEach(_ -> createJobs(WORK, 1, ""));
    returnJob(leaseJobs(1).getFirst().getLease());
    assertThat(leaseJobs(2)).extracting(JobDispatchTest::getIndex).containsExactly(0);

    cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS);

    assertThat(leaseJobs(5)).extracting(JobDispatchTest::getIndex).containsExactly(1, 2, 0);
  }

  @Test
  void gatewaysShareJobsByTheirFreeWorkers() {
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 999).setFreeWorkerCount(1));
    client.sendDemand(OTHER, 1, createSubscription(WORK, 999).setFreeWorkerCount(20));

    IntStream.range(0, 210).forEach(_ -> createJobs(WORK, 1, ""));

    assertThat(countLeases(GATEWAY)).isBetween(9L, 11L);
  }

  @Test
  void silentGatewayIsPingedAndGetsNoJobUntilItAnswers() {
    JobSubscription.Builder subscription = createSubscription(WORK, 999);
    client.sendDemand(GATEWAY, 1, subscription);
    client.sendDemand(OTHER, 1, subscription);
    cluster.silentGateways.add(OTHER);
    cluster.runFor(40);

    createJobs(WORK, 10, "");
    cluster.runFor(140);

    assertThat(countLeases(GATEWAY)).isEqualTo(10);
    assertThat(eventsByGateway.get(OTHER))
        .noneMatch(JobEvent::hasLeased)
        .anyMatch(event -> event.getEventCase() == JobEvent.EventCase.EVENT_NOT_SET);
    client.sendDemand(OTHER, 1, subscription);
    createJobs(WORK, 2, "");
    assertThat(countLeases(OTHER)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pushThatHasNotLeftWhenItsGatewayFailsGoesToAnother(boolean isReset) {
    client.sendDemand(OTHER, 1, createSubscription(WORK, 3));
    List<Runnable> releases = new ArrayList<>();
    cluster.jobEventCommits = releases::add;
    createJobs(WORK, 3, "");
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 9));
    assertThat(getBacklog()).isZero();

    cluster.silentGateways.add(OTHER);
    if (isReset) {
      cluster.partitions.getFirst().engine.suspendJobDemand(OTHER.nodeId());
    } else {
      cluster.runFor(20);
    }
    cluster.jobEventCommits = Runnable::run;
    releases.forEach(Runnable::run);
    cluster.runFor(isReset ? 1 : 140);

    assertThat(countLeases(OTHER)).isZero();
    assertThat(countLeases(GATEWAY)).isEqualTo(3);
    // The gateway was only cut off. It has all of its credit, and has missed no event.
    client.sendDemand(GATEWAY, 1);
    client.sendDemand(OTHER, 1, createSubscription(WORK, 3));
    createJobs(WORK, 5, "");
    assertThat(countLeases(OTHER)).isEqualTo(3);
  }

  @Test
  void jobForAnIdleGatewayIsLeasedAtItsCreationAndSentAfterAPing() {
    client.sendDemand(OTHER, 1, createSubscription(WORK, 1));
    cluster.silentGateways.add(OTHER);
    cluster.runFor(1_000);
    client.jobEvents.clear();

    createJobs(WORK, 1, "");
    assertThat(getBacklog()).isZero();
    assertThat(countLeases(OTHER)).isZero();
    cluster.partitions.getFirst().engine.recordGatewayContact(OTHER);

    assertThat(client.jobEvents)
        .extracting(JobEvent::getEventCase)
        .containsExactly(JobEvent.EventCase.EVENT_NOT_SET, JobEvent.EventCase.LEASED);
    assertThat(client.jobEvents.getLast().getSequence())
        .isEqualTo(client.jobEvents.getFirst().getSequence() + 1);
  }

  @Test
  void pushesStopUntilTheirBytesAreAcknowledged() {
    createJobs(WORK, 20, "x".repeat(600_000));
    client.receivedJobBytes = 0;

    List<LeasedJob> jobs = leaseJobs(20);
    assertThat(jobs).hasSize(2);
    assertThat(leaseJobs(20)).isEmpty();
    client.receivedJobBytes = jobs.stream().mapToLong(LeasedJob::getSerializedSize).sum();
    assertThat(leaseJobs(20)).hasSize(2);
  }

  @Test
  void newTypeScansOnlyTheSlotsThatHaveIt() {
    IntStream.range(0, 2_000).forEach(index -> createJobs("type" + index, 1, ""));
    cluster.restartPartition(0);
    cluster.runPending();
    cluster.statistics.resetCounters();

    IntStream.range(0, 400).forEach(index -> client.activateJob("type" + index));

    assertThat(cluster.statistics.scannedRangeCount).isBetween(400L, 1_000L);
  }

  @Test
  void backlogCountsJobsInBackoffAcrossTerms() {
    createJobs(WORK, 30, "");
    leaseJobs(20).stream().limit(15).forEach(job -> failJob(job, 1, 3_600_000));
    assertThat(getBacklog()).isEqualTo(25);

    cluster.restartPartition(0);
    cluster.runPending();
    assertThat(getBacklog()).isEqualTo(25);

    cluster.advanceTime(3_600_000);
    cluster.runFor(200);
    assertThat(getBacklog()).isEqualTo(30);
    assertThat(client.activateJobs(WORK)).hasSize(30);
    assertThat(getBacklog()).isZero();
  }

  @Test
  void jobCanFailAfterItsTimeout() {
    createJobs(WORK, 1, "");
    LeasedJob job = client.activateJob(WORK);
    cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS);

    assertThat(failJob(job, 0, 0)).isEqualTo(Response.Status.OK);

    assertThat(client.getIncident(job.getInstanceKey()).getErrorType()).isEqualTo("JOB_NO_RETRIES");
    assertThat(client.activateJobs(WORK)).isEmpty();
  }

  @Test
  void gatewayLearnsOfTheEndOfALeaseButNotOfItsExtension() {
    createJobs(WORK, 1, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 1));
    LeasedJob job = client.takePushedJobs().getFirst();
    long jobKey = job.getLease().getJobKey();

    UpdateJob.Builder update = UpdateJob.newBuilder().setJobKey(jobKey).setTimeoutMillis(1_000);
    client.sendAndExpectOk(client.startRequestForKey(jobKey).setUpdateJob(update));
    assertThat(eventsByGateway.get(OTHER)).noneMatch(JobEvent::hasEnded);
    failJob(job, 1, 0);

    assertThat(eventsByGateway.get(OTHER)).anyMatch(each -> each.getEnded().equals(job.getLease()));
  }

  @Test
  void subscriptionLearnsOfOtherWorkersWithItsSelection() {
    WorkerMix polling = WorkerMix.newBuilder().setExclusivePollerNames(32).build();
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 0));

    client.sendDemand(OTHER, 1, createSubscription(WORK, 0).setMix(polling).setTimeoutMillis(1));
    client.sendDemand(OTHER, 1, createSubscription(WORK, 0).setMix(polling).setSubscriptionId(1));
    client.sendDemand(OTHER, 1);

    assertThat(eventsByGateway.get(GATEWAY))
        .filteredOn(JobEvent::hasOtherWorkers)
        .extracting(event -> event.getOtherWorkers().getMix().getExclusivePollerNames())
        .containsExactly(32L, 32L, 0L, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void jobsAboveThePayloadLimitWaitUntilTheLimitEnds(boolean isSubscriptionRemoved) {
    createJobs(WORK, 1, "x".repeat(50_000));
    createJobs(WORK, 1, "");
    JobSubscription.Builder limited =
        createSubscription(WORK, 9).setHasShortPoll(true).setMaxPayloadBytes(1_000);
    client.sendDemand(OTHER, 1, limited);
    createJobs(WORK, 1, "x".repeat(50_000));
    assertThat(client.takePushedJobs()).extracting(JobDispatchTest::getIndex).containsExactly(1);
    settleFirstPush(limited);
    assertThat(eventsByGateway.get(OTHER))
        .filteredOn(JobEvent::hasEmptyBacklog)
        .extracting(event -> event.getEmptyBacklog().getMaxPayloadBytes())
        .containsOnly(1_000);
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 9).setHasShortPoll(true));
    assertThat(hasConfirmedSlots()).isFalse();

    if (isSubscriptionRemoved) {
      client.sendDemand(OTHER, 1);
    } else {
      client.sendDemand(OTHER, 1, createSubscription(WORK, 1));
    }

    assertThat(client.takePushedJobs()).extracting(JobDispatchTest::getIndex).containsExactly(0, 2);
  }

  @Test
  void jobsSkippedForASilentGatewayGoToAnotherAfterThePingTimeout() {
    createJobs(WORK, 1, "x".repeat(50_000));
    createJobs(WORK, 1, "x".repeat(50_000));
    client.sendDemand(
        OTHER, 1, createSubscription(WORK, 9).setHasShortPoll(true).setMaxPayloadBytes(1_000));
    cluster.silentGateways.add(OTHER);
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 9));
    assertThat(client.takePushedJobs()).isEmpty();

    cluster.runFor(200);

    assertThat(client.takePushedJobs()).extracting(JobDispatchTest::getIndex).containsExactly(0, 1);
  }

  @Test
  void shortPollLearnsOfAJobThatAnotherGatewayMayReturn() {
    createJobs(WORK, 1, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 1));

    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 1).setHasShortPoll(true));
    assertThat(hasConfirmedSlots()).isFalse();
    settleFirstPush(createSubscription(WORK, 1));

    assertThat(hasConfirmedSlots()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shortPollWaitsForALaterLeaseOnlyIfItsJobWasReturned(boolean isReturned) {
    createJobs(WORK, 1, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 2));
    Lease lease = client.takePushedJobs().getFirst().getLease();
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 0).setHasShortPoll(true));

    if (isReturned) {
      returnJob(lease);
    } else {
      createJobs(WORK, 1, "");
    }
    cluster.runPending();
    settleFirstPush(createSubscription(WORK, 2));

    assertThat(countLeases(OTHER)).isEqualTo(2);
    assertThat(hasConfirmedSlots()).isEqualTo(!isReturned);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void emptyBacklogIsNotConfirmedBeforeALeaseThatEndedInAnOutage(boolean hasNewTerm) {
    createJobs(WORK, 1, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 1));
    long jobKey = client.takePushedJobs().getFirst().getLease().getJobKey();
    settleFirstPush(createSubscription(WORK, 0));
    cluster.nowMillis += 2 * TestClient.JOB_TIMEOUT_MILLIS;
    if (hasNewTerm) {
      restartPartitions();
      cluster.runPending();
    }

    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 9).setHasShortPoll(true));
    cluster.runFor(5_000);

    int slot = Keys.getSlot(jobKey);
    assertThat(eventsByGateway.get(GATEWAY))
        .filteredOn(event ->
            event.hasLeased()
                || event.getEmptyBacklog().getSlotsList().stream()
                    .anyMatch(range -> Slots.containsSlot(range, slot)))
        .first()
        .matches(JobEvent::hasLeased);
    assertThat(hasConfirmedSlots()).isTrue();
  }

  private boolean hasConfirmedSlots() {
    return eventsByGateway.get(GATEWAY).stream()
        .anyMatch(event -> event.getEmptyBacklog().getSlotsCount() > 0);
  }

  private void settleFirstPush(JobSubscription.Builder subscription) {
    client.settledEventSequence =
        eventsByGateway.get(OTHER).stream()
            .filter(JobEvent::hasLeased)
            .findFirst()
            .orElseThrow()
            .getSequence();
    client.sendDemand(OTHER, 1, subscription);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10_000})
  void leaseOfASilentGatewayEndsEarlyOnlyWithTheSwitch(long limitMillis) {
    cluster.failedGatewayLeaseMillis = limitMillis;
    cluster.restartPartition(0);
    createJobs(WORK, 2, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 1));
    long silentJobKey = client.takePushedJobs().getFirst().getLease().getJobKey();
    cluster.silentGateways.add(OTHER);
    client.activateJob(WORK);

    List<LeasedJob> jobs = new ArrayList<>();
    for (int elapsedMillis = 500; elapsedMillis <= 25_000; elapsedMillis += 500) {
      cluster.runFor(500);
      if (elapsedMillis == 7_000) {
        cluster.restartPartition(0);
      }
      jobs.addAll(client.activateJobs(WORK));
      // The lease ends at most a twentieth of limitMillis late.
      boolean hasEnded = limitMillis > 0 && elapsedMillis >= limitMillis + limitMillis / 20;
      assertThat(jobs).as("jobs after %d ms", elapsedMillis).hasSize(hasEnded ? 1 : 0);
    }
    assertThat(jobs).allMatch(job -> job.getLease().getJobKey() == silentJobKey);
  }

  @ParameterizedTest
  @CsvSource({"6000, 0", "9900, 0", "6000, 3000", "9000, 200"})
  void switchKeepsTheLeaseOfAGatewayThatAnswersWithinTheLimit(
      long silentMillis, long restartDelayMillis) {
    cluster.failedGatewayLeaseMillis = 10_000;
    cluster.restartPartition(0);
    createJobs(WORK, 1, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 1));
    Lease lease = client.takePushedJobs().getFirst().getLease();
    cluster.runFor(2_400);
    cluster.silentGateways.add(OTHER);
    cluster.runFor(silentMillis);

    cluster.silentGateways.remove(OTHER);
    client.sendDemand(OTHER, 2);
    if (restartDelayMillis > 0) {
      cluster.runFor(restartDelayMillis);
      cluster.restartPartition(0);
      cluster.runFor(2_000);
      client.sendDemand(OTHER, 3);
    }
    cluster.runFor(12_000);

    assertThat(getBacklog()).isZero();
    // The gateway recognizes a lease that it has delivered by all three fields.
    assertThat(eventsByGateway.get(OTHER))
        .flatMap(event -> event.getOffer().getLeasesList())
        .containsOnly(lease);
  }

  @Test
  void onlyAGatewayThatMayHoldALeaseCausesAScanOfTheLeases() {
    createJobs(WORK, 1, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 1));
    Lease lease = client.takePushedJobs().getFirst().getLease();
    cluster.restartPartition(0);
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, 0));
    cluster.statistics.resetCounters();

    client.sendDemand(new GatewayId(3, 303), 1, createSubscription(WORK, 0));
    assertThat(cluster.statistics.scannedRangeCount).isZero();

    client.sendDemand(OTHER, 2, createSubscription(WORK, 0));
    assertThat(eventsByGateway.get(OTHER))
        .flatMap(event -> event.getOffer().getLeasesList())
        .containsExactly(lease);
  }

  @Test
  void switchKeepsTheLeaseOfAnIdleGatewayThatAnswersPings() {
    cluster.failedGatewayLeaseMillis = 2_000;
    cluster.restartPartition(0);
    createJobs(WORK, 1, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 1));

    cluster.runFor(10_000);

    assertThat(countLeases(OTHER)).isOne();
    assertThat(getBacklog()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 7_000})
  void switchKeepsAConfirmedLeaseUntilItsDeadline(long earlierSilenceMillis) {
    cluster.failedGatewayLeaseMillis = 10_000;
    cluster.restartPartition(0);
    createJobs(WORK, 2, "");
    client.sendDemand(OTHER, 1, createSubscription(WORK, 2));
    Lease lease = client.takePushedJobs().getFirst().getLease();
    cluster.silentGateways.add(OTHER);
    cluster.runFor(earlierSilenceMillis);

    UpdateJob.Builder confirmation =
        UpdateJob.newBuilder()
            .setJobKey(lease.getJobKey())
            .setLeaseId(lease.getLeaseId())
            .setConfirmDelivery(true);
    client.sendAndExpectOk(
        client.startRequestForKey(lease.getJobKey()).clearRequestId().setUpdateJob(confirmation));
    cluster.restartPartition(0);

    cluster.runFor(lease.getDeadlineMillis() - cluster.nowMillis - 100);
    assertThat(getBacklog()).isOne();
    cluster.runFor(200);
    assertThat(getBacklog()).isEqualTo(2);
  }

  private void createJobs(String type, int count, String payload) {
    String variables =
        "{'type':'%s','index':%d,'payload':'%s','items':%s}"
            .formatted(type, createdCount, payload, formatRange(count));
    client.createInstance(PROCESS, "key" + createdCount++, variables);
  }

  private void returnJob(Lease lease) {
    ReturnJob.Builder command =
        ReturnJob.newBuilder().setJobKey(lease.getJobKey()).setLeaseId(lease.getLeaseId());
    client.sendAndExpectOk(client.startRequestForKey(lease.getJobKey()).setReturnJob(command));
  }

  private List<LeasedJob> leaseJobs(long totalCredit) {
    client.sendDemand(GATEWAY, 1, createSubscription(WORK, totalCredit));
    return client.takePushedJobs();
  }

  private static int getIndex(LeasedJob job) {
    return Integer.parseInt(TestClient.parseVariables(job.getVariables()).get("index"));
  }

  private long countLeases(GatewayId gateway) {
    return eventsByGateway.get(gateway).stream().filter(JobEvent::hasLeased).count();
  }

  private long getBacklog() {
    return cluster.partitions.getFirst().engine.estimateJobBacklog();
  }

  private Response.Status failJob(LeasedJob job, int retries, long backoffMillis) {
    long jobKey = job.getLease().getJobKey();
    FailJob.Builder command =
        FailJob.newBuilder()
            .setJobKey(jobKey)
            .setRetries(retries)
            .setRetryBackoffMillis(backoffMillis);
    return client.sendRequest(client.startRequestForKey(jobKey).setFailJob(command)).getStatus();
  }
}
