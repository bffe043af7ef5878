package io.tierflow.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Times the searches, or an export to Kafka, of a cluster on this machine that runs the workload
 * shipment. Arguments: searches or kafka, a node's gRPC port, and the seconds of the probes and of
 * the warm-up. See docs/performance.md.
 */
final class LagBenchmark {
  private static final Pattern EVENT_TIME = Pattern.compile("\"timeMillis\":\"(\\d+)\"");
  private static final int WINDOW_COUNT = 3;
  private static final String NEWEST = ", 'sort': [{'field': 'startDate', 'order': 'DESC'}]";

  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<String, List<Long>> millisByName = new TreeMap<>();
  private final int port;
  private final long warmUpMillis;

  private LagBenchmark(int port, long warmUpMillis) {
    this.port = port;
    this.warmUpMillis = warmUpMillis;
  }

  public static void main(String[] arguments) throws Exception {
    LagBenchmark benchmark =
        new LagBenchmark(Integer.parseInt(arguments[1]), 1000 * Long.parseLong(arguments[3]));
    long windowMillis = 1000 * Long.parseLong(arguments[2]) / WINDOW_COUNT;
    if (arguments[0].equals("kafka")) {
      benchmark.measureExport(windowMillis);
    } else {
      benchmark.measureSearches(windowMillis);
    }
  }

  /** From an event's transaction until a consumer of the topic has it. */
  private void measureExport(long windowMillis) throws Exception {
    KafkaServer kafka = new KafkaServer(Files.createTempDirectory("kafka"));
    Process export =
        new ProcessBuilder(
                "../bin/tierflow",
                "export",
                "--consumer=lag",
                "--address=127.0.0.1:" + port,
                "--to=kafka://" + kafka.getAddress() + "/events")
            .inheritIO()
            .start();
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", kafka.getAddress()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(
          IntStream.range(0, KafkaServer.PARTITION_COUNT)
              .mapToObj(partition -> new TopicPartition("events", partition))
              .toList());
      runWindows(
          windowMillis,
          () -> {
            for (var event : consumer.poll(Duration.ofMillis(100))) {
              Matcher time = EVENT_TIME.matcher(event.value());
              if (time.find()) {
                addSample(
                    "event to Kafka", System.currentTimeMillis() - Long.parseLong(time.group(1)));
              }
            }
            return null;
          });
    } finally {
      export.destroyForcibly();
      kafka.killServer();
    }
  }

  /** Requires the process of examples/shipment, whose instances are the probes. */
  private void measureSearches(long windowMillis) throws Exception {
    String definitionKey =
        sendRequest(
                "process-definitions/search",
                "{'filter': {'processDefinitionId': 'tierflow-shipment'}}")
            .at("/items/0/processDefinitionKey")
            .asText();
    Random random = new Random(1);
    runWindows(
        windowMillis,
        () -> {
          Thread.sleep(random.nextInt(1000));
          timeChange();
          String running =
              "{'filter': {'processDefinitionId': 'tierflow-shipment', 'state': 'ACTIVE'";
          timeRequest(
              "page at customs",
              "process-instances/search",
              running
                  + ", 'elementId': 'customs-check', 'elementInstanceState': 'ACTIVE'}"
                  + NEWEST
                  + "}");
          JsonNode page =
              timeRequest(
                  "page of running", "process-instances/search", running + "}" + NEWEST + "}");
          timeRequest(
              "counts by element",
              "process-definitions/" + definitionKey + "/statistics/element-instances",
              "{'filter': {'state': 'ACTIVE'}}");
          String filter =
              "{'filter': {'processInstanceKey': '"
                  + page.at("/items/" + random.nextInt(100) + "/processInstanceKey").asText()
                  + "'}";
          long startMillis = System.currentTimeMillis();
          sendRequest("process-instances/search", filter + "}");
          sendRequest("incidents/search", filter + ", 'sort': [{'field': 'creationTime'}]}");
          sendRequest("operations/search", filter + "}");
          addSample("one instance's history", System.currentTimeMillis() - startMillis);
          return null;
        });
  }

  /** From the answer to a creation until a search by its business id finds it. */
  private void timeChange() throws IOException, InterruptedException {
    String id = "'businessId': '" + UUID.randomUUID() + "'";
    sendRequest(
        "process-instances",
        "{'processDefinitionId': 'example-shipment', 'variables': {'shipmentId': 'probe'}, "
            + id
            + "}");
    long startMillis = System.currentTimeMillis();
    while (sendRequest("process-instances/search", "{'filter': {" + id + "}}")
        .path("items")
        .isEmpty()) {
      Thread.sleep(20);
    }
    addSample("change to search", System.currentTimeMillis() - startMillis);
  }

  private void runWindows(long windowMillis, Callable<Void> step) throws Exception {
    for (int window = 0; window <= WINDOW_COUNT; window++) {
      millisByName.clear();
      long endMillis = System.currentTimeMillis() + (window == 0 ? warmUpMillis : windowMillis);
      while (System.currentTimeMillis() < endMillis) {
        step.call();
      }
      for (var entry : millisByName.entrySet()) {
        List<Long> sorted = entry.getValue().stream().sorted().toList();
        System.out.printf(
            "%s %s: n %d, p50 %d, p99 %d, max %d ms%n",
            window == 0 ? "warm-up" : window,
            entry.getKey(),
            sorted.size(),
            sorted.get(sorted.size() / 2),
            sorted.get((int) (sorted.size() * 0.99)),
            sorted.getLast());
      }
    }
  }

  private JsonNode timeRequest(String name, String path, String body)
      throws IOException, InterruptedException {
    long startMillis = System.currentTimeMillis();
    JsonNode answer = sendRequest(path, body);
    addSample(name, System.currentTimeMillis() - startMillis);
    return answer;
  }

  private void addSample(String name, long millis) {
    millisByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(millis);
  }

  private JsonNode sendRequest(String path, String body) throws IOException, InterruptedException {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (port + 1) + "/v2/" + path))
                .version(HttpClient.Version.HTTP_1_1)
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(path + " has failed: " + response.body());
    }
    return new ObjectMapper().readTree(response.body());
  }
}
