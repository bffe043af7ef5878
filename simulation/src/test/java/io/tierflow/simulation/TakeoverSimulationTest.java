package io.tierflow.simulation;

import io.tierflow.simulation.fault.FaultType;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs on five or more nodes, in which demoted replicas take the place of lost voters. */
@Tag("simulation")
class TakeoverSimulationTest {
  /** A type's share of the faults grows with its repetitions. */
  private static final List<FaultType> FAULT_TYPES = Collections.nCopies(8, FaultType.TAKEOVER);

  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(seed ->
        RandomSimulation.runSeedWithSettings(
            seed, FAULT_TYPES, settings -> settings.withNodeCount(settings.nodeCount() + 2)))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-8")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }
}
