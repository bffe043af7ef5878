package io.tierflow.integration.fault;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientStatusException;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node process on a small tmpfs. Mounting it needs root, so other users skip this. */
@Tag("process")
class FullDiskTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "partitions", "1", "min-free-disk", "16MiB", "log-retention", "32MiB", "warm-up", "0s");

  @TempDir Path directory;
  private final List<Long> instanceKeys = new ArrayList<>();
  private boolean mounted;

  @BeforeEach
  void mountDisk() throws IOException, InterruptedException {
    mounted = runProgram("mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", directory.toString());
    assumeTrue(mounted, "mount is permitted");
  }

  /** A killed node's memory, with its mapping of RocksDB's library, outlives it briefly. */
  @AfterEach
  void unmountDisk() throws Exception {
    waitUntil(
        "the disk is unmounted", () -> !mounted || runProgram("umount", directory.toString()));
  }

  @Test
  void resizesAt70PercentThenFillsUpAndFreesTheSpaceOfCancelledInstances() throws Exception {
    File disk = directory.toFile();
    try (TestCluster cluster = new TestCluster(directory, 1, SETTINGS);
        CamundaClient client = cluster.openClient(0)) {
      DiskWorkload.deployProcess(client);
      while (disk.getUsableSpace() > disk.getTotalSpace() * 0.3) {
        assertThat(tryCreateInstance(client)).isTrue();
      }
      waitUntil("the resize is accepted", () -> requestResize(cluster, 2).exitCode() == 0);
      waitUntil("the resize ends", () -> cluster.faults.readStatus().operationCount() == 0);
      assertThat(cluster.faults.readStatus().partitions()).hasSize(2);

      // Creations resume while compactions still free the space of the moved slots.
      waitUntil(
          "a resize is refused on the full disk",
          () -> {
            boolean accepted = true;
            while (accepted) {
              accepted = tryCreateInstance(client);
            }
            return TestCluster.runCommand(
                    "resize", "--partitions=1", "--dry-run", "--address", cluster.getAddressList())
                .errorOutput()
                .contains("would fill the disk of node 0");
          });

      int keptCount = 5;
      instanceKeys
          .subList(keptCount, instanceKeys.size())
          .forEach(key -> client.newCancelInstanceCommand(key).execute());
      waitUntil("half of the disk is free", () -> disk.getUsableSpace() > disk.getTotalSpace() / 2);
      // The node measures its disk periodically, and reports the result to the control group.
      long freedNanos = System.nanoTime();
      waitUntil(
          "a creation is accepted",
          () -> {
            long elapsedNanos = System.nanoTime() - freedNanos;
            assertThat(Duration.ofNanos(elapsedNanos)).isLessThan(Duration.ofSeconds(3));
            return tryCreateInstance(client);
          });
      DiskWorkload.completeJobs(client, keptCount + 1);
    }
  }

  /**
   * The failed write of the log or of a table ends the node, and only a supervisor restarts it.
   * With a reserve, the outcome would depend on whether the next measurement of the disk, which
   * refuses the calls, precedes that write.
   */
  @Test
  @ExpectedFailure(message = "the node's process")
  void nodeOutlastsAnotherProgramThatFillsItsDisk() throws Exception {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.put("min-free-disk", "1B");
    try (TestCluster cluster = new TestCluster(directory, 1, settings);
        CamundaClient client = cluster.openClient(0)) {
      DiskWorkload.deployProcess(client);
      long instanceKey = DiskWorkload.createInstance(client, 0);
      ProcessHandle node = cluster.cluster.getNode(0).findProcess().orElseThrow();
      assertThat(runProgram("cp", "/dev/zero", directory.resolve("filler").toString())).isFalse();

      try {
        for (int id = 1; id < 200; id++) {
          client
              .newSetVariablesCommand(instanceKey)
              .variable("payload", DiskWorkload.createPayload(id))
              .execute();
        }
      } catch (ClientStatusException e) {
        // A node that refuses the call or delays it is correct too.
      }

      assertThat(node.onExit()).as("the node's process").failsWithin(Duration.ofSeconds(5));
    }
  }

  private boolean tryCreateInstance(CamundaClient client) {
    try {
      return instanceKeys.add(DiskWorkload.createInstance(client, instanceKeys.size()));
    } catch (ClientStatusException refusal) {
      assertThat(refusal).hasMessageContaining("nearly full");
      return false;
    }
  }

  private static CommandResult requestResize(TestCluster cluster, int partitionCount) {
    return TestCluster.runCommand(
        "resize", "--partitions=" + partitionCount, "--address", cluster.getAddressList());
  }

  private static boolean runProgram(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }
}
