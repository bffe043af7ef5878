package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.RepairClient.createMove;
import static io.tierflow.engine.RepairClient.createPlan;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** A migration that adds a handler must compensate each completion, or be refused. */
class UnrecordedCompensationTest extends EngineFixture {
  private final RepairClient repair = new RepairClient(client);

  @Test
  void completionBeforeAMoveBackIsCompensated() {
    assertCompensatedOrRefused(key -> repair.modifyInstance(key, createMove("b", "a")));
  }

  @Test
  void completionBeforeAMigrationBackIsCompensated() {
    long targetKey =
        repair.deployProcess("other", connectItems(START, createTask("a"), createTask("b")));
    assertCompensatedOrRefused(key -> {
      var plan = createPlan(targetKey);
      plan.addMappingsBuilder().setSourceId("b").setTargetId("a");
      client.sendAndExpectOk(repair.createMigrateRequest(key, plan));
    });
  }

  @Test
  @ExpectedFailure(message = "refunds of two completions")
  void completionBeforeAMoveBelowLevel5IsCompensated() {
    cluster.featureLevel = 4;
    assertCompensatedOrRefused(key -> repair.modifyInstance(key, createMove("b", "a")));
  }

  private void assertCompensatedOrRefused(LongConsumer moveBack) {
    String tasks = connectItems(START, createTask("a"), createTask("b"));
    long key = deployAndStart("{}", tasks);
    client.completeJob("a", "{}");
    moveBack.accept(key);
    long targetKey =
        repair.deployProcess(
            PROCESS,
            tasks,
            connectItems(
                "b", createNode("intermediateThrowEvent", "throw", "<compensateEventDefinition/>")),
            MigrationEquivalenceTest.createHandler("a", "refund"));

    Response migration =
        client.sendRequest(repair.createMigrateRequest(key, createPlan(targetKey)));

    if (migration.getStatus() == Response.Status.OK) {
      client.completeJob("a", "{}");
      client.completeJob("b", "{}");
      assertThat(completeRefunds()).as("refunds of two completions").isEqualTo(2);
    }
  }

  private int completeRefunds() {
    var jobs = client.activateJobs("refund");
    jobs.forEach(job -> client.completeJob(job, "{}"));
    return jobs.isEmpty() ? 0 : jobs.size() + completeRefunds();
  }
}
