package io.tierflow.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.tierflow.cli.ClientOptions;
import io.tierflow.cli.Main;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.ClockOffsetAgent;
import io.tierflow.integration.support.TestCluster;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A single node process whose wall clock starts at a given time. Closing kills it. */
public final class FixtureNode implements AutoCloseable {
  /** The parts of a data directory that {@link #writeTablesAndLog} fills. */
  static final List<String> LOCATIONS = List.of("tables", "log");

  /** Makes the calls whose state an archive will hold in {@code location}. */
  interface StateWriter {
    void writeState(FixtureNode node, String location) throws Exception;
  }

  public final CamundaClient client;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ChildProcess child;
  private final URI restAddress;
  private final String[] confirmation;
  private final String addressOption;

  public FixtureNode(Path dataDirectory, Instant startTime) throws IOException {
    this(dataDirectory, startTime, System.getProperty("java.class.path"));
  }

  private FixtureNode(Path dataDirectory, Instant startTime, String classPath) throws IOException {
    int grpcPort = TestCluster.findFreeBasePort();
    addressOption = "--address=127.0.0.1:" + grpcPort;
    restAddress = URI.create("http://127.0.0.1:" + (grpcPort + 1));
    confirmation =
        new String[] {
          "cluster", "confirm", "--moved-disks", "--time", "--address=127.0.0.1:" + grpcPort
        };
    child =
        ChildProcess.start(
            dataDirectory.getParent(),
            // Earlier releases ignore the variable, and would refuse the flag.
            Map.of("TIERFLOW_AUTO_INIT", "true"),
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("tierflow.home"), "config", "node-jvm.options"),
                "-XX:ActiveProcessorCount=2",
                ClockOffsetAgent.createJvmOption(dataDirectory.getParent(), startTime),
                "-cp",
                classPath,
                Main.class.getName(),
                "node",
                "start",
                "--data-dir=" + dataDirectory,
                "--grpc-port=" + grpcPort,
                "--http-port=" + (grpcPort + 1),
                "--cluster-port=" + (grpcPort + 2),
                "--partitions=2",
                "--state-memory=128MiB",
                "--min-free-disk=1MiB",
                "--warm-up=0s"));
    client =
        CamundaClient.newClientBuilder()
            .applyEnvironmentVariableOverrides(false)
            .grpcAddress(URI.create("http://127.0.0.1:" + grpcPort))
            .restAddress(restAddress)
            .preferRestOverGrpc(false)
            .defaultRequestTimeout(TestCluster.TIMEOUT)
            .build();
  }

  /** Starts the release that is unpacked in the directory {@code fixture.release}, a property. */
  static FixtureNode startRelease(Path dataDirectory, Instant startTime) throws IOException {
    return new FixtureNode(
        dataDirectory,
        startTime,
        Path.of(System.getProperty("fixture.release"), "lib", "*")
            + File.pathSeparator
            + Path.of(System.getProperty("tierflow.home"), "integration/target/test-classes"));
  }

  /**
   * Runs the release twice, 5 minutes apart. The first run ends with a flush, the second without.
   */
  static void writeTablesAndLog(Path dataDirectory, Instant startTime, StateWriter writer)
      throws Exception {
    try (FixtureNode node = startRelease(dataDirectory, startTime)) {
      node.waitUntilServing();
      writer.writeState(node, LOCATIONS.getFirst());
      node.stopGracefully();
    }
    try (FixtureNode node = startRelease(dataDirectory, startTime.plusSeconds(300))) {
      node.waitUntilServing();
      writer.writeState(node, LOCATIONS.getLast());
    }
  }

  /** Fails if the node exits or quarantines its disk. */
  public void waitUntilServing() throws Exception {
    TestCluster.waitUntil(
        "the node serves",
        () -> {
          assertThat(child.readOutput()).doesNotContain("is damaged");
          assertThat(child.process().isAlive()).as(child.readOutput()).isTrue();
          // Any other failure is that of a release that lacks the command and needs none.
          if (TestCluster.runCommand(confirmation).errorOutput().contains("No node answered")) {
            return false;
          }
          try {
            String probe = "{\"name\":\"probe\",\"correlationKey\":\"probe\",\"timeToLive\":0}";
            return sendRequest(createPost("/messages/publication", probe)).statusCode() == 200;
          } catch (IOException notListening) {
            return false;
          }
        });
  }

  /** Requires that the command succeeds, and returns its standard output. */
  String runCommand(String... arguments) {
    TestCluster.CommandResult result =
        TestCluster.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of(addressOption)).toArray(String[]::new));
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }

  /** Returns the key of the instance. */
  long createInstance(String body, String idempotencyKey) throws Exception {
    HttpRequest.Builder request =
        createPost("/process-instances", body).header("idempotency-key", idempotencyKey);
    return parseSuccess(sendRequest(request)).path("processInstanceKey").asLong();
  }

  public JsonNode getInstance(long instanceKey) throws Exception {
    return parseSuccess(requestInstance(instanceKey));
  }

  JsonNode searchItems(String resource, String filter) throws Exception {
    String body = "{\"filter\":%s}".formatted(filter);
    return parseSuccess(sendRequest(createPost("/" + resource + "/search", body))).path("items");
  }

  boolean isIndexLoaded() throws Exception {
    return sendRequest(createPost("/process-instances/search", "{}")).statusCode() == 200;
  }

  public boolean hasEnded(long instanceKey) throws Exception {
    HttpResponse<String> response = requestInstance(instanceKey);
    return response.statusCode() == 404
        || (response.statusCode() == 200 && parseSuccess(response).path("endDate").isTextual());
  }

  /** Sends SIGTERM, on which the node flushes its state to tables. */
  public void stopGracefully() {
    child.process().destroy();
    child.process().onExit().join();
  }

  @Override
  public void close() {
    child.close();
    client.close();
    http.close();
  }

  private HttpResponse<String> requestInstance(long instanceKey) throws Exception {
    return sendRequest(
        HttpRequest.newBuilder(restAddress.resolve("/v2/process-instances/" + instanceKey)));
  }

  private HttpRequest.Builder createPost(String path, String body) {
    return HttpRequest.newBuilder(restAddress.resolve("/v2" + path))
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static JsonNode parseSuccess(HttpResponse<String> response) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return ClientOptions.parseJson(response.body());
  }
}
