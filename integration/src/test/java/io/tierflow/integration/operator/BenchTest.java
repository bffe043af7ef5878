package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.cli.Main;
import io.tierflow.integration.support.ClusterTest;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of {@code bench} that need real nodes. */
class BenchTest extends ClusterTest {
  private JsonNode runBench(String arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String command =
        "bench --json --scale 0.005 --population 200 --warm-up 0 --job-timeout 10s --shard %s --address %s %s"
            .formatted(processId, getGrpcAddress(0), arguments);
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(command.split(" "));
    assertThat(exitCode).as(err + "\n" + out).isZero();
    return parseJson(out.toString());
  }

  @Test
  void verifiesEveryCase() {
    JsonNode report = runBench("--case bursts,paths --size 10 --timer-delay 3s");

    assertThat(report.get("phases").findValuesAsText("name"))
        .contains("timers: fire", "cross-slot, 250,000 B", "deployment, 1,000 tasks");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"relay --rest", "nested --message-ttl 3d", "rules --burst-factor 10", "order"})
  void verifiesTheOtherModels(String arguments) {
    JsonNode report = runBench("--duration 1s --workload " + arguments);

    assertThat(report.at("/checker/verifiedMessages").asInt()).isPositive();
    assertThat(report.at("/steps/0/problemExamples").toString()).doesNotContain("REST");
  }

  @Test
  void publishesThroughFeedsAndReportsPartitionShares() {
    JsonNode step = runBench("--feed --duration 2s").at("/steps/0");

    assertThat(step.at("/publish/count").asInt()).isPositive();
    assertThat(step.get("problemExamples").toString()).doesNotContain("feed");
    assertThat(step.get("partitionShares").size()).isGreaterThan(1);
  }
}
