package io.tierflow.integration.history;

import static io.tierflow.integration.support.ClusterTest.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientException;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.cli.Main;
import io.tierflow.export.KafkaServer;
import io.tierflow.export.PostgresServer;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three exports and the embedded index, compared with the client's own record. Meanwhile the nodes,
 * the exports and both servers are killed, and the cluster is resized.
 */
@Tag("process")
class ExportTest {
  private static final String TOPIC = "events";

  private final List<Process> exports = new ArrayList<>();

  /** By correlation key, the changes that the instance must have, in order. */
  private final Map<String, List<String>> expectedChanges = new TreeMap<>();

  private final AtomicInteger caseCount = new AtomicInteger();

  @TempDir Path directory;
  @TempDir Path postgresDirectory;

  @Test
  void exportsEveryEventOnceAndInOrderThroughFaults() throws Exception {
    PostgresServer postgres = new PostgresServer(postgresDirectory);
    KafkaServer kafka = new KafkaServer(Files.createDirectory(directory.resolve("kafka")));
    String databaseUrl = postgres.createDatabase("");
    try (TestCluster cluster =
        new TestCluster(
            directory.resolve("cluster"), 3, Map.of("partitions", "2", "warm-up", "0s"))) {
      // From its restart on, node 1 searches in PostgreSQL.
      Files.writeString(
          cluster.cluster.getNodes().get(1).getConfigFile(),
          "search-database: '" + databaseUrl + "'\n",
          StandardOpenOption.APPEND);
      List<String> destinations =
          List.of("", "kafka://" + kafka.getAddress() + "/" + TOPIC, databaseUrl);
      startExports(cluster, destinations);
      runLoad(
          cluster,
          () -> {
            restartNode(cluster, 2);
            kafka.killServer();
            postgres.killServer();
            cluster.faults.resizePartitions(5);
            restartNode(cluster, 1);
            ClusterTest.waitUntil(() ->
                assertThat(listInstances(cluster, 1, "").errorOutput()).contains("cannot be read"));
            stopExports();
            startExports(cluster, destinations);
            kafka.startServer();
            postgres.startServer();
            return null;
          });

      waitForChanges("JSON Lines", this::readLines);
      try (KafkaConsumer<String, String> consumer = openConsumer(kafka)) {
        List<String> records = new ArrayList<>();
        waitForChanges(
            "Kafka",
            () -> {
              consumer.poll(Duration.ofMillis(100)).forEach(record -> records.add(record.value()));
              return records;
            });
      }
      Map<String, String> expectedStates = new TreeMap<>();
      expectedChanges.forEach((key, changes) ->
          expectedStates.put(key, changes.contains("COMPLETED") ? "COMPLETED" : "ACTIVE"));
      ClusterTest.waitUntil(() -> assertThat(readStates(cluster, 0)).isEqualTo(expectedStates));
      ClusterTest.waitUntil(() -> assertThat(readStates(cluster, 1)).isEqualTo(expectedStates));
    } finally {
      stopExports();
      kafka.killServer();
      postgres.killServer();
    }
  }

  private void runLoad(TestCluster cluster, Callable<Void> faults) throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    try (CamundaClient client = cluster.openClient(0);
        var executor = Executors.newSingleThreadExecutor()) {
      client
          .newDeployResourceCommand()
          .addProcessModel(
              Bpmn.createExecutableProcess("parcel")
                  .startEvent()
                  .message("sent")
                  .intermediateCatchEvent("customs")
                  .message(message -> message.name("cleared").zeebeCorrelationKeyExpression("id"))
                  .intermediateCatchEvent("road")
                  .message(message -> message.name("delivered").zeebeCorrelationKeyExpression("id"))
                  .done(),
              "parcel.bpmn")
          .execute();
      Future<?> load =
          executor.submit(() -> {
            while (!isStopped.get()) {
              runCase(client, caseCount.get());
              caseCount.incrementAndGet();
              Thread.sleep(50);
            }
            return null;
          });
      try {
        waitForMoreCases();
        faults.call();
        waitForMoreCases();
      } finally {
        isStopped.set(true);
      }
      load.get();
    }
  }

  /** A third of the parcels stays at each element, and a third is delivered. */
  private void runCase(CamundaClient client, int index) {
    String id = "parcel-" + index;
    List<String> changes = new ArrayList<>(List.of("STARTED", "{customs=1}"));
    publishMessage(client, "sent", id);
    if (index % 3 > 0) {
      publishMessage(client, "cleared", id);
      changes.add("{customs=-1, road=1}");
    }
    if (index % 3 > 1) {
      publishMessage(client, "delivered", id);
      changes.addAll(List.of("COMPLETED", "{road=-1}"));
    }
    expectedChanges.put(id, changes);
  }

  /** The message id makes a repeat harmless. */
  private static void publishMessage(CamundaClient client, String name, String id) {
    ClusterTest.waitUntil(() -> {
      try {
        client
            .newPublishMessageCommand()
            .messageName(name)
            .correlationKey(id)
            .messageId(name)
            .variable("id", id)
            .execute();
      } catch (ClientException e) {
        assertThat(e).hasStackTraceContaining("ALREADY_EXISTS");
      }
    });
  }

  private void waitForMoreCases() throws Exception {
    int minCount = caseCount.get() + 20;
    TestCluster.waitUntil("the load advances", () -> caseCount.get() >= minCount);
  }

  private void restartNode(TestCluster cluster, int nodeId) throws Exception {
    cluster.faults.killNodes(List.of(nodeId));
    waitForMoreCases();
    cluster.cluster.start();
  }

  private void startExports(TestCluster cluster, List<String> destinations) throws IOException {
    for (String destination : destinations) {
      String name = destination.isEmpty() ? "lines" : destination.split(":", 2)[0];
      exports.add(
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "@" + ClusterTest.HOME.resolve("config/tool-jvm.options"),
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName(),
                  "export",
                  "--consumer=" + name,
                  "--to=" + destination,
                  "--state-file=" + directory.resolve(name + ".state"),
                  "--address=" + String.join(",", cluster.cluster.getAddresses().reversed()))
              .redirectOutput(
                  Files.createTempFile(directory, exports.size() + name, ".jsonl").toFile())
              .redirectError(directory.resolve(exports.size() + name + ".log").toFile())
              .start());
    }
  }

  private void stopExports() {
    exports.forEach(export -> export.destroyForcibly().onExit().join());
  }

  /** Of the first run and then of the second. A killed process can leave half a line. */
  private List<String> readLines() throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".jsonl")).sorted().toList()) {
        String text = Files.readString(file);
        lines.addAll(text.substring(0, text.lastIndexOf('\n') + 1).lines().toList());
      }
    }
    return lines;
  }

  private void waitForChanges(String description, Callable<List<String>> source) throws Exception {
    int expectedCount = expectedChanges.values().stream().mapToInt(List::size).sum();
    TestCluster.waitUntil(
        description + " has all events",
        () ->
            groupChanges(source.call()).values().stream().mapToInt(List::size).sum()
                >= expectedCount);
    assertThat(groupChanges(source.call())).as(description).isEqualTo(expectedChanges);
  }

  /** Drops the repeats by their ids, as a consumer does. */
  private static Map<String, List<String>> groupChanges(List<String> documents) {
    Set<String> eventIds = new HashSet<>();
    Map<String, String> idByInstanceKey = new TreeMap<>();
    Map<String, List<String>> changesById = new TreeMap<>();
    for (String document : documents) {
      JsonNode event = parseJson(document);
      if (event.has("gap")) {
        assertThat(event.at("/gap/cursor/checkpoint").asLong()).as(document).isZero();
      } else if (eventIds.add(event.required("id").asText())) {
        String id =
            idByInstanceKey.computeIfAbsent(
                event.path("instanceKey").asText(),
                _ -> event.at("/instance/correlationKey").asText());
        Map<String, Integer> deltas = new TreeMap<>();
        event
            .at("/tokens/deltas")
            .forEachEntry((element, delta) -> deltas.put(element, delta.asInt()));
        changesById
            .computeIfAbsent(id, _ -> new ArrayList<>())
            .add(event.at("/instance/action").asText(deltas.toString()));
      }
    }
    return changesById;
  }

  private static KafkaConsumer<String, String> openConsumer(KafkaServer kafka) {
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", kafka.getAddress(), "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        IntStream.range(0, KafkaServer.PARTITION_COUNT)
            .mapToObj(partition -> new TopicPartition(TOPIC, partition))
            .toList());
    return consumer;
  }

  private static Map<String, String> readStates(TestCluster cluster, int nodeId) {
    Map<String, String> states = new TreeMap<>();
    for (String cursor = ""; cursor != null; ) {
      TestCluster.CommandResult result = listInstances(cluster, nodeId, cursor);
      assertThat(result.exitCode()).as(result.errorOutput()).isZero();
      JsonNode page = parseJson(result.output());
      for (JsonNode item : page.path("items")) {
        states.put(item.path("correlationKey").asText(), item.path("state").asText());
      }
      cursor = page.at("/page/endCursor").textValue();
    }
    return states;
  }

  private static TestCluster.CommandResult listInstances(
      TestCluster cluster, int nodeId, String cursor) {
    return TestCluster.runCommand(
        "instance",
        "list",
        "--json",
        "--address=127.0.0.1:" + cluster.getGrpcPort(nodeId),
        cursor.isEmpty() ? "--limit=50" : "--after=" + cursor);
  }
}
