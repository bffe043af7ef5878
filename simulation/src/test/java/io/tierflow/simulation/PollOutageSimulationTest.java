package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.protocol.schema.HistorySettings;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.SimulatedNetwork.Filter;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A poll that has taken jobs waits only 5 s for a leader, and its jobs outlast the outage. */
@Tag("simulation")
class PollOutageSimulationTest {
  private static final int JOB_COUNT = 3;

  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine gateway = scenario.getFollowers(1).getFirst();
  private final List<String> results = new ArrayList<>();

  private final class NamedReceiver implements JobReceiver {
    @Override
    public String getWorkerName() {
      return "ada";
    }

    @Override
    public void onJobs(List<LeasedJob> jobs) {
      results.add("answer");
    }

    @Override
    public void onUnreturnedJobs() {
      results.add("outage");
    }

    @Override
    public void onReturnsEnded() {
      results.add("late return");
    }
  }

  @BeforeEach
  void createJobs() {
    HistorySettings.Builder settings = HistorySettings.newBuilder().setLevel(Level.ELEMENTS);
    scenario.submitOperation(
        ControlRequest.newBuilder()
            .setHistory(HistoryOperation.newBuilder().setConfigure(settings)));
    scenario.runForMillis(1_000);
    for (int index = 0; index < JOB_COUNT; index++) {
      scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
    }
  }

  /** A job timeout of 2 s starts the returns before the poll's end. */
  @ParameterizedTest
  @ValueSource(longs = {2_000, 300_000})
  void waitForTheWorkersNameEndsOnce(long jobTimeoutMillis) {
    cutGatewayOff(Request::hasUpdateJob, Duration.ofSeconds(12));

    startPoll(gateway, jobTimeoutMillis, new NamedReceiver());

    assertResultAndReturn("outage");
  }

  @ParameterizedTest
  @CsvSource({"4, returned", "12, outage"})
  void waitForTheReturnOfALateAnswerEndsOnce(long cutSeconds, String expectedResult) {
    List<LeasedJob> jobs = pollJobs(gateway);
    cutGatewayOff(Request::hasReturnJob, Duration.ofSeconds(cutSeconds));

    StockWorkerModel.callGateway(
        gateway, core -> core.returnJobs(jobs, () -> results.add("returned"), new NamedReceiver()));

    assertResultAndReturn(expectedResult);
  }

  private void assertResultAndReturn(String expectedResult) {
    scenario.runForMillis(6_000);
    assertThat(results).as("results after 6 s").containsExactly(expectedResult);
    scenario.runForMillis(10_000);
    assertThat(results.subList(1, results.size()))
        .as("results after the cut")
        .isEqualTo(expectedResult.equals("outage") ? List.of("late return") : List.of());
    assertThat(pollJobs(scenario.getLeader(1))).hasSize(JOB_COUNT);
  }

  private List<LeasedJob> pollJobs(Machine machine) {
    List<List<LeasedJob>> answers = new ArrayList<>();
    startPoll(machine, 300_000, answers::add);
    return scenario.waitForResult(answers);
  }

  private static void startPoll(Machine machine, long jobTimeoutMillis, JobReceiver receiver) {
    JobSelection selection = new JobSelection("work", jobTimeoutMillis, List.of());
    StockWorkerModel.callGateway(machine, core -> core.pollJobs(selection, 10, -1, receiver));
  }

  /** The cut begins with the first request that matches {@code trigger}. */
  private void cutGatewayOff(Predicate<Request> trigger, Duration duration) {
    long[] endNanos = {0};
    scenario.network.addFilter((from, to, envelope) -> {
      long nowNanos = scenario.scheduler.getNowNanos();
      if (endNanos[0] == 0 && envelope.getRequests().getRequestsList().stream().anyMatch(trigger)) {
        endNanos[0] = nowNanos + duration.toNanos();
      }
      boolean isOfGateway = from == gateway.getNodeId() || to == gateway.getNodeId();
      return isOfGateway && nowNanos < endNanos[0] ? Filter.DROP : Filter.PASS;
    });
  }
}
