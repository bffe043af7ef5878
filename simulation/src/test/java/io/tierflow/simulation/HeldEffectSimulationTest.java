package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.core.CallResult;
import io.tierflow.gateway.core.Outcome;
import io.tierflow.protocol.schema.Request;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.workload.CaseFactory;
import io.tierflow.simulation.workload.Commands;
import io.tierflow.simulation.workload.StateGraphCaseType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random models and histories, which must be linearizable whichever slots their keys are in. */
class HeldEffectSimulationTest {
  private static final List<FaultType> FAULT_TYPES =
      List.of(
          FaultType.LINK_DELAY,
          FaultType.SLOT_COMMAND_DELAY,
          FaultType.PAUSE,
          FaultType.CLOCK_SKEW,
          FaultType.RESIZE);

  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(HeldEffectSimulationTest::runSeed)
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-16")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  /** Messages arrive faster than the instance consumes them, one per round trip. */
  @Test
  void loopOverTwoBusyKeysSettles() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.submitOperation(Commands.deployModels(List.of("alternating"), "").toBuilder());
    Machine gateway = scenario.cluster.getMachine(0);
    List<CallResult> created = new ArrayList<>();

    for (int elapsedMillis = 0; elapsedMillis < 4_000 && created.isEmpty(); elapsedMillis += 2) {
      for (String key : List.of("left", "right")) {
        scenario.startCall(
            gateway, Commands.publishMessage("event", key, 60_000, Commands.createVariables("")));
      }
      if (elapsedMillis == 40) {
        Request.Builder creation =
            Commands.createInstance("alternating", Commands.createVariables(""));
        scenario.workload.getClient().sendUntilAnswered(creation, "creation", created::add);
      }
      scenario.runForMillis(2);
    }

    assertThat(created).extracting(CallResult::outcome).containsExactly(Outcome.OK);
  }

  private static RandomSimulation.Summary runSeed(long seed) {
    StateGraphCaseType caseType = new StateGraphCaseType(seed);
    return RandomSimulation.runSeed(
        seed, FAULT_TYPES, new CaseFactory[] {caseType}, caseType.createDeployment());
  }
}
