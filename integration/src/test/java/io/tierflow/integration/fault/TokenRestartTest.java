package io.tierflow.integration.fault;

import static io.tierflow.integration.fault.TokenCluster.TOKEN_ADMISSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.TestCluster.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts of real processes with, without and beside their freshness tokens. */
@Tag("process")
class TokenRestartTest {
  @TempDir Path directory;

  @Test
  void majorityRestartsByItsTokensAndAfterAPowerLossByOneCommand() throws Exception {
    try (TokenCluster cluster = new TokenCluster(directory, 3)) {
      cluster.createInstance(0, 0);
      cluster.killNodes(0, 1, 2);
      cluster.startNode(0);
      int offset = cluster.startNode(1);
      cluster.waitForProblem(1, "\"engines\":[{");
      assertThat(cluster.readLog(1, offset)).contains(TOKEN_ADMISSION);
      cluster.startNode(2);
      cluster.waitForHealth();

      cluster.killNodes(0, 1, 2);
      cluster.deleteTokens();
      cluster.startNode(0);
      cluster.startNode(2);
      cluster.waitForProblem(0, "node 2 awaits admission by nodes [1]. Start them");
      assertThat(cluster.runCommand("node", "confirm-disk", "--id=2").errorOutput())
          .contains("loses acknowledged data", "add --risk-data-loss");
      CommandResult result = cluster.runCommand("cluster", "confirm", "--disks");

      assertThat(result.output()).as(result.errorOutput()).contains("[0, 2]", "data can be lost");
      cluster.completeInstances(0, 1);
    }
  }

  @Test
  void restoredDirectoryIsNotTrustedWhileItsTokenExists() throws Exception {
    try (TokenCluster cluster = new TokenCluster(directory, 3)) {
      cluster.nodes.faults.pauseNode(1);
      Path snapshot = cluster.createSnapshot(1);
      cluster.nodes.faults.resumeNode(1);
      cluster.nodes.faults.pauseNode(2);
      cluster.createInstance(0, 0);
      cluster.killNodes(0, 1, 2);
      cluster.restoreSnapshot(1, snapshot);

      cluster.startNode(1);
      cluster.startNode(2);
      cluster.waitForProblem(2, "node 1 awaits admission by nodes [0], and its disk is old");
      CommandResult result = cluster.runCommand("cluster", "confirm", "--disks");

      assertThat(result.exitCode()).isNotZero();
      assertThat(result.errorOutput()).contains("Node 1 is not confirmed", "--accept-data-loss");
      cluster.startNode(0);
      cluster.waitForHealth();
      cluster.completeInstances(1, 1);
    }
  }

  @Test
  void directoryThatHasRunElsewhereIsNotTrustedBesideItsOldToken() throws Exception {
    try (TokenCluster cluster = new TokenCluster(directory, 3)) {
      cluster.killNodes(1);
      Path snapshot = cluster.createSnapshot(1);
      cluster.setSetting(1, "token-dir", cluster.tokenDirectory.resolve("other-machine"));
      cluster.startNode(1);
      cluster.waitForHealth();
      cluster.createInstance(1, 0);
      cluster.killNodes(1);
      cluster.restoreSnapshot(1, snapshot);
      cluster.setSetting(1, "token-dir", cluster.tokenDirectory);

      int offset = cluster.startNode(1);
      cluster.waitForHealth();

      assertThat(cluster.readLog(1, offset))
          .contains("freshness token is valid", "all other voters answered")
          .doesNotContain(TOKEN_ADMISSION);
      cluster.completeInstances(1, 1);
    }
  }

  @Test
  void movedDirectoryIsConfirmedOnlyWithTheStatementAboutItsOldToken() throws Exception {
    try (TokenCluster cluster = new TokenCluster(directory, 1)) {
      cluster.createInstance(0, 0);
      cluster.setSetting(0, "token-dir", cluster.tokenDirectory.resolve("other-machine"));
      restartNode(cluster, false);
      cluster.waitForProblem(0, "cluster confirm --disks");

      assertThat(cluster.runCommand("cluster", "confirm", "--disks").errorOutput())
          .contains("node 0 has moved", "--moved-disks");
      assertThat(cluster.runCommand("cluster", "confirm", "--moved-disks").exitCode()).isZero();
      cluster.completeInstances(0, 1);
    }
  }

  @Test
  void onlyMemberWaitsWithoutItsTokenUnlessItIsLocalOrStandalone() throws Exception {
    try (TokenCluster cluster = new TokenCluster(directory, 1)) {
      cluster.createInstance(0, 0);
      restartNode(cluster, false);
      cluster.waitForHealth();

      restartNode(cluster, true);
      cluster.waitForProblem(0, "cluster confirm --disks");
      cluster.nodes.cluster.start();

      cluster.setSetting(0, "standalone", true);
      restartNode(cluster, false);
      cluster.waitForHealth();
      assertThat(
              cluster
                  .runCommand(
                      "node",
                      "add",
                      "--id=1",
                      "--cluster-address=127.0.0.1:" + (cluster.nodes.basePort + 12))
                  .errorOutput())
          .contains("the cluster is standalone");
      cluster.setSetting(0, "standalone", false);
      restartNode(cluster, true);
      cluster.waitForHealth();
      cluster.completeInstances(0, 1);
    }
  }

  private static void restartNode(TokenCluster cluster, boolean losesToken) throws Exception {
    cluster.killNodes(0);
    if (losesToken) {
      cluster.deleteTokens();
    }
    cluster.startNode(0);
  }
}
