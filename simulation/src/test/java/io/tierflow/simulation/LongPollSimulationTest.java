package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.jobs.PollRequest;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long poll is answered with "no jobs" only on evidence from every slot since the call. */
@Tag("simulation")
class LongPollSimulationTest {
  private static final JobSelection SELECTION = new JobSelection("work", 300_000, List.of());
  private static final long TIMEOUT_MILLIS = 600;

  private Scenario scenario = new Scenario(1, 3, 1);

  private enum Answer {
    JOBS,
    NO_JOBS,
    REFUSED
  }

  private static final class Recorder implements JobReceiver {
    final List<Answer> answers = new ArrayList<>();
    final List<LeasedJob> jobs = new ArrayList<>();
    boolean isRelocated;

    @Override
    public void onJobs(List<LeasedJob> batch) {
      jobs.addAll(batch);
      answers.add(batch.isEmpty() ? Answer.NO_JOBS : Answer.JOBS);
    }

    @Override
    public void onUnconfirmedBacklog() {
      answers.add(Answer.REFUSED);
    }

    @Override
    public void onRelocation() {
      isRelocated = true;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {700, 2_000})
  void pollWhoseJobIsDelayedIsNotToldThatNoJobExists(long delayMillis) {
    Machine gateway = scenario.getFollowers(1).getFirst();
    assertThat(pollJobs(gateway).answers).containsExactly(Answer.NO_JOBS);
    delayJobEvents(gateway, delayMillis);
    startInstance();

    assertThat(pollJobs(gateway).answers).doesNotContain(Answer.NO_JOBS);
  }

  @Test
  void pollIsNotToldThatNoJobExistsWhileAnotherGatewayReturnsIt() {
    Machine gateway = scenario.getFollowers(1).getFirst();
    Machine other = scenario.getFollowers(1).getLast();
    // The credit of this poll outlasts it, so its gateway gets the job without having a worker.
    assertThat(pollJobs(other).answers).containsExactly(Answer.NO_JOBS);
    scenario.network.addFilter((_, _, envelope) ->
        envelope.getRequests().getRequestsList().stream().anyMatch(Request::hasReturnJob)
            ? Duration.ofSeconds(1).toNanos()
            : Filter.PASS);
    startInstance();
    scenario.runForMillis(50);

    assertThat(pollJobs(gateway).answers).doesNotContain(Answer.NO_JOBS);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void pollsDuringASlowResizeAreNotToldThatNoJobExists(long seed) {
    scenario = new Scenario(seed, 3, 2);
    Machine gateway = scenario.cluster.getMachine(0);
    startInstance();
    scenario.network.addFilter((_, _, envelope) ->
        envelope.hasRequests() || envelope.hasResponses()
            ? scenario.scheduler.getRandom().nextLong(Duration.ofMillis(200).toNanos())
            : Filter.PASS);
    List<Answer> answers = new ArrayList<>();

    for (int partitionCount : List.of(8, 2, 8, 2)) {
      scenario.startResize(partitionCount);
      scenario.runForMillis(100);
      while (scenario.cluster.getNewestMetadata().hasResize()) {
        Recorder poll = pollJobs(gateway);
        answers.addAll(poll.answers);
        poll.jobs.forEach(job -> failJob(gateway, job));
      }
    }

    assertThat(answers).contains(Answer.JOBS).doesNotContain(Answer.NO_JOBS);
  }

  @Test
  void stoppingNodeRefusesAPollThatHasNoEvidence() {
    Machine gateway = scenario.getFollowers(1).getFirst();
    assertThat(pollJobs(gateway).answers).containsExactly(Answer.NO_JOBS);
    delayJobEvents(gateway, 200);
    startInstance();
    Recorder poll = startPoll(gateway, new PollRequest(1, 10_000, 60_000));

    StockWorkerModel.callGateway(gateway, core -> core.stopJobDelivery());

    assertThat(scenario.waitForResult(poll.answers)).isEqualTo(Answer.REFUSED);
  }

  @Test
  void idlePollEndsEmptyAtADeadlineBeforeItsTimeout() {
    Recorder poll = startPoll(scenario.getLeader(1), new PollRequest(1, 10_000, 900));

    scenario.runForMillis(910);

    assertThat(poll.answers).containsExactly(Answer.NO_JOBS);
  }

  @Test
  void surplusPollsUnderSteadyLoadAreNotRefused() {
    scenario = new Scenario(1, 3, 4);
    List<Recorder> polls = new ArrayList<>();

    for (int index = 0; index < 900; index++) {
      Machine gateway = scenario.cluster.getMachine(index % 3);
      polls.add(startPoll(gateway, new PollRequest(1, TIMEOUT_MILLIS, 60_000)));
      if (index % 4 == 0) {
        StockWorkerModel.startInstance(scenario, index % 3);
      }
      scenario.runForMillis(2);
    }
    scenario.runForMillis(TIMEOUT_MILLIS + 10);

    assertThat(polls).noneMatch(poll -> poll.isRelocated).allMatch(poll -> !poll.answers.isEmpty());
    assertThat(polls.stream().flatMap(poll -> poll.answers.stream()))
        .containsOnly(Answer.JOBS, Answer.NO_JOBS);
  }

  /** Saturated nodes answer late, although a round trip is shorter than the polls. */
  @Test
  @ExpectedFailure(message = "answers to the idle polls")
  void idlePollsOfManyTypesAreNotRefusedBySaturatedNodes() {
    scenario = new Scenario(1, 3, 4);
    scenario.network.addFilter((_, _, envelope) ->
        envelope.hasRequests() || envelope.hasResponses()
            ? Duration.ofSeconds(3).toNanos()
            : Filter.PASS);
    List<Recorder> polls = Stream.generate(Recorder::new).limit(500).toList();

    for (int index = 0; index < polls.size(); index++) {
      JobSelection selection = new JobSelection("type-" + index, 300_000, List.of());
      Recorder poll = polls.get(index);
      StockWorkerModel.callGateway(
          scenario.cluster.getMachine(index % 3),
          core -> core.pollJobs(selection, new PollRequest(32, 10_000, 60_000), poll));
    }
    scenario.runForMillis(20_000);

    assertThat(polls.stream().flatMap(poll -> poll.answers.stream()).distinct())
        .as("answers to the idle polls")
        .containsExactly(Answer.NO_JOBS);
  }

  private void delayJobEvents(Machine gateway, long delayMillis) {
    scenario.network.addFilter((_, to, envelope) ->
        to == gateway.getNodeId() && envelope.getResponses().getJobEventsCount() > 0
            ? Duration.ofMillis(delayMillis).toNanos()
            : Filter.PASS);
  }

  private void startInstance() {
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
  }

  private Recorder startPoll(Machine gateway, PollRequest request) {
    Recorder recorder = new Recorder();
    StockWorkerModel.callGateway(gateway, core -> core.pollJobs(SELECTION, request, recorder));
    return recorder;
  }

  private Recorder pollJobs(Machine gateway) {
    Recorder poll = startPoll(gateway, new PollRequest(1, TIMEOUT_MILLIS, 60_000));
    scenario.waitForResult(poll.answers);
    return poll;
  }

  private void failJob(Machine gateway, LeasedJob job) {
    FailJob.Builder failure =
        FailJob.newBuilder().setJobKey(job.getLease().getJobKey()).setRetries(3);
    assertThat(scenario.callGateway(gateway, Request.newBuilder().setFailJob(failure)).isOk())
        .isTrue();
  }
}
