package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.LeaderKillTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Camunda's clients, with default settings, run the example shipment through a leader kill. */
class StockClientsTest extends LeaderKillTest {
  private static final Path EXAMPLE = HOME.resolve("examples/shipment");
  private static final Path NODE_MODULES = EXAMPLE.resolve("node_modules");
  private static final List<String> JOB_TYPES = List.of("book-carrier", "send-invoice");

  /** Enough for each client to use the partitions whose leader was killed. */
  private static final int SHIPMENT_COUNT = 8;

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void javaClientsContinue() throws Exception {
    AtomicBoolean isKilled = new AtomicBoolean();
    List<Future<?>> runs = new ArrayList<>();
    List<AtomicInteger> counts = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      try {
        for (Protocol protocol : Protocol.values()) {
          for (boolean isStreaming : List.of(false, true)) {
            String id = qualifyName(protocol + "-" + isStreaming);
            CamundaClient stock = openJavaClient(id, protocol, isStreaming);
            AtomicInteger count = new AtomicInteger();
            counts.add(count);
            runs.add(
                executor.submit(() -> {
                  for (int remaining = SHIPMENT_COUNT; remaining > 0; ) {
                    remaining -= isKilled.get() ? 1 : 0;
                    runJavaShipment(stock, id, count.get());
                    count.incrementAndGet();
                  }
                }));
          }
        }
        waitUntil(() -> assertThat(counts).allMatch(count -> count.get() > 1));
        killLeader();
      } finally {
        isKilled.set(true);
      }
      for (Future<?> run : runs) {
        run.get();
      }
    }
  }

  @Test
  void nodeSdkAndZbctlContinue() throws Exception {
    assumeNodeModules();
    String script = HOME.resolve("integration/src/test/resources/sdk-shipments.js").toString();
    List<ChildProcess> sdkClients = new ArrayList<>();
    for (String mode : List.of("grpc", "stream", "rest")) {
      String id = qualifyName(mode);
      sdkClients.add(startProgram("node", script, mode, writeModel(id).toString(), id));
    }
    startZbctl("deploy", writeModel(processId).toString()).awaitSuccess();
    startZbctl("create", "worker", qualifyName("book-carrier"), "--handler", "cat");
    startZbctl(
        "create", "worker", qualifyName("send-invoice"), "--handler", "cat", "--streamEnabled");
    assertThat(startZbctl("status").awaitSuccess()).contains("Cluster size: 3", "Leader");
    runZbctlShipment(0);
    sdkClients.forEach(sdk -> awaitShipments(sdk, 1));

    killLeader();

    for (int index = 1; index <= SHIPMENT_COUNT; index++) {
      runZbctlShipment(index);
    }
    List<Long> counts = sdkClients.stream().map(sdk -> sdk.countLines("completed")).toList();
    for (int index = 0; index < sdkClients.size(); index++) {
      awaitShipments(sdkClients.get(index), counts.get(index) + SHIPMENT_COUNT);
    }
  }

  @Test
  void runsTheJavaExample() throws IOException {
    runExample(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        System.getProperty("java.class.path"),
        EXAMPLE.resolve("ShipmentWorker.java").toString());
  }

  @Test
  void runsTheNodeExample() throws IOException {
    assumeNodeModules();
    runExample("node", EXAMPLE.resolve("worker.js").toString());
  }

  private void runExample(String... workerCommand) throws IOException {
    startProgram(workerCommand);
    deployResource(Files.readAllBytes(EXAMPLE.resolve("shipment.bpmn")));
    client
        .newPublishMessageCommand()
        .messageName("delivered")
        .correlationKey(processId)
        .variable("weightKg", 12)
        .execute();

    JsonNode result =
        parseJson(
            client
                .newCreateInstanceCommand()
                .bpmnProcessId("example-shipment")
                .latestVersion()
                .variable("shipmentId", processId)
                .withResult()
                .requestTimeout(TIMEOUT)
                .execute()
                .getVariables());

    assertThat(result.path("trackingNumber").asText()).isEqualTo("T-" + processId);
    assertThat(result.path("amount").asInt()).isEqualTo(29);
  }

  private CamundaClient openJavaClient(String id, Protocol protocol, boolean isStreaming)
      throws IOException {
    CamundaClient stock = configureClient(gatewayId, protocol).build();
    resources.add(stock);
    stock.newDeployResourceCommand().addResourceFile(writeModel(id).toString()).execute();
    for (String type : JOB_TYPES) {
      resources.add(
          stock
              .newWorker()
              .jobType(id + "-" + type)
              .handler((jobs, job) -> jobs.newCompleteCommand(job).variable(type, true).execute())
              .streamEnabled(isStreaming)
              .open());
    }
    return stock;
  }

  private static void runJavaShipment(CamundaClient stock, String id, int index) {
    var result =
        stock
            .newCreateInstanceCommand()
            .bpmnProcessId(id)
            .latestVersion()
            .variable("shipmentId", "s-" + index)
            .withResult()
            .send();
    stock
        .newPublishMessageCommand()
        .messageName(id + "-delivered")
        .correlationKey("s-" + index)
        .variable("weightKg", index)
        .execute();
    assertThat(result.join().getVariablesAsMap())
        .containsEntry("weightKg", index)
        .containsKeys("book-carrier", "send-invoice");
  }

  private void runZbctlShipment(int index) throws IOException {
    String variables = toJson("{'shipmentId':'s-" + index + "'}");
    ChildProcess creation =
        startZbctl("create", "instance", processId, "--withResult", "--variables", variables);
    startZbctl(
            "publish",
            "message",
            qualifyName("delivered"),
            "--correlationKey=s-" + index,
            toJson("--variables={'weightKg':" + index + "}"))
        .awaitSuccess();
    String result = parseJson(creation.awaitSuccess()).path("variables").asText();
    assertJson(result, "{'shipmentId':'s-%d','weightKg':%d}".formatted(index, index));
  }

  private static void awaitShipments(ChildProcess sdk, long count) {
    waitUntil(() ->
        assertThat(sdk.countLines("completed")).as(sdk::readOutput).isGreaterThanOrEqualTo(count));
  }

  /** Gives the example its own process id, job types and message name. */
  private Path writeModel(String id) throws IOException {
    return Files.writeString(
        directory.resolve(id + ".bpmn"),
        Files.readString(EXAMPLE.resolve("shipment.bpmn"))
            .replace("example-shipment", id)
            .replaceAll("(type=\"|name=\"(?=delivered))", "$1" + id + "-"));
  }

  /** Runs the binary, because the package's wrapper checks for updates online. */
  private ChildProcess startZbctl(String... arguments) throws IOException {
    String binary = NODE_MODULES.resolve("zbctl/bin/zbctl-cli.linux").toString();
    return startProgram(
        Stream.concat(
                Stream.of(binary, "--insecure", "--address", getGrpcAddress(gatewayId)),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  private ChildProcess startProgram(String... command) throws IOException {
    String restAddress = getRestAddress(gatewayId).toString();
    Map<String, String> environment =
        command[0].equals("node")
            ? Map.of(
                "NODE_PATH",
                NODE_MODULES.toString(),
                "ZEEBE_GRPC_ADDRESS",
                "grpc://" + getGrpcAddress(gatewayId),
                "ZEEBE_REST_ADDRESS",
                restAddress)
            : Map.of("CAMUNDA_REST_ADDRESS", restAddress);
    ChildProcess program = ChildProcess.start(directory, environment, List.of(command));
    resources.add(program);
    return program;
  }

  private static void assumeNodeModules() {
    assumeTrue(Files.isDirectory(NODE_MODULES), "Run 'npm ci' in " + EXAMPLE);
  }
}
