package io.tierflow.loadtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.loadtest.client.Credentials;
import io.tierflow.loadtest.fake.FakeCluster;
import io.tierflow.loadtest.fake.FakeEngine.Defect;
import io.tierflow.loadtest.load.SlotDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class BenchCommandTest {
  private static final class TwoPartitions implements SlotDirectory {
    @Override
    public int getSlot(String correlationKey) {
      return correlationKey.hashCode() & 3;
    }

    @Override
    public IntUnaryOperator readSlotMap(List<String> addresses, Credentials credentials) {
      return slot -> slot == 0 ? 1 : 2;
    }
  }

  private static CommandResult runBench(FakeCluster cluster, String arguments) {
    return CommandResult.runCommand(
        new BenchCommand(new TwoPartitions()),
        "--address " + String.join(",", cluster.getAddresses()) + " " + arguments);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shipment", "simple", "dispatch", "shipment --hot-key"})
  void verifiesEveryInstanceAndMessageOverSeveralSteps(String workload) throws IOException {
    try (FakeCluster cluster = new FakeCluster(3, Defect.NONE)) {
      CommandResult result =
          runBench(
              cluster,
              "--json --timeline --scale 0.01,0.03 --workload "
                  + workload
                  + " --node-pids "
                  + ProcessHandle.current().pid());

      assertThat(result.exitCode()).as(result.toString()).isZero();
      JsonNode checker = result.parseReport().get("checker");
      assertThat(checker.get("verifiedInstances")).isEqualTo(checker.get("acknowledgedInstances"));
      assertThat(checker.get("verifiedMessages")).isEqualTo(checker.get("acknowledgedMessages"));
      assertThat(cluster.getEngine().getInstanceCount()).isZero();
      JsonNode steps = result.parseReport().get("steps");
      assertThat(steps).hasSize(2);
      assertThat(steps.at("/1/publish/count").asLong()).isPositive();
      assertThat(steps.at("/1/messageToJob/count").asLong()).isPositive();
      assertThat(steps.at("/1/serverCpuMicrosPerMessage").asDouble()).isPositive();
      assertThat(steps.at("/1/timeline")).isNotEmpty();
      List<Integer> seconds = steps.findValues("second").stream().map(JsonNode::asInt).toList();
      assertThat(seconds).isEqualTo(IntStream.range(0, seconds.size()).boxed().toList());
      assertThat(steps.at("/1/partitionShares/2").asDouble()).isBetween(55.0, 95.0);
      assertThat(result.err().lines().filter(line -> line.startsWith("step {"))).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "LOSE_MESSAGE, LOST_MESSAGE",
    "DUPLICATE_MESSAGE, DUPLICATED_MESSAGE",
    "APPLY_REFUSED_MESSAGE, REFUSED_BUT_APPLIED",
    "FORGET_MESSAGE_IDS, DUPLICATE_ACCEPTED",
    "LOSE_INSTANCE, INSTANCE_NOT_ENDED",
    "DUPLICATE_INSTANCE, DUPLICATED_INSTANCE",
    "LEASE_TWICE, EARLY_LEASE",
    "APPLY_COMPLETION_TWICE, WRONG_RECEIPT_SUM"
  })
  void failsOnADefectiveCluster(Defect defect, String expectedViolation) throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, defect)) {
      CommandResult result =
          runBench(cluster, "--scale 0.06 --job-timeout 200ms --progress-timeout 3s");

      assertThat(result.exitCode()).as(result.toString()).isOne();
      assertThat(result.out()).contains(expectedViolation).doesNotContain(": sustained");
    }
  }

  @Test
  void reconnectsAllWorkersPeriodically() throws IOException {
    try (FakeCluster cluster = new FakeCluster(2, Defect.NONE)) {
      CommandResult result = runBench(cluster, "--reconnect-interval 300ms --job-timeout 1s");

      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertThat(result.toString()).contains("all workers were served again");
    }
  }

  @Test
  void reportsRefusalsWithoutViolations() throws IOException {
    try (FakeCluster cluster = new FakeCluster(2, Defect.REFUSE_COMMAND)) {
      CommandResult result = runBench(cluster, "--json");

      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertThat(result.parseReport().at("/steps/0/refusals").asLong()).isPositive();
      assertThat(result.parseReport().at("/steps/0/refusal/count").asLong()).isPositive();
      assertThat(result.parseReport().at("/steps/0/problemExamples/0").asText())
          .startsWith("RESOURCE_EXHAUSTED");
      assertThat(result.parseReport().get("sustained").asBoolean()).isFalse();
    }
  }

  @Test
  void repeatsRefusedCallsAfterTheRetryInterval() throws IOException {
    try (FakeCluster cluster = new FakeCluster(2, Defect.REFUSE_COMMAND)) {
      CommandResult result = runBench(cluster, "--json --retry-interval 300ms");

      assertThat(result.exitCode()).as(result.toString()).isZero();
      JsonNode step = result.parseReport().at("/steps/0");
      assertThat(step.get("refusals").asLong()).isPositive();
      assertThat(step.at("/refusal/count").asLong()).as("dropped calls").isZero();
      assertThat(step.at("/publish/maxMs").asDouble()).isGreaterThanOrEqualTo(300);
    }
  }

  @Test
  void verifiesASampleAndLeavesTheRestForALaterRunToIgnore() throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE)) {
      CommandResult first = runBench(cluster, "--json --verify-sample 20");
      int leftCount = cluster.getEngine().getInstanceCount();
      CommandResult second = runBench(cluster, "");

      assertThat(first.exitCode()).as(first.toString()).isZero();
      JsonNode checker = first.parseReport().get("checker");
      assertThat(
              checker.get("acknowledgedInstances").asInt()
                  - checker.get("verifiedInstances").asInt())
          .isPositive()
          .isEqualTo(leftCount);
      assertThat(second.exitCode()).as(second.toString()).isZero();
    }
  }

  @Test
  void continuesWithASavedPopulation(@TempDir Path state) throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE)) {
      CommandResult first = runBench(cluster, "--verify-sample 20 --state " + state);
      CommandResult second =
          runBench(cluster, "--json --seed 2 --threads 3 --verify-sample 0 --state " + state);

      assertThat(first.exitCode()).as(first.toString()).isZero();
      assertThat(second.exitCode()).as(second.toString()).isZero();
      JsonNode checker = second.parseReport().get("checker");
      assertThat(checker.get("abandonedInstances").asInt()).isZero();
      assertThat(checker.get("verifiedMessages")).isEqualTo(checker.get("acknowledgedMessages"));
      assertThat(cluster.getEngine().getInstanceCount()).isZero();
    }
  }

  @Test
  void populationOfVersionOneKeepsItsNames(@TempDir Path state) throws IOException {
    Path header = state.resolve("population.json");
    Files.writeString(
        header,
        """
        {"version":1,"id":"1z141z3abc","workload":"SIMPLE","seed":1,"shard":"","threadCount":1,"population":20}
        """);
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE)) {
      CommandResult result = runBench(cluster, "--verify-sample 0 --state " + state);

      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertThat(cluster.getEngine().getProcessIds()).containsExactly("simple");
      assertThat(header).content().contains("\"version\":1");
    }
  }

  @Test
  void findsASavedPopulationLost(@TempDir Path state) throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE);
        FakeCluster emptyCluster = new FakeCluster(1, Defect.NONE)) {
      runBench(cluster, "--verify-sample 20 --state " + state);
      CommandResult result =
          runBench(emptyCluster, "--job-timeout 200ms --progress-timeout 2s --state " + state);

      assertThat(result.exitCode()).as(result.toString()).isOne();
      assertThat(result.out()).contains("MISSING_JOB");
    }
  }

  @Test
  void repeatsMessagesAsUnaryCallsWhenAFeedFails() throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE)) {
      CommandResult result = runBench(cluster, "--feed");

      assertThat(result.exitCode()).as(result.toString()).isZero();
      assertThat(result.out()).contains("the feed ended with UNIMPLEMENTED", "not sustained");
    }
  }

  @Test
  void keepsConcurrentShardsApart() throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE)) {
      var first =
          CompletableFuture.supplyAsync(
              () -> runBench(cluster, "--shard a"), Thread::startVirtualThread);
      CommandResult second = runBench(cluster, "--shard b");

      assertThat(first.join().exitCode()).as(first.join().toString()).isZero();
      assertThat(second.exitCode()).as(second.toString()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--scale 0, scale must be between",
    "--workers 3, workers must be between 8",
    "--population -1, population must be between",
    "--shard a/b, shard must be",
    "--workload other, workload must be",
    "--workload simple --hot-key, hot-key needs",
    "--request-timeout 0, request-timeout must be",
    "--duration soon, is not a duration",
    "--address 127.0.0.1, address must be HOST:PORT"
  })
  void rejectsInvalidOptions(String arguments, String expectedError) throws IOException {
    try (FakeCluster cluster = new FakeCluster(1, Defect.NONE)) {
      CommandResult result = runBench(cluster, arguments);

      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.err()).contains(expectedError);
      assertThat(result.out()).isEmpty();
    }
  }
}
