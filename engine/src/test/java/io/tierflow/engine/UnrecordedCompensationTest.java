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
import org.junit.jupiter.api.Test;

/** A migration that adds a handler must compensate each completion, or be refused. */
class UnrecordedCompensationTest extends EngineFixture {
  private final RepairClient repair = new RepairClient(client);

  @Test
  @ExpectedFailure(message = "refunds of two completions")
  void completionBeforeAMoveBackIsCompensated() {
    String tasks = connectItems(START, createTask("a"), createTask("b"));
    long key = deployAndStart("{}", tasks);
    client.completeJob("a", "{}");
    repair.modifyInstance(key, createMove("b", "a"));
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
