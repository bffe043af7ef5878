package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that cannot start names the cause, and leaves the running one intact. */
@Tag("process")
class NodeStartTest {
  @TempDir Path directory;

  @Test
  void refusesALockedDataDirectoryAndAPortInUse() throws Exception {
    try (TestCluster running = new TestCluster(directory.resolve("cluster"), 1, 1)) {
      int freePort = TestCluster.findFreeBasePort();
      Path usedDirectory = running.cluster.getNode(0).getDataDirectory();

      assertStartFails(usedDirectory, freePort, freePort + 2, usedDirectory.toString());
      assertStartFails(
          directory.resolve("a"),
          freePort,
          running.basePort + 2,
          Integer.toString(running.basePort + 2));
      assertStartFails(
          directory.resolve("b"),
          running.basePort,
          freePort + 2,
          Integer.toString(running.basePort));
      assertThat(running.faults.readStatus().partitions().getFirst().engines()).hasSize(1);
    }
  }

  @Test
  void namesAMisspeltSettingInAFileWithByteOrderMarkAndCrlf() throws IOException {
    Path file =
        Files.writeString(directory.resolve("node.yaml"), "\uFEFFid: 3\r\nstate-memroy: 1GiB\r\n");

    TestCluster.CommandResult result =
        TestCluster.runCommand("node", "start", "--config", file.toString());

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("Unknown setting 'state-memroy'");
  }

  /** The temporary directory may be mounted with noexec. */
  @Test
  void loadsNativeLibrariesOnlyFromTheDataDirectory() throws Exception {
    try (TestCluster running = new TestCluster(directory, 1, 1)) {
      long pid = running.cluster.getNode(0).findProcess().orElseThrow().pid();

      assertThat(Files.readAllLines(Path.of("/proc", Long.toString(pid), "maps")))
          .filteredOn(mapping -> mapping.matches(".*lib(netty|zstd-jni|rocksdbjni).*"))
          .isNotEmpty()
          .allMatch(mapping -> mapping.contains(directory.toString()));
    }
  }

  @Test
  void launcherRunsWithoutAHomeDirectory() throws Exception {
    Path script = Path.of(System.getProperty("tierflow.home"), "bin/find-jdk.sh");
    List<String> command = List.of("env", "-u", "HOME", "bash", "-eu", script.toString());
    try (ChildProcess shell =
        ChildProcess.start(
            directory, Map.of("JAVA_HOME", System.getProperty("java.home")), command)) {
      assertThat(shell.awaitSuccess()).isEmpty();
    }
  }

  @Test
  void namesAnInvalidValue() {
    TestCluster.CommandResult result =
        TestCluster.runCommand("node", "start", "--election-timeout", "fast");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("election-timeout", "fast");
  }

  private static void assertStartFails(
      Path dataDirectory, int grpcPort, int clusterPort, String expectedText) {
    TestCluster.CommandResult result =
        TestCluster.runCommand(
            "node",
            "start",
            "--data-dir=" + dataDirectory,
            "--grpc-port=" + grpcPort,
            "--http-port=" + (grpcPort + 1),
            "--cluster-port=" + clusterPort);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains(expectedText);
  }
}
