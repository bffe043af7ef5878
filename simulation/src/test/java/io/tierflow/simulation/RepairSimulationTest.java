package io.tierflow.simulation;

import io.tierflow.simulation.fault.FaultType;
import io.tierflow.simulation.workload.RepairCaseType;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Random runs of {@link RepairCaseType}, in which a resize is always one of the fault types. They
 * read the system properties simulation.seeds and simulation.threads.
 */
@Tag("simulation")
class RepairSimulationTest {
  /**
   * With the padding of its blocks, a node writes about 300 KB a second. An interval is up to 2 s.
   */
  private static final long MIN_LOG_BYTES = 1 << 20;

  @Test
  void passesSeeds() {
    runSeeds(
        "1-4",
        seed ->
            RandomSimulation.runSeed(
                seed,
                List.of(FaultType.RESIZE),
                RepairCaseType.values(),
                RepairCaseType.createDeployment()));
  }

  @Test
  void continuesAfterARestore() {
    runSeeds(
        "1",
        seed ->
            RandomBackupTest.runSeed(
                seed, RepairCaseType.values(), RepairCaseType.createDeployment()));
  }

  @Test
  void continuesAfterAPromotion() {
    runSeeds(
        "1",
        seed ->
            RandomArchiveTest.runSeed(
                seed, RepairCaseType.values(), RepairCaseType.createDeployment(), MIN_LOG_BYTES));
  }

  private static void runSeeds(String defaultSeeds, LongFunction<RandomSimulation.Summary> run) {
    new SeedRunner(run)
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", defaultSeeds)),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }
}
