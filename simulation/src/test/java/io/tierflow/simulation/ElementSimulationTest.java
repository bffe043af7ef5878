package io.tierflow.simulation;

import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.workload.ElementCaseType;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs of {@link ElementCaseType}, in which a resize is always one of the fault types. */
@Tag("simulation")
class ElementSimulationTest {
  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(ElementSimulationTest::runSeed)
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-8")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  private static RandomSimulation.Summary runSeed(long seed) {
    return RandomSimulation.runSeed(
        seed, List.of(FaultType.RESIZE), ElementCaseType.values(), ElementCaseType.PROCESS_IDS);
  }
}
