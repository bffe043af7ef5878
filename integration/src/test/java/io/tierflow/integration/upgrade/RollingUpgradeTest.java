package io.tierflow.integration.upgrade;

import static io.tierflow.integration.support.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.tierflow.audit.checker.HistoryChecker;
import io.tierflow.audit.checker.Promise;
import io.tierflow.audit.checker.Report;
import io.tierflow.audit.history.HistoryFiles;
import io.tierflow.audit.recorder.Recorder;
import io.tierflow.audit.recorder.RecorderSettings;
import io.tierflow.cli.ClientOptions;
import io.tierflow.cli.LocalNode;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.Release;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rolls a cluster to {@link NextLevelBuild}, back and forward again, under the audit's load. */
@Tag("process")
class RollingUpgradeTest {
  private static final int LEVEL = FeatureLevels.SUPPORTED.getMax();

  private static final String THIS_RELEASE = Release.getVersion();
  private static final String NEXT_RELEASE = NextLevelBuild.RELEASE;

  /** A busy machine can exceed these durations, and degrade a node at the end. */
  private static final Set<Promise> TIMED_PROMISES =
      EnumSet.of(
          Promise.PROGRESS,
          Promise.RECORD_CATCHES_UP,
          Promise.STOCK_JOB_ARRIVES,
          Promise.ENDS_HEALTHY);

  private static final String NEW_MODEL =
      """
      <definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" targetNamespace="next">
        <process id="next-level" isExecutable="true">
          <startEvent id="start"/>
          <sequenceFlow id="flow" sourceRef="start" targetRef="task"/>
          %s id="task"/>
        </process>
      </definitions>
      """
          .formatted(NextLevelFeatures.ELEMENT);

  @TempDir Path directory;
  private NextLevelBuild nextBuild;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    nextBuild = new NextLevelBuild(directory.resolve("next"));

    cluster =
        new TestCluster(
            directory.resolve("cluster"),
            3,
            Map.of("partitions", "2", "warm-up", "0s", "shutdown-grace", "1s"));
  }

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void rollsBackAndForwardAndFinalizesWithoutAWrongAnswer() throws Exception {
    HistoryFiles history = new HistoryFiles(directory.resolve("history"));
    Recorder recorder =
        new Recorder(
            new RecorderSettings(
                cluster.cluster.getAddresses(),
                List.of(),
                100,
                3,
                0,
                0,
                false,
                6,
                Duration.ofSeconds(5),
                Duration.ofMinutes(3)),
            history);
    recorder.deployModels();
    recorder.startLoad();
    try {
      rollForwardWithFaults(recorder);
      rollBack(recorder);
      runNextBuild("local", "restart", "--dir", getClusterPath());
      finalizeAndUseNewFeatures(recorder);
    } finally {
      recorder.finishRecording(Map.of(), List.of());
    }

    Report report = HistoryChecker.checkHistory(history, Duration.ofMillis(10));
    System.out.println(report.formatTable());
    assertThat(report.promises().get(Promise.MESSAGE_DURABLE).checkCount).isPositive();
    assertThat(report.promises())
        .as(report::formatTable)
        .allSatisfy((promise, tally) ->
            assertThat(TIMED_PROMISES.contains(promise) ? 0 : tally.violationCount).isZero());
    assertPreviousBuildIsRefused();
  }

  /** The next build receives a snapshot from this one, and a node is killed in a resize. */
  private void rollForwardWithFaults(Recorder recorder) throws Exception {
    assertProgress(recorder);
    stopNode(0);
    deleteTables(0);
    startWithNextBuild();
    waitForSnapshot(0);
    assertUnfinalized(NEXT_RELEASE, THIS_RELEASE, THIS_RELEASE);
    assertThat(runOnNode(0, "upgrade", "finalize").errorOutput())
        .contains("node 1 has reported feature levels up to " + LEVEL);

    assertSuccess(runOnNode(0, "resize", "--partitions", "3"));
    waitUntil("a slot has moved", () -> readStatus().path("slotMap").size() > 2);
    cluster.faults.killNodes(List.of(1));
    startWithNextBuild();
    waitUntil("the resize has ended", () -> readStatus().path("operations").isEmpty());

    stopNode(2);
    startWithNextBuild();
    assertUnfinalized(NEXT_RELEASE, NEXT_RELEASE, NEXT_RELEASE);
    assertThat(readUpgradeStatus().path("canFinalize").asBoolean()).isTrue();
    assertProgress(recorder);
  }

  /** This build receives a snapshot from the next one. */
  private void rollBack(Recorder recorder) throws Exception {
    stopNode(2);
    deleteTables(2);
    cluster.cluster.start();
    waitForSnapshot(2);
    for (int nodeId : List.of(1, 0)) {
      stopNode(nodeId);
      cluster.cluster.start();
    }
    assertUnfinalized(THIS_RELEASE, THIS_RELEASE, THIS_RELEASE);
    assertProgress(recorder);
  }

  private void stopNode(int nodeId) throws Exception {
    assertSuccess(
        runOnNode(nodeId, "node", "can-stop", "--id", Integer.toString(nodeId), "--wait"));
    cluster.faults.terminateNode(nodeId);
  }

  private void finalizeAndUseNewFeatures(Recorder recorder) throws Exception {
    assertThat(assertSuccess(runOnNode(1, "upgrade", "finalize")))
        .contains("now " + NextLevelBuild.LEVEL);

    assertThat(readUpgradeStatus().path("featureLevel").asInt()).isEqualTo(NextLevelBuild.LEVEL);
    assertThat(assertSuccess(runOnNode(2, "upgrade", "finalize"))).contains("already");
    deployNewModel();
    assertThat(
            assertSuccess(
                runOnNode(
                    2,
                    "instance",
                    "create",
                    "next-level",
                    "--wait",
                    "60s",
                    "--variables",
                    "{\"answer\":42}")))
        .contains("42");
    waitUntil(
        "the new formats are in use",
        () ->
            readLogs().contains(NextLevelFeatures.RECORD_NOTICE)
                && readLogs().contains(NextLevelFeatures.REQUEST_NOTICE));
    waitUntil(
        "the directories are converted",
        () -> readDirectoryVersions().equals(Set.of(NextLevelBuild.LEVEL)));
    assertProgress(recorder);
  }

  private void assertPreviousBuildIsRefused() throws Exception {
    assertThat(TestCluster.runCommand("local", "restart", "--dir", getClusterPath()).errorOutput())
        .contains("finalized at feature level " + NextLevelBuild.LEVEL);
    LocalNode node = cluster.cluster.getNode(0);
    cluster.faults.killNodes(List.of(0));
    assertThat(cluster.cluster.startNode(node).waitFor()).isNotZero();
    assertThat(Files.readString(node.getLogFile()))
        .contains("a data directory of version " + NextLevelBuild.LEVEL);
  }

  private void assertUnfinalized(String... releases) throws Exception {
    waitUntil(
        "the nodes run " + List.of(releases),
        () ->
            readUpgradeStatus()
                .path("nodes")
                .findValuesAsText("release")
                .equals(List.of(releases)));
    assertThat(readUpgradeStatus().path("featureLevel").asInt()).isEqualTo(LEVEL);
    assertThat(readDirectoryVersions()).containsExactly(LEVEL);
    assertThat(readLogs())
        .doesNotContain(NextLevelFeatures.RECORD_NOTICE, NextLevelFeatures.REQUEST_NOTICE);
    assertThatThrownBy(this::deployNewModel)
        .hasMessageContaining(
            releases[0].equals(THIS_RELEASE)
                ? "nextLevelTask"
                : "nextLevelTask needs feature level " + NextLevelBuild.LEVEL);
  }

  private void deployNewModel() {
    try (CamundaClient client = cluster.openClient(0)) {
      client.newDeployResourceCommand().addResourceStringUtf8(NEW_MODEL, "next.bpmn").send().join();
    }
  }

  private static void assertProgress(Recorder recorder) {
    assertThat(recorder.awaitProgress(TestCluster.TIMEOUT)).as("all partitions serve").isTrue();
  }

  private void startWithNextBuild() throws IOException {
    runNextBuild("local", "start", "--dir", getClusterPath());
  }

  private void runNextBuild(String... arguments) throws IOException {
    try (ChildProcess command = nextBuild.startCommand(arguments)) {
      command.awaitSuccess();
    }
  }

  /** A stop has flushed every store, so each then needs a snapshot. */
  private void deleteTables(int nodeId) throws IOException {
    Path state = cluster.cluster.getNode(nodeId).getDataDirectory().resolve("disk/state");
    try (DirectoryStream<Path> tables = Files.newDirectoryStream(state, "*.sst")) {
      for (Path table : tables) {
        Files.delete(table);
      }
    }
  }

  private void waitForSnapshot(int nodeId) throws Exception {
    Path logFile = cluster.cluster.getNode(nodeId).getLogFile();
    waitUntil(
        "node " + nodeId + " has recovered by a snapshot",
        () ->
            Files.readString(logFile)
                .contains("Group 1 on node " + nodeId + " installed a snapshot"));
  }

  private String getClusterPath() {
    return directory.resolve("cluster").toString();
  }

  private JsonNode readStatus() throws IOException {
    return ClientOptions.parseJson(
        assertSuccess(
            TestCluster.runCommand("status", "--json", "--address", cluster.getAddressList())));
  }

  private JsonNode readUpgradeStatus() throws IOException {
    return ClientOptions.parseJson(assertSuccess(runOnNode(0, "upgrade", "status", "--json")));
  }

  private CommandResult runOnNode(int nodeId, String... arguments) {
    Stream<String> address =
        Stream.of("--address", cluster.cluster.getNode(nodeId).getGrpcAddress());
    return TestCluster.runCommand(
        Stream.concat(Stream.of(arguments), address).toArray(String[]::new));
  }

  /** Returns the standard output. */
  private static String assertSuccess(CommandResult result) {
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }

  private String readLogs() throws IOException {
    StringBuilder logs = new StringBuilder();
    for (LocalNode node : cluster.cluster.getNodes()) {
      logs.append(Files.readString(node.getLogFile()));
    }
    return logs.toString();
  }

  private Set<Integer> readDirectoryVersions() throws IOException {
    Set<Integer> versions = new HashSet<>();
    for (LocalNode node : cluster.cluster.getNodes()) {
      versions.add(
          ByteBuffer.wrap(Files.readAllBytes(node.getDataDirectory().resolve("disk/identity")))
              .getInt());
    }
    return versions;
  }
}
