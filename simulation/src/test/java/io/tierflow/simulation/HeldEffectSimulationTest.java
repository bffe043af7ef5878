package io.tierflow.simulation;

import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.workload.CaseFactory;
import io.tierflow.simulation.workload.StateGraphCaseType;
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

  private static RandomSimulation.Summary runSeed(long seed) {
    StateGraphCaseType caseType = new StateGraphCaseType(seed);
    return RandomSimulation.runSeed(
        seed, FAULT_TYPES, new CaseFactory[] {caseType}, caseType.createDeployment());
  }
}
