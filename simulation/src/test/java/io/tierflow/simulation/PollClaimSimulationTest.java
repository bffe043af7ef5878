package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.PollClaim;
import io.tierflow.protocol.schema.PollResult;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.StorePollResult;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Two polls that do not wait have one idempotency key, and one job exists. The test sends the
 * commands of {@code IdempotentPoll} itself, because that class needs the server's threads.
 */
@Tag("simulation")
class PollClaimSimulationTest {
  private static final String IDEMPOTENCY_KEY = "poll";
  private static final JobSelection SELECTION = new JobSelection("work", 300_000, List.of());
  private static final Duration CLAIM_DURATION = Duration.ofMillis(1_500);

  private final Scenario scenario = new Scenario(1, 3, 1);

  @Test
  void concurrentPollsGetTheJob() {
    verifyConcurrentPolls(() -> {});
  }

  @Test
  void concurrentPollsGetTheJobAcrossALeaderChange() {
    verifyConcurrentPolls(() -> scenario.getLeader(1).stop(Termination.KILL));
  }

  @Test
  void repeatStoresNoEmptyResultWhileTheFirstCallIsStalled() {
    Machine first = scenario.getFollowers(1).getFirst();
    Machine second = scenario.getFollowers(1).getLast();
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
    assertThat(tryClaimKey(first, 1)).isTrue();
    List<LeasedJob> firstJobs = pollJobs(first);
    scenario.getLeader(1).stop(Termination.KILL);
    scenario.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(tryClaimKey(second, 2)).isTrue();

    assertThat(sendResult(second, 2, pollJobs(second), true).outcome())
        .isEqualTo(Outcome.ALREADY_EXISTS);
    assertThat(storeResult(first, 1, firstJobs)).hasSize(1).isEqualTo(firstJobs);
  }

  @Test
  void repeatOmitsNoJobThatTheStalledFirstCallHolds() {
    Machine first = scenario.getFollowers(1).getFirst();
    Machine second = scenario.getFollowers(1).getLast();
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
    assertThat(tryClaimKey(first, 1)).isTrue();
    List<LeasedJob> firstJobs = pollJobs(first, 2);
    assertThat(firstJobs).hasSize(1);
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 1));
    scenario.scheduler.runFor(CLAIM_DURATION);

    assertThat(tryClaimKey(second, 2)).isTrue();
    List<LeasedJob> secondJobs = pollJobs(second, 2);

    assertRejectionAndRelease(second, 2, secondJobs);
    assertRejectionAndRelease(first, 1, firstJobs);
    assertThat(tryClaimKey(second, 3)).isTrue();
    CallResult retry = sendResult(second, 3, pollJobs(second, 3), true);
    assertThat(retry.response().getPollResult().getJobsList()).hasSize(2);
  }

  @Test
  @ExpectedFailure(message = "outcome of the repeat")
  void repeatWithRoomGetsTheJobAfterTheKillOfTheFirstCallsNode() {
    Machine survivor = killNodeAndCreateJob(true);

    assertRepeatGetsJob(survivor, 2);
  }

  @Test
  void repeatWithRoomGetsTheJobAfterTheKillOfANodeWithoutAClaim() {
    Machine survivor = killNodeAndCreateJob(false);

    assertRepeatGetsJob(survivor, 2);
  }

  @Test
  void fullRepeatGetsTheJobAfterTheKillOfTheFirstCallsNode() {
    Machine survivor = killNodeAndCreateJob(true);

    assertRepeatGetsJob(survivor, 1);
  }

  @Test
  void repeatWithRoomGetsTheJobAfterTheClaimOfAKilledNodeHasExpired() {
    Machine survivor = killNodeAndCreateJob(true);
    scenario.scheduler.runFor(Duration.ofMillis(SELECTION.timeoutMillis()));

    assertRepeatGetsJob(survivor, 2);
  }

  /** Returns a surviving node. The job is created 30 s after the kill, so no call holds it. */
  private Machine killNodeAndCreateJob(boolean hasClaim) {
    Machine first = scenario.getFollowers(1).getFirst();
    Machine second = scenario.getFollowers(1).getLast();
    if (hasClaim) {
      assertThat(tryClaimKey(first, 1)).isTrue();
    }
    first.stop(Termination.KILL);
    scenario.scheduler.runFor(Duration.ofSeconds(30));
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, second.getNodeId()));
    return second;
  }

  private void assertRepeatGetsJob(Machine machine, int maxJobCount) {
    assertThat(tryClaimKey(machine, 2)).isTrue();
    List<LeasedJob> jobs = pollJobs(machine, maxJobCount);
    assertThat(jobs).hasSize(1);

    CallResult repeat = sendResult(machine, 2, jobs, jobs.size() < maxJobCount);

    assertThat(repeat.outcome()).as("outcome of the repeat").isEqualTo(Outcome.OK);
    assertThat(repeat.response().getPollResult().getJobsList()).isEqualTo(jobs);
  }

  private void assertRejectionAndRelease(Machine machine, long claimantId, List<LeasedJob> jobs) {
    assertThat(sendResult(machine, claimantId, jobs, true).outcome())
        .as("outcome of a result with %d of 2 jobs", jobs.size())
        .isEqualTo(Outcome.ALREADY_EXISTS);
    List<Boolean> returns = new ArrayList<>();
    StockWorkerModel.callGateway(
        machine, gateway -> gateway.returnJobs(jobs, () -> returns.add(true)));
    scenario.waitForResult(returns);
    sendCommand(
        machine, StorePollResult.newBuilder().setClaimantId(claimantId).setReleaseClaim(true));
  }

  /** {@code fault} and the second call occur between the first call's poll and its commit. */
  private void verifyConcurrentPolls(Runnable fault) {
    Machine first = scenario.getFollowers(1).getFirst();
    Machine second = scenario.getFollowers(1).getLast();
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
    long startNanos = scenario.scheduler.getNowNanos();
    assertThat(tryClaimKey(first, 1)).isTrue();
    List<LeasedJob> firstJobs = pollJobs(first);
    assertThat(firstJobs).hasSize(1);

    fault.run();
    if (tryClaimKey(second, 2)) {
      storeResult(second, 2, pollJobs(second));
    }
    List<LeasedJob> storedJobs = storeResult(first, 1, firstJobs);

    assertThat(Duration.ofNanos(scenario.scheduler.getNowNanos() - startNanos))
        .isLessThan(CLAIM_DURATION);
    assertThat(storedJobs).as("jobs in the stored result").isEqualTo(firstJobs);
  }

  private boolean tryClaimKey(Machine machine, long claimantId) {
    PollClaim.Builder claim =
        PollClaim.newBuilder().setIsShort(true).setDurationMillis(SELECTION.timeoutMillis());
    Outcome outcome =
        sendCommand(machine, StorePollResult.newBuilder().setClaimantId(claimantId).setClaim(claim))
            .outcome();
    assertThat(outcome).isIn(Outcome.NOT_FOUND, Outcome.ALREADY_EXISTS);
    return outcome == Outcome.NOT_FOUND;
  }

  private List<LeasedJob> pollJobs(Machine machine) {
    return pollJobs(machine, 1);
  }

  private List<LeasedJob> pollJobs(Machine machine, int maxJobCount) {
    List<List<LeasedJob>> answers = new ArrayList<>();
    StockWorkerModel.callGateway(
        machine, gateway -> gateway.pollJobs(SELECTION, maxJobCount, -1, answers::add));
    return scenario.waitForResult(answers);
  }

  /** Returns the jobs of the first result that was stored for the key. */
  private List<LeasedJob> storeResult(Machine machine, long claimantId, List<LeasedJob> jobs) {
    CallResult result = sendResult(machine, claimantId, jobs, jobs.isEmpty());
    assertThat(result.outcome()).isEqualTo(Outcome.OK);
    return result.response().getPollResult().getJobsList();
  }

  private CallResult sendResult(
      Machine machine, long claimantId, List<LeasedJob> jobs, boolean hasRoom) {
    PollResult.Builder result = PollResult.newBuilder().addAllJobs(jobs);
    return sendCommand(
        machine,
        StorePollResult.newBuilder()
            .setClaimantId(claimantId)
            .setResult(result)
            .setImpliesEmptyBacklog(hasRoom));
  }

  private CallResult sendCommand(Machine machine, StorePollResult.Builder command) {
    Request request =
        Request.newBuilder()
            .setSlot(Slots.getSlotOfCorrelationKey(IDEMPOTENCY_KEY))
            .setStorePollResult(command.setJobType(SELECTION.jobType()))
            .build();
    List<CallResult> results = new ArrayList<>();
    StockWorkerModel.callGateway(
        machine, gateway -> gateway.submitRequest(request, 10_000, IDEMPOTENCY_KEY, results::add));
    return scenario.waitForResult(results);
  }
}
