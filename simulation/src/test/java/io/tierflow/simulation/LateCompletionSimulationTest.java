package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.schema.CompleteJob;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A job is pushed for one poll, over a slow link, and arrives during that worker's next poll. */
@Tag("simulation")
class LateCompletionSimulationTest {
  private static final String JOBS = "jobs of the poll after the completion";

  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine leader = scenario.getLeader(1);
  private final Machine gateway = scenario.getFollowers(1).getFirst();
  private final List<JobHandle> polls = new ArrayList<>();
  private final List<Long> pushedJobKeys = new ArrayList<>();

  private record NamedReceiver(List<Long> jobKeys) implements JobReceiver {
    @Override
    public String getWorkerName() {
      return "ada";
    }

    @Override
    public void onJobs(List<LeasedJob> jobs) {
      jobs.forEach(job -> jobKeys.add(job.getLease().getJobKey()));
    }
  }

  @BeforeEach
  void createJob() {
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
  }

  @Test
  void pollGetsATimedOutJobThatHasNoResult() {
    long jobKey = pushTimedOutJob();

    assertThat(replacePoll()).containsExactly(jobKey);
  }

  @Test
  @ExpectedFailure(message = JOBS)
  void pollGetsNoTimedOutJobWhoseCompletionPrecedesIt() {
    long jobKey = pushTimedOutJob();
    completeJob(jobKey);

    assertThat(replacePoll()).as(JOBS).doesNotContain(jobKey);
  }

  /** The completing client has the job's key from a query. */
  @Test
  @ExpectedFailure(message = JOBS)
  void pollGetsNoNewJobWhoseCompletionPrecedesIt() {
    long jobKey = pushJob();
    completeJob(jobKey);

    assertThat(replacePoll()).as(JOBS).doesNotContain(jobKey);
  }

  @Test
  void pollBehindALastingDelayGetsOnlyLeasesThatOutlastIt() {
    scenario.waitForResult(startPoll(gateway, 300_000));
    scenario.network.addFilter(
        (_, to, _) -> to == gateway.getNodeId() ? Duration.ofSeconds(2).toNanos() : Filter.PASS);
    for (int index = 0; index < 12; index++) {
      StockWorkerModel.startInstance(scenario, gateway.getNodeId());
      scenario.runForMillis(500);
    }
    List<Long> expiredKeys = startPoll(gateway, 1_000);
    scenario.runForMillis(10_000);

    assertThat(expiredKeys).isEmpty();
    assertThat(scenario.waitForResult(replacePoll())).isPositive();
  }

  @Test
  @ExpectedFailure(message = "jobs after their deadline")
  void gatewayWithoutAnUndelayedResponseDeliversNoExpiredLease() {
    Machine other =
        scenario.getFollowers(1).stream()
            .filter(machine -> machine.getNodeId() != 0)
            .findFirst()
            .orElseThrow();
    scenario.network.addFilter(
        (_, to, _) -> to == other.getNodeId() ? Duration.ofSeconds(2).toNanos() : Filter.PASS);
    List<Long> expiredKeys = startPoll(other, 1_000);
    scenario.runForMillis(15_000);

    assertThat(expiredKeys).as("jobs after their deadline").isEmpty();
  }

  private long pushTimedOutJob() {
    scenario.waitForResult(startPoll(leader, 2_000));
    return pushJob();
  }

  /** Returns the job's key when its push to the gateway has left the leader. */
  private long pushJob() {
    scenario.network.addFilter((from, to, envelope) -> {
      envelope.getResponses().getJobEventsList().stream()
          .filter(JobEvent::hasLeased)
          .forEach(event -> pushedJobKeys.add(event.getLeased().getLease().getJobKey()));
      return from == leader.getNodeId() && to == gateway.getNodeId()
          ? Duration.ofMillis(80).toNanos()
          : Filter.PASS;
    });
    startPoll(gateway, 300_000);
    return scenario.waitForResult(pushedJobKeys);
  }

  private void completeJob(long jobKey) {
    CompleteJob.Builder completion =
        CompleteJob.newBuilder()
            .setJobKey(jobKey)
            .setVariables(ByteString.copyFromUtf8("{\"receipt\":1}"));
    assertThat(scenario.callGateway(leader, Request.newBuilder().setCompleteJob(completion)).isOk())
        .isTrue();
  }

  /** Returns the jobs that a new poll gets in place of the gateway's open one. */
  private List<Long> replacePoll() {
    JobHandle previous = polls.getLast();
    List<Long> jobKeys = startPoll(gateway, 300_000);
    StockWorkerModel.callGateway(gateway, _ -> previous.close());
    scenario.runForMillis(2_000);
    return jobKeys;
  }

  private List<Long> startPoll(Machine machine, long jobTimeoutMillis) {
    NamedReceiver receiver = new NamedReceiver(new ArrayList<>());
    JobSelection selection = new JobSelection("work", jobTimeoutMillis, List.of());
    StockWorkerModel.callGateway(
        machine, core -> polls.add(core.pollJobs(selection, 1, 30_000, receiver)));
    return receiver.jobKeys();
  }
}
