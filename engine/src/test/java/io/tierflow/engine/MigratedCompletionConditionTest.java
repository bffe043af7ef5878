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
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A corrected completion condition must read each item's own result, as in the target. */
class MigratedCompletionConditionTest extends EngineFixture {
  private final RepairClient repair = new RepairClient(client);

  @Test
  void endsTheLoopForTheLatestItem() {
    assertLoopEnds(List.of(false, true));
  }

  @Test
  void endsTheLoopForAnEarlierItem() {
    assertLoopEnds(List.of(true, false));
  }

  @ParameterizedTest
  @CsvSource({"4, 0", "5, 5000"})
  void refusesForAResultThatWasNotKeptUntilItIsSetLocally(int featureLevel, int paddingLength) {
    cluster.featureLevel = featureLevel;
    long key = deployAndStart("{'items':[1,2,3]}", createModel("=misspelled > 0"));
    List<LeasedJob> jobs = client.activateJobs("a").subList(0, 2);
    String padding = "x".repeat(paddingLength);
    jobs.forEach(job -> client.completeJob(job, "{'isAccepted':false,'text':'" + padding + "'}"));
    long targetKey = repair.deployProcess(PROCESS, createModel("=isAccepted"));

    repair.assertRejected(
        key,
        repair.createMigrateRequest(key, RepairClient.createPlan(targetKey)),
        Response.Status.FAILED_PRECONDITION,
        "'isAccepted'");
    for (LeasedJob job : jobs) {
      Request.Builder request = client.startRequestForKey(key);
      request
          .getSetVariablesBuilder()
          .setElementInstanceKey(job.getElementInstanceKey())
          .setLocal(true)
          .setVariables(TestClient.toJson("{'isAccepted':false}"));
      client.sendAndExpectOk(request);
    }
    repair.migrateInstance(key, targetKey);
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
