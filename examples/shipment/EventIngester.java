import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientException;
import io.camunda.client.api.command.ClientHttpException;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Publishes a file of events as messages: each once, and those of one key in the file's order,
 * whichever node fails and wherever this program is killed.
 *
 * <p>Each line is {"id": ..., "name": ..., "key": ..., "variables": {...}}.
 */
public final class EventIngester {
  /** Also the window in which a repeated id is recognized, so it must outlast any replay. */
  private static final Duration TIME_TO_LIVE = Duration.ofDays(1);

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int BATCH_SIZE = 500;
  private static final int THREAD_COUNT = 16;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<CamundaClient> clients;
  private final AtomicInteger clientIndex = new AtomicInteger();
  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);

  private EventIngester(List<CamundaClient> clients) {
    this.clients = clients;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 3) {
      System.err.println("Usage: EventIngester.java EVENT_FILE OFFSET_FILE REST_ADDRESS...");
      System.exit(2);
    }
    List<CamundaClient> clients =
        Arrays.stream(arguments)
            .skip(2)
            .map(address -> CamundaClient.newClientBuilder().restAddress(URI.create(address)).build())
            .toList();
    EventIngester ingester = new EventIngester(clients);
    try {
      ingester.ingestFile(Path.of(arguments[0]), Path.of(arguments[1]));
    } finally {
      ingester.threads.shutdownNow();
      clients.forEach(CamundaClient::close);
    }
  }

  private void ingestFile(Path eventFile, Path offsetFile) throws Exception {
    long offset = Files.exists(offsetFile) ? Long.parseLong(Files.readString(offsetFile)) : 0;
    try (BufferedReader reader = Files.newBufferedReader(eventFile)) {
      Iterator<String> lines = reader.lines().skip(offset).iterator();
      while (lines.hasNext()) {
        Map<String, List<JsonNode>> eventsByKey = new LinkedHashMap<>();
        for (int count = 0; count < BATCH_SIZE && lines.hasNext(); count++, offset++) {
          JsonNode event = JSON.readTree(lines.next());
          eventsByKey.computeIfAbsent(getText(event, "key"), key -> new ArrayList<>()).add(event);
        }
        publishBatch(eventsByKey);
        // Only now: a restart may replay acknowledged events, but must not skip any other.
        saveOffset(offsetFile, offset);
        System.out.println("published " + offset + " lines");
      }
    }
  }

  /** Keys proceed in parallel. A key has one call in flight, which keeps its order. */
  private void publishBatch(Map<String, List<JsonNode>> eventsByKey) throws Exception {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (List<JsonNode> events : eventsByKey.values()) {
      tasks.add(() -> {
        for (JsonNode event : events) {
          publishEvent(event);
        }
        return null;
      });
    }
    for (Future<Void> result : threads.invokeAll(tasks)) {
      result.get();
    }
  }

  /** Repeats the call until it is answered. The message id makes that harmless. */
  private void publishEvent(JsonNode event) throws InterruptedException {
    while (true) {
      int index = clientIndex.get();
      try {
        clients
            .get(index)
            .newPublishMessageCommand()
            .messageName(getText(event, "name"))
            .correlationKey(getText(event, "key"))
            .messageId(getText(event, "id"))
            .timeToLive(TIME_TO_LIVE)
            .variables(event.required("variables").toString())
            .execute();
        return;
      } catch (ClientException failure) {
        int status = failure instanceof ClientHttpException answer ? answer.code() : 0;
        if (status == 409) {
          return; // An earlier attempt, run or line has published this id.
        }
        if (status / 100 == 4) {
          throw failure;
        }
        clientIndex.compareAndSet(index, (index + 1) % clients.size());
        Thread.sleep(RETRY_DELAY.toMillis());
      }
    }
  }

  private static String getText(JsonNode event, String field) {
    JsonNode value = event.required(field);
    // Otherwise all events with "id": null would have the id "null", and count as duplicates.
    if (!(value.isTextual() || value.isIntegralNumber())
        || (value.asText().isEmpty() && !field.equals("key"))) {
      throw new IllegalArgumentException(
          "The field %s must be a non-empty string or an integer, but is %s".formatted(field, value));
    }
    return value.asText();
  }

  private static void saveOffset(Path offsetFile, long offset) throws IOException {
    Path temporaryFile = offsetFile.resolveSibling(offsetFile.getFileName() + ".tmp");
    Files.writeString(temporaryFile, Long.toString(offset));
    Files.move(temporaryFile, offsetFile, ATOMIC_MOVE);
  }
}
