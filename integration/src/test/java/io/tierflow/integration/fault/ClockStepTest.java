package io.tierflow.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.format.FixtureArchive;
import io.tierflow.integration.format.FixtureNode;
import io.tierflow.integration.support.ClockOffsetAgent;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real node whose clock is, or was, a year ahead. */
@Tag("process")
class ClockStepTest {
  /** A year before the time that the first release stored in the archive. */
  private static final Instant TRUE_TIME = Instant.parse("2024-01-01T00:00:00Z");

  private static final Duration TEST_DURATION = Duration.ofMinutes(5);

  @TempDir Path directory;

  @Test
  void releasedDirectoryThatIsAYearAheadServesTimersAndIgnoresAnotherStep() throws Exception {
    Path dataDirectory = directory.resolve("data");
    new FixtureArchive("data-directory.zip").extractArchive(dataDirectory);
    try (FixtureNode node = new FixtureNode(dataDirectory, TRUE_TIME)) {
      node.waitUntilServing();
      deployModel(node);
      long waitingKey = createInstance(node, "P30D");
      verifyTimersAndLeases(node);
      assertThat(readStatus(node)).contains("time offset of PT87").doesNotContain("clock of");

      ClockOffsetAgent.setClock(directory, TRUE_TIME.plus(Duration.ofDays(730)));
      verifyTimersAndLeases(node);
      assertThat(node.hasEnded(waitingKey)).isFalse();
      assertThat(node.getInstance(waitingKey).toString()).contains("\"duration\"");
      assertThat(readStatus(node)).contains("The system clock of node 0 stepped by PT175");
    }
  }

  /** A duration and a date elapse, {@code now()} is the true time, and a lease expires. */
  private static void verifyTimersAndLeases(FixtureNode node) {
    long instanceKey = createInstance(node, "PT1S");
    ActivatedJob first = activateJob(node);
    assertThat(first.getProcessInstanceKey()).isEqualTo(instanceKey);
    assertThat(
            List.of(
                Instant.ofEpochMilli(first.getDeadline()),
                Instant.parse(
                    first.getVariable("now").toString().replace("@GMT", "Z").replace("@UTC", "Z"))))
        .allSatisfy(time -> assertThat(time).isBetween(TRUE_TIME, TRUE_TIME.plus(TEST_DURATION)));

    ActivatedJob second = activateJob(node);
    assertThat(second.getKey()).isEqualTo(first.getKey());
    node.client.newCompleteCommand(second).send().join();
  }

  private static void deployModel(FixtureNode node) {
    node.client
        .newDeployResourceCommand()
        .addProcessModel(
            Bpmn.createExecutableProcess("clock")
                .startEvent()
                .intermediateCatchEvent(
                    "duration", event -> event.timerWithDurationExpression("duration(delay)"))
                .intermediateCatchEvent(
                    "date", event -> event.timerWithDateExpression("now() + duration(\"PT1S\")"))
                .serviceTask(
                    "task", task -> task.zeebeJobType("clock").zeebeInputExpression("now()", "now"))
                .endEvent()
                .done(),
            "clock.bpmn")
        .send()
        .join();
  }

  private static long createInstance(FixtureNode node, String delay) {
    return node.client
        .newCreateInstanceCommand()
        .bpmnProcessId("clock")
        .latestVersion()
        .variables(Map.of("delay", delay))
        .send()
        .join()
        .getProcessInstanceKey();
  }

  private static ActivatedJob activateJob(FixtureNode node) {
    List<ActivatedJob> jobs =
        node.client
            .newActivateJobsCommand()
            .jobType("clock")
            .maxJobsToActivate(2)
            .timeout(Duration.ofSeconds(1))
            .send()
            .join()
            .getJobs();
    assertThat(jobs).hasSize(1);
    return jobs.getFirst();
  }

  private static String readStatus(FixtureNode node) {
    String address = node.client.getConfiguration().getGrpcAddress().getAuthority();
    return TestCluster.runCommand("status", "--address", address).output();
  }
}
