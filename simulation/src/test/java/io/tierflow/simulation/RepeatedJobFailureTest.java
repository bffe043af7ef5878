package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("simulation")
class RepeatedJobFailureTest {
  private static final JobSelection SELECTION = new JobSelection("work", 300_000, List.of());

  private final Scenario scenario = new Scenario(1, 3, 1);
  private final Machine machine = scenario.getFollowers(1).getFirst();

  @Test
  void repeatWithAnIdempotencyKeyDoesNotFreeTheCapacityOfANewerLease() {
    scenario.waitForResult(StockWorkerModel.startInstance(scenario, 0));
    long jobKey = pollJobKey();
    failJob(jobKey);
    assertThat(getUnfinishedJobCount()).isZero();
    assertThat(pollJobKey()).isEqualTo(jobKey);

    failJob(jobKey);

    assertThat(getUnfinishedJobCount()).isOne();
  }

  private long pollJobKey() {
    List<List<LeasedJob>> answers = new ArrayList<>();
    StockWorkerModel.callGateway(
        machine, gateway -> gateway.pollJobs(SELECTION, 1, 10_000, answers::add));
    return scenario.waitForResult(answers).getFirst().getLease().getJobKey();
  }

  private void failJob(long jobKey) {
    FailJob.Builder failure = FailJob.newBuilder().setJobKey(jobKey).setRetries(2);
    Request request = Requests.addressToSlot(Request.newBuilder().setFailJob(failure));
    List<CallResult> results = new ArrayList<>();
    StockWorkerModel.callGateway(
        machine, gateway -> gateway.submitRequest(request, 10_000, "failure", results::add));
    assertThat(scenario.waitForResult(results).isOk()).isTrue();
  }

  private int getUnfinishedJobCount() {
    scenario.runForMillis(10);
    List<Integer> counts = new ArrayList<>();
    StockWorkerModel.callGateway(machine, gateway -> counts.add(gateway.getUnfinishedJobCount()));
    return scenario.waitForResult(counts);
  }
}
