package io.tierflow.simulation;

import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.workload.RepairCaseType;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs of {@link RepairCaseType}, in which a resize is always one of the fault types. */
@Tag("simulation")
class RepairSimulationTest {
  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(seed ->
        RandomSimulation.runSeed(
            seed,
            List.of(FaultType.RESIZE),
            RepairCaseType.values(),
            RepairCaseType.createDeployment()))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-4")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }
}
