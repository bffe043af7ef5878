package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A mapped timer follows the target's cycle after its kept due time. */
class MigratedCycleTest extends EngineFixture {
  private final RepairClient repair = new RepairClient(client);

  @Test
  void occurrenceSoonAfterTheKeptDueTimeFires() {
    Instant start = Instant.ofEpochMilli(cluster.nowMillis + 20_000);
    long key = deployAndStart("{}", createModel("R/PT5S"));
    cluster.runFor(6_000);

    repair.migrateInstance(key, repair.deployProcess(PROCESS, createModel("R/" + start + "/P1D")));
    cluster.runFor(20_000);

    assertThat(client.activateJobs("fired")).hasSize(3);
  }

  private static String createModel(String cycle) {
    return connectItems(START, createTask("work"))
        + connectItems(
            createBoundary("late", "work", false, createTimer("timeCycle", cycle)),
            createTask("fired"));
  }
}
