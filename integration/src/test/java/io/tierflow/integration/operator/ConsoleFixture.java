package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.camunda.zeebe.model.bpmn.builder.StartEventBuilder;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** The tests of a subclass share a node and a browser, and each has its own process. */
@Tag("process")
abstract class ConsoleFixture {
  @TempDir static Path directory;
  @AutoClose static ConsolePage page;
  @AutoClose static TestCluster cluster;
  @AutoClose static CamundaClient client;

  /** Also the prefix of its job types and correlation keys. */
  String processId;

  @BeforeAll
  static void startCluster() throws Exception {
    page = new ConsolePage();
    cluster = new TestCluster(directory, 1, Map.of("partitions", "2", "warm-up", "0s"));
    assertThat(
            TestCluster.runCommand(
                    "history", "set", "--level=variables", "--address=" + cluster.getAddressList())
                .exitCode())
        .isZero();
    client = cluster.openClient(0);
    cluster.waitForIndex();
  }

  @BeforeEach
  void openConsole(TestInfo test) throws Exception {
    processId = test.getTestMethod().orElseThrow().getName();
    page.openConsole(cluster, 0);
  }

  static void runBatch(String confirmation, String expectedProgress) throws Exception {
    page.clickText("dialog", "Count");
    page.clickText("dialog", confirmation);
    page.waitForText("#batches h2", "COMPLETED");
    assertThat(page.getText("#batches .progress")).isEqualTo(expectedProgress);
  }

  StartEventBuilder startModel(String suffix) {
    return Bpmn.createExecutableProcess(processId + suffix).startEvent("start");
  }

  void deployShipment(String taskId, String taskName) {
    deployModel(
        startModel("")
            .exclusiveGateway("abroad")
            .sequenceFlowId("export")
            .conditionExpression("true")
            .serviceTask(taskId, task -> task.name(taskName).zeebeJobType(processId + "customs"))
            .intermediateCatchEvent("delivery")
            .name("delivery")
            .message(message -> message.name("delivered").zeebeCorrelationKeyExpression("id"))
            .endEvent("end")
            .moveToLastExclusiveGateway()
            .sequenceFlowId("domestic")
            .defaultFlow()
            .endEvent("unused")
            .done());
  }

  static void deployModel(BpmnModelInstance model) {
    client.newDeployResourceCommand().addProcessModel(model, "model.bpmn").execute();
  }

  long createShipment(String suffix) {
    return createInstance(processId, Map.of("id", processId + suffix));
  }

  static long createInstance(String processId, Map<String, Object> variables) {
    return client
        .newCreateInstanceCommand()
        .bpmnProcessId(processId)
        .latestVersion()
        .variables(variables)
        .execute()
        .getProcessInstanceKey();
  }

  /** Returns the jobs of one instance in the order of their creation. */
  List<ActivatedJob> activateJobs(String type, int count) throws Exception {
    List<ActivatedJob> jobs = new ArrayList<>();
    TestCluster.waitUntil(
        "all jobs are activated",
        () -> {
          jobs.addAll(
              client
                  .newActivateJobsCommand()
                  .jobType(processId + type)
                  .maxJobsToActivate(count)
                  .execute()
                  .getJobs());
          return jobs.size() == count;
        });
    jobs.sort(Comparator.comparingLong(ActivatedJob::getKey));
    return jobs;
  }
}
