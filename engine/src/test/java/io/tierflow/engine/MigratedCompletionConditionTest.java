package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A corrected completion condition must read each item's own result, as in the target. */
class MigratedCompletionConditionTest extends EngineFixture {
  private final RepairClient repair = new RepairClient(client);

  @Test
  void endsTheLoopForTheLatestItem() {
    assertLoopEnds(List.of(false, true));
  }

  @Test
  @ExpectedFailure(message = "elements after the accepted item")
  void endsTheLoopForAnEarlierItem() {
    assertLoopEnds(List.of(true, false));
  }

  private void assertLoopEnds(List<Boolean> results) {
    long key = deployAndStart("{'items':[1,2,3]}", createModel("=misspelled > 0"));
    List<LeasedJob> jobs = client.activateJobs("a");
    for (int index = 0; index < results.size(); index++) {
      client.completeJob(jobs.get(index), "{'isAccepted':" + results.get(index) + "}");
    }
    List<IncidentView> incidents = client.queryInstance(key).getInstance().getIncidentsList();
    assertThat(incidents).hasSameSizeAs(results);

    repair.migrateInstance(key, repair.deployProcess(PROCESS, createModel("=isAccepted")));
    incidents.forEach(incident -> client.resolveIncident(incident.getIncidentKey()));

    assertThat(client.getActiveElementIds(key))
        .as("elements after the accepted item")
        .containsExactly("b");
  }

  private static String createModel(String condition) {
    return connectItems(
        START,
        createNode(
            "serviceTask",
            "a",
            createExtensions(createJobType("a")),
            createLoop(false, "", condition)),
        createTask("b"));
  }
}
