package io.tierflow.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.ClusterTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java examples lose and repeat nothing when calls fail, before or after their effect. */
class ExampleRecoveryTest extends ClusterTest {
  private static final Path EXAMPLE = HOME.resolve("examples/shipment");
  private static final int KEY_COUNT = 20;
  private static final int EVENTS_PER_KEY = 40;

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void ingesterAppliesEachEventOnceAndInOrderAcrossItsOwnKill() throws IOException {
    deployModel(
        startModel()
            .exclusiveGateway("loop")
            .intermediateCatchEvent()
            .message(setMessage("scan", "key"))
            .zeebeOutputExpression("append(scans, scan)", "scans")
            .connectTo("loop")
            .done());
    List<Long> instanceKeys =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> createInstance("{'key':'k%d','scans':[]}".formatted(key)))
            .toList();
    AtomicInteger callCount = new AtomicInteger();
    String proxy = startFailingProxy(_ -> callCount.incrementAndGet() % 40 == 0);
    String[] arguments = {"" + writeEvents(), "" + directory.resolve("offset"), proxy, proxy};

    ChildProcess killed = startExample("EventIngester.java", Map.of(), arguments);
    waitUntil(() -> assertThat(callCount.get()).as(killed::readOutput).isGreaterThan(600));
    killed.close();
    startExample("EventIngester.java", Map.of(), arguments).awaitSuccess();

    String expected = IntStream.range(0, EVENTS_PER_KEY).boxed().toList().toString();
    instanceKeys.forEach(
        key -> assertJson(getInstance(key).path("variables").path("scans"), expected));
  }

  @Test
  void ingesterRefusesEventsWithoutAnIdInsteadOfTreatingThemAsDuplicates() throws IOException {
    String line =
        toJson("{'id':null,'name':'%s','key':'k','variables':{}}").formatted(qualifyName("scan"));
    Path events = Files.write(directory.resolve("events.jsonl"), List.of(line, line));
    Path offset = directory.resolve("offset");

    ChildProcess ingester =
        startExample(
            "EventIngester.java", Map.of(), "" + events, "" + offset, "" + getRestAddress(0));

    assertThat(ingester.awaitFailure()).contains("The field id must be");
    assertThat(offset).doesNotExist();
  }

  @Test
  void workerRepeatsAFailedCompletionInsteadOfItsJob() throws IOException {
    deployResource(Files.readAllBytes(EXAMPLE.resolve("shipment.bpmn")));
    AtomicInteger completionCount = new AtomicInteger();
    String proxy =
        startFailingProxy(
            path -> path.endsWith("/completion") && completionCount.incrementAndGet() <= 2);
    ChildProcess worker =
        startExample("ShipmentWorker.java", Map.of("CAMUNDA_REST_ADDRESS", proxy));

    client
        .newCreateInstanceCommand()
        .bpmnProcessId("example-shipment")
        .latestVersion()
        .variable("shipmentId", processId)
        .execute();

    waitUntil(() -> assertThat(completionCount.get()).as(worker::readOutput).isEqualTo(3));
    assertThat(worker.countLines("book-carrier for shipment " + processId)).isOne();
  }

  /** Every seventh line appears twice. */
  private Path writeEvents() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT * EVENTS_PER_KEY; index++) {
      String line =
          toJson("{'id':'e%d','name':'%s','key':'k%d','variables':{'scan':%d}}")
              .formatted(index, qualifyName("scan"), index % KEY_COUNT, index / KEY_COUNT);
      lines.addAll(index % 7 == 0 ? List.of(line, line) : List.of(line));
    }
    return Files.write(directory.resolve("events.jsonl"), lines);
  }

  /**
   * Returns the address of a proxy to node 0. It breaks the connection of the calls whose path
   * {@code shouldFail} selects, alternately before and after it has forwarded them.
   */
  private String startFailingProxy(Predicate<String> shouldFail) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicInteger failureCount = new AtomicInteger();
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (!shouldFail.test(exchange.getRequestURI().getPath())) {
              sendAnswer(exchange, forwardCall(exchange));
            } else if (failureCount.incrementAndGet() % 2 == 0) {
              forwardCall(exchange);
            }
          }
        });
    server.start();
    resources.add(() -> server.stop(0));
    // The example's open polls would take the jobs of later tests.
    resources.add(http::shutdownNow);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private HttpResponse<String> forwardCall(HttpExchange exchange) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(getRestAddress(0).resolve(exchange.getRequestURI()))
            .POST(HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }

  private static void sendAnswer(HttpExchange exchange, HttpResponse<String> answer)
      throws IOException {
    byte[] body = answer.body().getBytes(UTF_8);
    exchange.getResponseHeaders().put("content-type", answer.headers().allValues("content-type"));
    exchange.sendResponseHeaders(answer.statusCode(), body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }

  private ChildProcess startExample(
      String fileName, Map<String, String> environment, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(EXAMPLE.resolve(fileName).toString());
    command.addAll(List.of(arguments));
    ChildProcess program = ChildProcess.start(directory, environment, command);
    resources.add(program);
    return program;
  }
}
