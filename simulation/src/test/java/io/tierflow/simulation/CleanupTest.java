package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.invariant.LeakCheck;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.WorkerProfile;
import io.tierflow.simulation.workload.Workload.CaseType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Faults leave no record behind. */
@Tag("simulation")
class CleanupTest {
  @Test
  void subscriberThatALateOpenRecreatedIsRemovedAlthoughTheFirstAnswerIsLost() {
    Scenario scenario = new Scenario(1, 3, 3);
    List<Runnable> replays = new ArrayList<>();
    SimulatedNetwork.Filter recorder =
        (fromNodeId, toNodeId, envelope) -> {
          if (envelope.hasSlotCommands() && replays.size() < 5) {
            replays.add(() ->
                scenario.deliverMessage(
                    scenario.cluster.getMachine(fromNodeId),
                    scenario.cluster.getMachine(toNodeId),
                    envelope));
          }
          return SimulatedNetwork.Filter.PASS;
        };
    scenario.network.addFilter(recorder);
    scenario.workload.startWorkers(2, WorkerProfile.createUnreliable());
    IntStream.range(0, 10).forEach(_ -> scenario.workload.startCase(CaseType.CALL_ACTIVITY));
    scenario.finishAndVerify();
    scenario.scheduler.shiftWallClocks(Duration.ofHours(1));
    scenario.runForMillis(20_000);

    SimulatedNetwork.Filter loss = scenario.dropMessages(Envelope::hasSlotCommands);
    replays.forEach(Runnable::run);
    scenario.runForMillis(200);
    scenario.network.removeFilter(loss);

    assertThat(replays).hasSize(5);
    LeakCheck.verifyCleanup(scenario.cluster, Scenario.TIMEOUT);
  }

  @Test
  void gatewayWithAFastClockLeavesNoRequestRecord() {
    Scenario scenario = new Scenario(1, 3, 1);
    long registerKey = scenario.createRegister();
    Machine gateway = scenario.getFollowers(1).getFirst();
    gateway.stop(Termination.KILL);
    gateway.getClock().setSkewMillis(Duration.ofDays(365).toMillis());
    gateway.start();

    assertThat(scenario.callGateway(gateway, Commands.cancelInstance(registerKey)).outcome())
        .isEqualTo(Outcome.OK);

    LeakCheck.verifyCleanup(scenario.cluster, Scenario.TIMEOUT);
  }
}
