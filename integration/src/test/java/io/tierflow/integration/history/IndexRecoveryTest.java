package io.tierflow.integration.history;

import static io.tierflow.integration.support.ClusterTest.parseJson;
import static io.tierflow.integration.support.ClusterTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ProblemException;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.tierflow.export.GrpcEventSource;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.event.ReadRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The index finds exactly the running instances again, after each way of losing it. */
@Tag("process")
class IndexRecoveryTest {
  private static final Map<String, String> SETTINGS = Map.of("warm-up", "0s", "partitions", "2");

  private final List<String> runningKeys = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void reloadsAfterAPauseAMoveDamageAndARestore() throws Exception {
    String location = directory.resolve("backups").toString();
    try (TestCluster cluster = new TestCluster(directory.resolve("source"), 2, SETTINGS);
        CamundaClient client = cluster.openClient(0)) {
      deployProcess(client);
      replaceInstances(client);
      waitForIndex(cluster);

      runCommand(cluster, "history", "set", "--level=off");
      replaceInstances(client);
      assertThat(tryCommand(cluster, "instance", "list").exitCode()).isEqualTo(1);
      runCommand(cluster, "history", "set", "--level=instances");
      waitForIndex(cluster);

      runCommand(cluster, "history", "set", "--index-node=0");
      replaceInstances(client);
      waitForIndex(cluster);

      cluster.faults.killNodes(List.of(0));
      try (Stream<Path> files = Files.list(directory.resolve("source/node-0/data/history"))) {
        for (Path file : files.toList()) {
          Files.writeString(file, "not a database ".repeat(1_000));
        }
      }
      cluster.cluster.start();
      waitForIndex(cluster);

      runCommand(cluster, "backup", "create", "--to=" + location, "--wait");
    }
    try (TestCluster restored = new TestCluster(directory.resolve("target"), 1, SETTINGS)) {
      runCommand(restored, "restore", "--from=" + location, "--wait");
      assertThat(tryCommand(restored, "instance", "list").errorOutput())
          .contains("A restore is in progress");
      runCommand(restored, "restore", "finish");
      waitForIndex(restored);
    }
  }

  @Test
  void drainWaitsUntilAnotherNodeHasCopiedTheIndex() throws Exception {
    Map<String, String> settings = Map.of("warm-up", "0s", "partitions", "1", "replicas", "1");
    try (TestCluster cluster = new TestCluster(directory, 2, settings);
        CamundaClient client = cluster.openClient(0)) {
      deployProcess(client);
      replaceInstances(client);
      waitForIndex(cluster);
      Path formerFile = findIndexFile(1);
      // No event has this value, so only a copy of the file can show it.
      try (Session session = new Session(new SqliteDatabase(formerFile).openWriter())) {
        session.executeUpdate(Sql.createSql("CREATE TABLE marker AS SELECT 7"));
        session.commitTransaction();
      }

      runCommand(cluster, "node", "drain", "--id=1", "--wait");

      try (Session session = new Session(new SqliteDatabase(findIndexFile(0)).openWriter())) {
        assertThat(session.queryNumber(Sql.createSql("SELECT * FROM marker"), 0)).isEqualTo(7);
      }
      replaceInstances(client);
      waitForIndex(cluster);
      waitUntil(() -> assertThat(formerFile).doesNotExist());
      assertServesEveryConsumer(cluster);

      // As after a failover below feature level 5, only a node that is not listed has the history.
      Path file = findIndexFile(0);
      cluster.faults.killNodes(List.of(0, 1));
      new SqliteDatabase(formerFile).replaceWith(new SqliteDatabase(file));
      cluster.cluster.start();

      waitUntil(() -> assertThat(formerFile).doesNotExist());
      waitForIndex(cluster);
    }
  }

  @Test
  void endedInstanceIsUnavailableWhileTheIndexIsDown() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, SETTINGS);
        CamundaClient client = cluster.openClient(0)) {
      runCommand(cluster, "history", "set", "--index-node=2");
      deployProcess(client);
      replaceInstances(client);
      String endedKey = runningKeys.getFirst();
      replaceInstances(client);
      waitForIndex(cluster);
      assertThat(runCommand(cluster, "instance", "get", endedKey)).contains("TERMINATED");

      cluster.faults.killNodes(List.of(2));

      waitUntil(() ->
          assertThatThrownBy(client.newProcessInstanceGetRequest(Long.parseLong(endedKey))::execute)
              .isInstanceOfSatisfying(
                  ProblemException.class, e -> assertThat(e.code()).isEqualTo(503))
              .hasMessageContaining("The index does not answer"));
    }
  }

  /** The database never answers, so a search that reached it would get 503. */
  @Test
  void externalIndexIsRefusedWithoutALevel() throws Exception {
    try (ServerSocket silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        TestCluster cluster =
            new TestCluster(
                directory,
                1,
                Map.of(
                    "warm-up",
                    "0s",
                    "search-database",
                    "postgresql://127.0.0.1:%d/none?user=none"
                        .formatted(silentServer.getLocalPort())))) {
      runCommand(cluster, "history", "set", "--level=off");

      waitUntil(() ->
          assertThat(tryCommand(cluster, "instance", "list").errorOutput()).contains("is off"));
    }
  }

  private static void assertServesEveryConsumer(TestCluster cluster) throws Exception {
    ManagedChannel channel =
        ManagedChannelBuilder.forTarget(cluster.cluster.getAddresses().getFirst())
            .usePlaintext()
            .build();
    try {
      GrpcEventSource source = new GrpcEventSource(List.of(channel));
      for (int index = 1; index < Limits.MAX_CONSUMER_COUNT; index++) {
        var stream =
            source.openStream(ReadRequest.newBuilder().setConsumer("sink" + index).build());
        assertThat(stream.pollResponse(Duration.ofMinutes(1))).isNotNull();
      }
    } finally {
      channel.shutdownNow();
    }
  }

  private Path findIndexFile(int nodeId) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("node-" + nodeId + "/data/history"))) {
      return files.filter(file -> file.toString().endsWith(".sqlite")).findFirst().orElseThrow();
    }
  }

  private static void deployProcess(CamundaClient client) {
    client
        .newDeployResourceCommand()
        .addProcessModel(
            Bpmn.createExecutableProcess("parcel").startEvent().userTask("review").done(),
            "parcel.bpmn")
        .execute();
  }

  /** Cancels the oldest instance, and starts three. */
  private void replaceInstances(CamundaClient client) {
    if (!runningKeys.isEmpty()) {
      client.newCancelInstanceCommand(Long.parseLong(runningKeys.removeFirst())).execute();
    }
    for (int count = 0; count < 3; count++) {
      var created =
          client.newCreateInstanceCommand().bpmnProcessId("parcel").latestVersion().execute();
      runningKeys.add(Long.toString(created.getProcessInstanceKey()));
    }
  }

  private void waitForIndex(TestCluster cluster) {
    waitUntil(() ->
        assertThat(
                parseJson(runCommand(cluster, "instance", "list", "--element=review", "--json"))
                    .path("items")
                    .findValuesAsText("processInstanceKey"))
            .containsExactlyInAnyOrderElementsOf(runningKeys));
  }

  private static String runCommand(TestCluster cluster, String... arguments) {
    TestCluster.CommandResult result = tryCommand(cluster, arguments);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }

  private static TestCluster.CommandResult tryCommand(TestCluster cluster, String... arguments) {
    return TestCluster.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--address=" + cluster.getAddressList()))
            .toArray(String[]::new));
  }
}
