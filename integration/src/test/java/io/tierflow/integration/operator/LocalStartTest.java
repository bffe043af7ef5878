package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class LocalStartTest {
  @TempDir Path directory;

  @Test
  void refusesThePortsOfAnotherCluster() throws Exception {
    try (TestCluster running = new TestCluster(directory.resolve("first"), 1, 1)) {
      CommandResult result = startCluster("second", "--nodes=1", "--base-port=" + running.basePort);

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput()).contains("Address already in use");
    }
  }

  @Test
  void acceptsOnlyTheStoredOptionsOfAnExistingCluster() throws Exception {
    try (TestCluster running = new TestCluster(directory.resolve("first"), 1, 1)) {
      for (String option :
          new String[] {
            "--set=security-dir=pki", "--set=state-memroy=1GiB", "--nodes=3", "--partitions=8"
          }) {
        assertThat(startCluster("first", option).exitCode()).as(option).isEqualTo(1);
      }
      CommandResult repeated =
          startCluster(
              "first", "--nodes=1", "--set=partitions=1", "--base-port=" + running.basePort);
      assertThat(repeated.exitCode()).as(repeated.errorOutput()).isZero();
    }
  }

  @Test
  void treatsOffAsAnUnsetFailedNodeLease() throws Exception {
    try (TestCluster _ = new TestCluster(directory.resolve("first"), 1, 1)) {
      CommandResult repeated = startCluster("first", "--set=failed-node-lease=off");
      assertThat(repeated.exitCode()).as(repeated.errorOutput()).isZero();
      assertThat(startCluster("first", "--set=failed-node-lease=10s").exitCode()).isEqualTo(1);
    }
  }

  private CommandResult startCluster(String name, String... options) {
    return TestCluster.runCommand(
        Stream.concat(
                Stream.of("local", "start", "--dir=" + directory.resolve(name)), Stream.of(options))
            .toArray(String[]::new));
  }
}
