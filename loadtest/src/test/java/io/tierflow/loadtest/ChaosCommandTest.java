package io.tierflow.loadtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.loadtest.fake.FakeCluster;
import io.tierflow.loadtest.fake.FakeEngine.Defect;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class ChaosCommandTest {
  private static CommandResult runChaos(FakeCluster cluster, String arguments) {
    return CommandResult.runCommand(
        new ChaosCommand(_ -> cluster, null),
        "--dir unused --faults 1 --downtime 300ms --fault-interval 500ms " + arguments);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "kill-leader-and-control | [kill 0, start 0]",
        "kill-beside-cold-node | [kill 0, start 0, kill beside a cold node 1, start 1]",
        "pause-leader --downtime 1500ms | [pause 0, resume 0]",
        "slow-leader --downtime 200ms | [slow 0, resume 0]",
        "lose-cpu --downtime 200ms | [halve 0, halve 1, halve 2, double 0, double 1, double 2]",
        "pause-all --request-timeout 200ms --retry-interval 200ms | [pause 0, pause 1, pause 2, resume 0, resume 1, resume 2]",
        "long-absence --faults 0 | [kill 0, start 0, kill 1, start 1]",
        "rolling-restart --faults 0 | [terminate 0, start 0, terminate 1, start 1, terminate 2, start 2]",
        "rolling-restart,pause-leader | [terminate 0, start 0, pause 0, resume 0]",
        "kill-all | [kill 0, kill 1, kill 2, start 0, start 1, start 2]",
        "wipe-disk | [kill 0, wipe 0, start 0]",
        "old-disk | [kill 0, save 0, start 0, kill 0, restore 0, start 0]",
        "resize --faults 0 | [resize 8, resize 2]",
        "resize-with-kills --partitions 3 | [resize 3, kill 0, start 0]",
        "grow-and-kill --partitions 3 --faults 2 | [resize 3, kill 0, start 0, kill 0, start 0]",
        "replace-node | [kill 0, add 3, remove 0]",
        "soak | []"
      })
  void findsNoViolationOnACorrectCluster(String scenario, String expectedOperations)
      throws IOException {
    try (FakeCluster cluster = new FakeCluster(3, Defect.NONE)) {
      CommandResult result = runChaos(cluster, "--scenario " + scenario);

      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertThat(result.out()).contains("median", "worst", "Checker: 0 violations");
      assertThat(cluster.getOperations()).hasToString(expectedOperations);
      assertThat(cluster.getEngine().getInstanceCount()).isZero();
    }
  }

  @Test
  void losesAllNodesOfAZoneUnlessAGroupDependsOnIt() throws IOException {
    try (FakeCluster cluster = new FakeCluster(5, Defect.NONE)) {
      CommandResult result = runChaos(cluster, "--scenario lose-zone --downtime 200ms");

      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertThat(cluster.getOperations())
          .hasToString("[pause 0, pause 3, kill 0, kill 3, start 0, start 3]");
    }

    try (FakeCluster cluster = new FakeCluster(4, Defect.NONE)) {
      assertThat(runChaos(cluster, "--scenario lose-zone").out()).contains("--zones a,b,c");
      assertThat(cluster.getOperations()).isEmpty();
    }
  }

  @Test
  void restartsASurvivorBeforeTheLostZoneReturns() throws IOException {
    try (FakeCluster cluster = new FakeCluster(5, Defect.NONE)) {
      CommandResult result = runChaos(cluster, "--scenario lose-zone-and-restart --downtime 200ms");

      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertThat(cluster.getOperations())
          .startsWith("pause 0", "pause 3", "kill 1", "start 1")
          .endsWith("start 0", "start 3")
          .hasSize(8);
    }
  }

  @Test
  void reportsEachFaultAndTheWorst() throws IOException {
    try (FakeCluster cluster = new FakeCluster(3, Defect.NONE)) {
      CommandResult result = runChaos(cluster, "--scenario reconnect-workers --faults 2 --json");

      assertThat(result.exitCode()).as(result.toString()).isZero();
      JsonNode report = result.parseReport();
      assertThat(report.get("faults")).hasSize(2);
      // The control group and two partitions each elect twice: at the kill and at the return.
      assertThat(report.at("/faults/0/elections").asInt()).isEqualTo(6);
      assertThat(report.at("/summary/workersServedMs/count").asInt()).isEqualTo(2);
      assertThat(report.at("/summary/leadersMatchedMs/worst").asDouble()).isPositive();
      assertThat(report.at("/summary/failoverWaitMs/worst").asDouble()).isPositive();
    }
  }

  @Test
  void failsIfTheClusterDoesNotRecover() throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE)) {
      CommandResult result =
          runChaos(
              cluster,
              "--scenario kill-leader --recovery-timeout 200ms --job-timeout 100ms --progress-timeout 3s");

      assertThat(result.exitCode()).as(result.toString()).isOne();
      assertThat(result.out()).contains("The scenario failed", "new leaders", "UNANSWERED_CALL");
    }
  }

  @Test
  void namesTheScenariosIfOneIsUnknown() throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE)) {
      CommandResult result = runChaos(cluster, "--scenario other");

      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.err()).contains("kill-leader", "'other'");
    }
  }
}
