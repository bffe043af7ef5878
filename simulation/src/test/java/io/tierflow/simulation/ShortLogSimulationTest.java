package io.tierflow.simulation;

import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.storage.log.LogSettings;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Random runs whose logs keep nothing extra for a lagging replica, which so needs snapshots. */
@Tag("simulation")
class ShortLogSimulationTest {
  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    new SeedRunner(seed ->
        RandomSimulation.runSeedWithSettings(seed, List.of(), ShortLogSimulationTest::shortenLog))
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", "1-16")),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  private static ClusterSettings shortenLog(ClusterSettings settings) {
    LogSettings log = settings.tuning().log();
    return settings.withCatchUpLimits(
        new LogSettings(log.segmentBytes(), log.retentionBytes(), log.blockBytes()),
        settings.tuning().raft().snapshotBytesPerSecond());
  }
}
