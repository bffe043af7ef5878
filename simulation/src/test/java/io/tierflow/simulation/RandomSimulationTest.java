package io.tierflow.simulation;

import io.tierflow.simulation.fault.FaultType;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("simulation")
class RandomSimulationTest {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int SEEDS_PER_CORE = 16;

  /** Reads the system properties simulation.seeds, simulation.faults and simulation.threads. */
  @Test
  void passesSeeds() {
    String seeds =
        System.getProperty("simulation.seeds", "1-" + SEEDS_PER_CORE * Math.min(CORE_COUNT, 32));
    List<FaultType> requiredFaultTypes =
        Stream.of(System.getProperty("simulation.faults", "").split(","))
            .filter(name -> !name.isEmpty())
            .map(FaultType::valueOf)
            .toList();
    new SeedRunner(seed -> RandomSimulation.runSeed(seed, requiredFaultTypes))
        .runSeeds(
            SeedRunner.parseSeeds(seeds), Integer.getInteger("simulation.threads", CORE_COUNT));
  }
}
