package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.StreamActivatedJobsRequest;
import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.jobs.PollRequest;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A poll is answered with "no jobs" only on evidence from every slot. */
@Tag("simulation")
class PollAnswerSimulationTest {
  private static final JobSelection SELECTION = new JobSelection("work", 300_000, List.of());
  private static final int MAX_JOBS = 10;
  private static final long NO_WAIT = -1;

  private Scenario scenario = new Scenario(1, 3, 1);

  private record Answer(boolean isRefused, List<LeasedJob> jobs) {
    static final Answer REFUSED = new Answer(true, List.of());
    static final Answer NO_JOBS = new Answer(false, List.of());
  }

  private static final class Recorder implements JobReceiver {
    final List<Answer> answers = new ArrayList<>();
    boolean isRelocated;
    boolean hasUnknownOutcome;
    String workerName = "";

    @Override
    public String getWorkerName() {
      return workerName;
    }

    @Override
    public void onJobs(List<LeasedJob> jobs) {
      answers.add(new Answer(false, jobs));
    }

    @Override
    public void onUnconfirmedBacklog() {
      answers.add(Answer.REFUSED);
    }

    @Override
    public void onUnreturnedJobs() {
      hasUnknownOutcome = true;
      answers.add(Answer.REFUSED);
    }

    @Override
    public void onStreamClosed() {
      answers.add(Answer.REFUSED);
    }

    @Override
    public void onRelocation() {
      isRelocated = true;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void pollGetsAllJobsThatAnotherGatewayIsReturning(int jobCount) {
    startInstances(jobCount);
    scenario.network.addFilter(
        (_, _, _) -> scenario.scheduler.getRandom().nextLong(Duration.ofMillis(12).toNanos()));

    for (int round = 0; round < 300; round++) {
      Machine gateway = getMachine(round % 3);
      Answer answer = pollJobs(gateway, NO_WAIT);
      assertThat(answer.jobs()).as("round " + round).hasSize(jobCount);
      failJobs(gateway, answer);
    }
  }

  @Test
  void concurrentPollsOfOneGatewayAreBothFilled() {
    scenario = new Scenario(1, 3, 3);
    startInstances(10 * MAX_JOBS);

    for (int round = 0; round < 4; round++) {
      Recorder recorder = new Recorder();
      var node = getMachine(round % 3).getNode();
      for (int index = 0; index < 2; index++) {
        node.loop()
            .execute(
                () -> node.core().getGateway().pollJobs(SELECTION, MAX_JOBS, NO_WAIT, recorder));
      }
      scenario.runForMillis(1_000);

      assertThat(recorder.answers)
          .as("round " + round)
          .extracting(answer -> answer.jobs().size())
          .containsExactly(MAX_JOBS, MAX_JOBS);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, LEVEL_UNSPECIFIED",
    "10, LEVEL_UNSPECIFIED",
    "1, INSTANCES",
    "10, INSTANCES",
    "1, ELEMENTS",
    "10, ELEMENTS",
    "1, VARIABLES",
    "10, VARIABLES"
  })
  void pollGetsAJobWhoseRequestedTimeoutIsShorterThanItsTransit(
      long jobTimeoutMillis, Level level) {
    setHistoryLevel(level);
    Machine gateway = scenario.getFollowers(1).getFirst();
    startInstances(1);
    delayLinks(gateway, 12);
    JobSelection selection =
        io.tierflow.gateway.validation.Commands.selectJobs(
            StreamActivatedJobsRequest.newBuilder()
                .setType("work")
                .setTimeout(jobTimeoutMillis)
                .build());

    Recorder poll = startNamedPoll(gateway, selection);

    assertThat(scenario.waitForResult(poll.answers).jobs()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {NO_WAIT, 100, 2_000})
  void pollWhoseLeasesExpireInTransitIsNotToldThatNoJobExists(long timeoutMillis) {
    Machine gateway = scenario.getFollowers(1).getFirst();
    startInstances(1);
    delayLinks(gateway, 2);

    for (long jobTimeoutMillis = 1; jobTimeoutMillis <= 20; jobTimeoutMillis++) {
      JobSelection selection = new JobSelection("work", jobTimeoutMillis, List.of());
      Recorder poll = new Recorder();
      StockWorkerModel.callGateway(
          gateway, core -> core.pollJobs(selection, MAX_JOBS, timeoutMillis, poll));

      assertThat(scenario.waitForResult(poll.answers))
          .as("job timeout of %d ms", jobTimeoutMillis)
          .isNotEqualTo(Answer.NO_JOBS);
      scenario.runForMillis(1_000);
    }
  }

  @Test
  void pollOfAPausedNodeIsNotToldThatNoJobExists() {
    for (long delayMillis = 4; delayMillis <= 60; delayMillis += 4) {
      scenario = new Scenario(1, 3, 1);
      Machine gateway = scenario.getFollowers(1).getFirst();
      startInstances(1);
      delayLinks(gateway, 5);
      // The node notices a pause only once it has had a worker for a while.
      JobSelection other = new JobSelection("other", 300_000, List.of());
      StockWorkerModel.callGateway(gateway, core -> core.openJobStream(other, new Recorder()));
      scenario.runForMillis(500);
      // As a Node.js client's poll does, it outlasts the pause.
      PollRequest request = new PollRequest(MAX_JOBS, NO_WAIT, 60_000, 60_000);
      Recorder poll = new Recorder();
      StockWorkerModel.callGateway(gateway, core -> core.pollJobs(SELECTION, request, poll));
      scenario.runForMillis(delayMillis);

      gateway.getNode().process().setPaused(true);
      scenario.runForMillis(1_300);
      gateway.getNode().process().setPaused(false);

      assertThat(scenario.waitForResult(poll.answers).jobs())
          .as("pause after %d ms", delayMillis)
          .hasSize(1);
    }
  }

  @Test
  void pollIsNotToldThatNoJobExistsWhileAPollOnAnotherNodeMayReturnIt() {
    scenario = new Scenario(1, 5, 2);
    scenario.disableRelays();
    Machine slowLeader = scenario.getLeader(2);
    Machine gateway = findFollowerExcept(slowLeader);
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0, 0));
    // The first poll holds the job while it waits for the other partition.
    scenario.network.addFilter((from, to, _) ->
        from == slowLeader.getNodeId() && to == gateway.getNodeId()
            ? Duration.ofMillis(600).toNanos()
            : Filter.PASS);
    Recorder first = new Recorder();
    List<JobHandle> handles = new ArrayList<>();
    StockWorkerModel.callGateway(
        gateway, core -> handles.add(core.pollJobs(SELECTION, MAX_JOBS, NO_WAIT, first)));
    scenario.runForMillis(100);

    Answer second = pollJobs(scenario.getLeader(1), NO_WAIT);
    StockWorkerModel.callGateway(gateway, _ -> handles.getFirst().close());
    scenario.runForMillis(1_000);

    assertThat(Stream.concat(first.answers.stream(), Stream.of(second)).toList())
        .as("answers of both polls")
        .isNotEqualTo(List.of(Answer.NO_JOBS));
  }

  /** The short job timeout makes the poll return the job whose worker is not stored in 150 ms. */
  @Test
  void pollIsNotToldThatNoJobExistsWhileAnotherNodeStoresTheWorkerOfAJob() {
    scenario = new Scenario(1, 5, 2);
    scenario.disableRelays();
    recordElements();
    Machine slowLeader = scenario.getLeader(2);
    Machine gateway = findFollowerExcept(slowLeader);
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0, 0));
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0, Slots.COUNT - 1));
    scenario.network.addFilter((from, to, envelope) ->
        from == gateway.getNodeId()
                && to == slowLeader.getNodeId()
                && envelope.getRequests().getRequestsCount() > 0
            ? Duration.ofMillis(400).toNanos()
            : Filter.PASS);
    Recorder first = startNamedPoll(gateway, new JobSelection("work", 1_500, List.of()));
    assertThat(scenario.waitForResult(first.answers).jobs()).hasSize(1);

    assertThat(pollUntilAnswered(slowLeader).jobs()).as("the returned job").hasSize(1);
  }

  @Test
  void pollWhoseWorkerIsNotStoredIsRefusedOnlyAfterItsJobsAreAvailable() {
    recordElements();
    Machine leader = scenario.getLeader(1);
    Machine gateway = scenario.getFollowers(1).getFirst();
    startInstances(3);
    Recorder first = startNamedPoll(gateway, SELECTION);
    // The cut begins with the worker's name, and outlasts the registration of its gateway.
    long[] endNanos = {0};
    scenario.network.addFilter((from, _, envelope) -> {
      long nowNanos = scenario.scheduler.getNowNanos();
      if (endNanos[0] == 0
          && envelope.getRequests().getRequestsList().stream().anyMatch(Request::hasUpdateJob)) {
        endNanos[0] = nowNanos + Duration.ofSeconds(12).toNanos();
      }
      return from == gateway.getNodeId() && nowNanos < endNanos[0] ? Filter.DROP : Filter.PASS;
    });

    assertThat(scenario.waitForResult(first.answers)).isEqualTo(Answer.REFUSED);

    assertThat(pollUntilAnswered(leader).jobs()).as("jobs after the refusal").hasSize(3);
  }

  @Test
  void pollWhoseWorkerIsNotStoredEndsDuringALastingCut() {
    recordElements();
    Machine gateway = scenario.getFollowers(1).getFirst();
    startInstances(3);
    Recorder poll = startNamedPoll(gateway, SELECTION);
    boolean[] isCut = {false};
    scenario.network.addFilter((from, _, envelope) -> {
      isCut[0] |= envelope.getRequests().getRequestsList().stream().anyMatch(Request::hasUpdateJob);
      return isCut[0] && from == gateway.getNodeId() ? Filter.DROP : Filter.PASS;
    });

    scenario.runForMillis(20_000);

    assertThat(isCut[0]).isTrue();
    assertThat(poll.answers).as("answers during the cut").containsExactly(Answer.REFUSED);
    assertThat(poll.hasUnknownOutcome).isTrue();
  }

  /** The leader cannot tell a lost push from a delivered one whose confirmation is lost. */
  @Test
  @ExpectedFailure(message = "answer beside the lost push")
  void pollIsNotToldThatNoJobExistsWhileItsPushWaitsAtACutLink() {
    Machine gateway = scenario.getFollowers(1).getFirst();
    startInstances(1);
    boolean[] isCut = {false};
    scenario.network.addFilter((from, to, envelope) -> {
      isCut[0] |= envelope.getResponses().getJobEventsList().stream().anyMatch(JobEvent::hasLeased);
      boolean isOfGateway = from == gateway.getNodeId() || to == gateway.getNodeId();
      return isCut[0] && isOfGateway ? Filter.DROP : Filter.PASS;
    });
    assertThat(pollJobs(gateway, NO_WAIT)).isEqualTo(Answer.REFUSED);
    scenario.runForMillis(6_000);

    assertThat(pollJobs(scenario.getLeader(1), NO_WAIT))
        .as("answer beside the lost push")
        .isNotEqualTo(Answer.NO_JOBS);
  }

  @Test
  void retryOfARefusedPollIsNotToldThatNoJobExists() {
    Machine leader = scenario.getLeader(1);
    Machine slow = scenario.getFollowers(1).getFirst();
    startInstances(1);
    delayLinks(slow, 380);

    assertThat(pollJobs(slow, NO_WAIT)).isEqualTo(Answer.REFUSED);

    assertThat(pollUntilAnswered(leader).jobs()).hasSize(1);
  }

  @Test
  void newLeaderWaitsForTheGatewayOfALostPush() {
    scenario = new Scenario(1, 5, 1);
    Machine leader = scenario.getLeader(1);
    Machine follower = scenario.getFollowers(1).getFirst();
    Machine gateway =
        scenario.cluster.getMachines().stream()
            .filter(each -> each != leader && !scenario.getFollowers(1).contains(each))
            .findFirst()
            .orElseThrow();
    startInstances(1);
    Filter loss = scenario.dropMessages(each -> each.getResponses().getJobEventsCount() > 0);
    assertThat(pollJobs(gateway, NO_WAIT)).isEqualTo(Answer.REFUSED);

    leader.stop(Termination.KILL);
    scenario.network.removeFilter(loss);
    delayLinks(gateway, 300);

    assertThat(pollUntilAnswered(follower).jobs()).hasSize(1);
  }

  @Test
  void gatewayWithoutWorkersReturnsALostPushToTheNewOwnerOfItsSlot() {
    Machine leader = scenario.getLeader(1);
    Machine gateway = scenario.getFollowers(1).getFirst();
    startInstances(MAX_JOBS - 1);
    Filter loss =
        (_, to, envelope) ->
            to == gateway.getNodeId() && envelope.hasResponses() ? Filter.DROP : Filter.PASS;
    scenario.network.addFilter(loss);
    assertThat(pollJobs(gateway, NO_WAIT)).isEqualTo(Answer.REFUSED);
    scenario.startResize(4);
    scenario.runForMillis(100);
    scenario.cluster.waitUntil(
        "the resize", () -> !scenario.cluster.getNewestMetadata().hasResize(), Scenario.TIMEOUT);
    StockWorkerModel worker =
        new StockWorkerModel(scenario, leader, Duration.ofMinutes(5), Duration.ofMinutes(1));
    worker.startPolling(100);
    scenario.runForMillis(10_000);

    scenario.network.removeFilter(loss);
    scenario.runForMillis(3_000);

    int jobCount = worker.receivedJobKeys.size() + pollJobs(leader, NO_WAIT).jobs().size();
    assertThat(jobCount).isEqualTo(MAX_JOBS - 1);
  }

  @Test
  void pollsDuringAResizeGetAllJobs() {
    scenario = new Scenario(1, 3, 2);
    startInstances(MAX_JOBS - 1);
    int round = 0;

    for (int partitionCount : List.of(6, 2)) {
      scenario.startResize(partitionCount);
      scenario.runForMillis(100);
      while (scenario.cluster.getNewestMetadata().hasResize()) {
        Machine gateway = getMachine(round++ % 3);
        Answer answer = pollJobs(gateway, NO_WAIT);
        assertThat(answer.jobs()).as("round " + round).hasSize(MAX_JOBS - 1);
        failJobs(gateway, answer);
      }
    }

    assertThat(round).isGreaterThan(20);
  }

  @Test
  void growthRefusesNoIdleLongPoll() {
    scenario = new Scenario(1, 3, 2);
    delayLinks(getMachine(0), 10);
    List<Recorder> polls = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      scenario.scheduler.schedule(
          Duration.ofMillis(5L * index), () -> polls.add(startPoll(getMachine(0), 1_000)));
    }
    scenario.runForMillis(1_000);

    scenario.startResize(8);
    scenario.runForMillis(6_000);

    assertThat(polls).hasSize(1_000).noneMatch(poll -> poll.isRelocated);
    assertThat(polls).allMatch(poll -> poll.answers.equals(List.of(Answer.NO_JOBS)));
  }

  @Test
  void longPollIsRefusedInTimeIfANewPartitionWithSlotsDoesNotAnswer() {
    Machine gateway = getMachine(0);
    scenario.dropMessages(envelope ->
        envelope.getResponses().getPartitionId() > 1
            && envelope.getResponses().getJobEventsCount() > 0);
    scenario.startResize(4);
    scenario.cluster.waitUntil(
        "the first move",
        () -> scenario.cluster.getNewestMetadata().getSlotMapCount() > 1,
        Scenario.TIMEOUT);

    Recorder poll = startPoll(gateway, 1_000);
    scenario.runForMillis(1_050 + PollRequest.FINAL_CHECK_MILLIS);

    assertThat(poll.answers).containsExactly(Answer.REFUSED);
  }

  @Test
  void longPollOfANodeWithAStalledDiskNeedsNoRetiredPartition() {
    scenario = new Scenario(1, 3, 2);
    Machine stalled = scenario.getFollowers(Scenario.CONTROL_GROUP_ID).getFirst();
    stalled.getNode().process().setDiskStalled(true);
    scenario.runForMillis(15_000);
    scenario.startResize(1);
    scenario.cluster.waitUntil(
        "the retirement", () -> scenario.getGroup(2).getRetired(), Scenario.TIMEOUT);
    scenario.runForMillis(5_000);

    assertThat(pollJobs(stalled, 20_000)).isEqualTo(Answer.NO_JOBS);
  }

  @Test
  void killedGatewayDelaysAnEmptyAnswerOnlyBriefly() {
    Machine killed = scenario.getFollowers(1).getFirst();
    startInstances(1);
    assertThat(pollJobs(killed, 10_000).jobs()).hasSize(1);

    killed.stop(Termination.KILL);
    scenario.runForMillis(3_500);

    assertThat(pollJobs(scenario.getLeader(1), NO_WAIT)).isEqualTo(Answer.NO_JOBS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void isolatedNodeSendsItsWorkersAwayUntilItIsReachableAgain(boolean isLeader) {
    Machine isolated = isLeader ? scenario.getLeader(1) : scenario.getFollowers(1).getFirst();
    Recorder stream = new Recorder();
    StockWorkerModel.callGateway(isolated, gateway -> gateway.openJobStream(SELECTION, stream));
    Recorder poll = startPoll(isolated, 60_000);
    scenario.runForMillis(1_000);

    scenario.isolateMachine(isolated);
    scenario.runForMillis(11_000);

    assertThat(stream.answers).containsExactly(Answer.REFUSED);
    assertThat(poll.answers).containsExactly(Answer.REFUSED);
    assertThat(poll.isRelocated).isTrue();
    assertThat(pollJobs(isolated, 1_000)).isEqualTo(Answer.REFUSED);

    scenario.network.healLinks();
    scenario.runForMillis(10_000);
    assertThat(pollJobs(isolated, 1_000)).isEqualTo(Answer.NO_JOBS);
  }

  @ParameterizedTest
  @ValueSource(longs = {NO_WAIT, 100, 2_000, 60_000})
  void nodeThatHasNotJoinedRefusesPolls(long timeoutMillis) {
    Machine unjoined = scenario.cluster.addMachine();
    unjoined.start();
    scenario.runForMillis(6_000);

    assertThat(pollJobs(unjoined, timeoutMillis)).isEqualTo(Answer.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void removedNodeDeniesNoJobOfALaterPartition(boolean isIsolatedMeanwhile) {
    scenario = new Scenario(1, 4, 1);
    Machine removed = getMachine(3);
    startInstances(2 * MAX_JOBS);
    int jobCount = pollJobs(removed, NO_WAIT).jobs().size();
    if (isIsolatedMeanwhile) {
      scenario.isolateMachine(removed);
    }
    scenario.submitOperation(ControlRequest.newBuilder().setRemoveNodeId(removed.getNodeId()));
    scenario.runForMillis(120_000);
    scenario.addNewNode();
    scenario.startResize(4);
    scenario.runForMillis(120_000);
    scenario.network.healLinks();

    for (int round = 0; round < 100 && jobCount < 2 * MAX_JOBS; round++) {
      Answer answer = pollJobs(removed, 600);
      assertThat(answer).as("round %d", round).isNotEqualTo(Answer.NO_JOBS);
      jobCount += answer.jobs().size();
    }
  }

  @Test
  void stoppingNodeRefusesAPollThatAwaitsEvidence() {
    Machine gateway = scenario.getFollowers(1).getFirst();
    startInstances(1);
    delayLinks(gateway, 100);
    Recorder poll = startPoll(gateway, NO_WAIT);

    StockWorkerModel.callGateway(gateway, core -> core.stopJobDelivery());

    assertThat(scenario.waitForResult(poll.answers)).isEqualTo(Answer.REFUSED);
  }

  private void delayLinks(Machine machine, long delayMillis) {
    int nodeId = machine.getNodeId();
    scenario.network.addFilter((from, to, _) ->
        (from == nodeId) != (to == nodeId)
            ? Duration.ofMillis(delayMillis).toNanos()
            : Filter.PASS);
  }

  private Machine getMachine(int nodeId) {
    return scenario.cluster.getMachine(nodeId);
  }

  private void startInstances(int count) {
    IntStream.range(0, count)
        .forEach(_ -> scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0)));
  }

  private Recorder startPoll(Machine machine, long timeoutMillis) {
    Recorder recorder = new Recorder();
    StockWorkerModel.callGateway(
        machine, gateway -> gateway.pollJobs(SELECTION, MAX_JOBS, timeoutMillis, recorder));
    return recorder;
  }

  private Recorder startNamedPoll(Machine machine, JobSelection selection) {
    Recorder recorder = new Recorder();
    recorder.workerName = "ada";
    StockWorkerModel.callGateway(
        machine, gateway -> gateway.pollJobs(selection, MAX_JOBS, NO_WAIT, recorder));
    return recorder;
  }

  private void recordElements() {
    setHistoryLevel(Level.ELEMENTS);
  }

  private void setHistoryLevel(Level level) {
    HistorySettings.Builder settings = HistorySettings.newBuilder().setLevel(level);
    scenario.submitOperation(
        ControlRequest.newBuilder()
            .setHistory(HistoryOperation.newBuilder().setConfigure(settings)));
    scenario.runForMillis(1_000);
  }

  private Answer pollJobs(Machine machine, long timeoutMillis) {
    return scenario.waitForResult(startPoll(machine, timeoutMillis).answers);
  }

  /** Returns the first answer of at most 10 polls that is not a refusal. */
  private Answer pollUntilAnswered(Machine machine) {
    return IntStream.range(0, 10)
        .mapToObj(_ -> pollJobs(machine, NO_WAIT))
        .filter(answer -> !answer.isRefused())
        .findFirst()
        .orElseThrow();
  }

  private void failJobs(Machine gateway, Answer answer) {
    for (LeasedJob job : answer.jobs()) {
      FailJob.Builder failure =
          FailJob.newBuilder().setJobKey(job.getLease().getJobKey()).setRetries(3);
      assertThat(scenario.callGateway(gateway, Request.newBuilder().setFailJob(failure)).isOk())
          .isTrue();
    }
  }

  private Machine findFollowerExcept(Machine excluded) {
    return scenario.getFollowers(1).stream()
        .filter(machine -> !machine.equals(excluded))
        .findFirst()
        .orElseThrow();
  }
}
