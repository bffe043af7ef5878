package io.tierflow.simulation;

import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.workload.ResourceCaseType;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs of {@link ResourceCaseType}, in which a resize is always one of the fault types. */
@Tag("simulation")
class ResourceSimulationTest {
  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(seed ->
        RandomSimulation.runSeed(
            seed, List.of(FaultType.RESIZE), ResourceCaseType.values(), List.of("register")))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-8")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }
}
