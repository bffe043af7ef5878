package io.tierflow.history.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.ThreadMXBean;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.search.Entity;
import io.tierflow.history.search.Searches;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.history.stream.PendingResponses;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Measures the index on Linux. Arguments: a new file, the number of running instances, and a level.
 * See journal/history-store.md.
 */
public final class IndexBenchmark {
  private static final int LINGER_MILLIS = Integer.getInteger("lingerMillis", 1000);
  private static final int MIN_AGE_MILLIS = Integer.getInteger("minAgeMillis", 600);
  private static final int RUN_COUNT = Integer.getInteger("runCount", 5);

  /** So many instances arrive in the order of their slots, as in a backlog. */
  private static final int BACKLOG_COUNT = Integer.getInteger("backlogCount", 250_000);

  private static final int EVENTS_PER_BATCH = 20_000;
  private static final int RESPONSE_MILLIS = 20;
  private static final int RUN_MILLIS = 20_000;
  private static final double MESSAGES_PER_RUN = 30.0 * RUN_MILLIS;

  /** Short, so that instances are deleted as fast as they end. */
  private static final RetentionLimits LIMITS =
      new RetentionLimits(Duration.ofSeconds(10), Long.MAX_VALUE);

  private static final String BY_START = ", 'sort': [{'field': 'startDate', 'order': 'DESC'}]";
  private static final List<String> FILTERS =
      List.of(
          "{}",
          "{'state': 'ACTIVE', 'processDefinitionId': 'shipment'}",
          "{'processDefinitionId': 'shipment'}",
          "{'state': 'COMPLETED'}",
          "{'hasIncident': true}",
          "{'correlationKey': '" + ShipmentEvents.getCorrelationKey(99_999) + "'}",
          "{'businessId': 'none', 'state': 'ACTIVE', 'processDefinitionId': 'shipment'}",
          "{'elementId': 'send-invoice', 'elementInstanceState': 'ACTIVE', 'state': 'ACTIVE'}",
          "{'elementId': 'customs-check', 'elementInstanceState': 'ACTIVE', 'state': 'ACTIVE'}",
          "{'elementId': 'wait', 'elementInstanceState': 'ACTIVE', 'processDefinitionId': 'shipment'}",
          "{'elementId': 'customs-check', 'elementInstanceState': 'ACTIVE', 'hasIncident': false}",
          "{'startDate': {'$lt': '2027-01-15T08:30:00Z'}, 'state': 'ACTIVE'}",
          "{'startDate': {'$gt': '2027-01-15T08:00:00Z'}}",
          "{'correlationKey': {'$like': '*abc*'}}");

  private IndexBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path file = Path.of(arguments[0]);
    measureWrites(
        new SqliteDatabase(file), Integer.parseInt(arguments[1]), Level.valueOf(arguments[2]));
    measureSearches(new SqliteDatabase(file), Level.valueOf(arguments[2]));
    System.out.printf("File: %,d bytes%n", Files.size(file));
  }

  public static void measureWrites(Database database, int population, Level level)
      throws IOException, SQLException {
    ShipmentEvents events = new ShipmentEvents(level);
    AtomicBoolean isCurrent = new AtomicBoolean(true);
    try (IndexSink sink = IndexSink.openSink(database, LIMITS, (_, _) -> isCurrent.get())) {
      measurePopulation(sink, events, population, isCurrent);
      for (int run = 0; run < RUN_COUNT; run++) {
        measureLoad(sink, events);
      }
    }
    try (Session session = new Session(database.openReader(Duration.ofMinutes(1)))) {
      System.out.printf(
          "Estimate: %,d bytes%n",
          session.queryNumber(Sql.createSql("SELECT used_bytes FROM history_status"), 0));
    }
  }

  /** The population reaches a current, empty index as one backlog. */
  private static void measurePopulation(
      IndexSink sink, ShipmentEvents events, int population, AtomicBoolean isCurrent)
      throws IOException {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = readCounter("/proc/self/io", 1, 1);
    long cpuNanos = 0;
    long wallNanos = 0;
    long commitNanos = 0;
    sink.writeResponses(List.of(events.createPopulation(0)));
    isCurrent.set(false);
    for (int count = 0; count < population; count += BACKLOG_COUNT) {
      ReadResponse window = events.createPopulation(BACKLOG_COUNT);
      List<Event> backlog = new ArrayList<>(window.getEventsList());
      backlog.sort(Comparator.comparingInt(event -> Keys.getSlot(event.getInstanceKey())));
      cpuNanos -= threads.getCurrentThreadCpuTime();
      wallNanos -= System.nanoTime();
      for (int start = 0; start < backlog.size(); start += EVENTS_PER_BATCH) {
        List<Event> part =
            backlog.subList(start, Math.min(backlog.size(), start + EVENTS_PER_BATCH));
        List<ReadResponse> batch = List.of(ReadResponse.newBuilder().addAllEvents(part).build());
        Duration interval = Duration.ofSeconds(sink.allowsLongStaging() ? 16 : 4);
        if (wallNanos + System.nanoTime() >= commitNanos + interval.toNanos()) {
          sink.writeResponses(batch);
          commitNanos = wallNanos + System.nanoTime();
        } else {
          sink.stageResponses(batch);
        }
      }
      // Otherwise the time would step by over an hour, which delays the retention.
      sink.stageResponses(
          List.of(ReadResponse.newBuilder().setResolved(window.getResolved()).build()));
      cpuNanos += threads.getCurrentThreadCpuTime();
      wallNanos += System.nanoTime();
      System.out.printf(
          "%,d instances: %.1f s of CPU, %.1f s in all%n",
          count + BACKLOG_COUNT, cpuNanos / 1e9, wallNanos / 1e9);
    }
    isCurrent.set(true);
    cpuNanos -= threads.getCurrentThreadCpuTime();
    wallNanos -= System.nanoTime();
    sink.writeResponses(List.of(events.createPopulation(0)));
    cpuNanos += threads.getCurrentThreadCpuTime();
    wallNanos += System.nanoTime();
    System.out.printf(
        "Per instance of the population: %.1f us of CPU, %.1f us in all, %d bytes written%n",
        cpuNanos / 1e3 / population,
        wallNanos / 1e3 / population,
        (readCounter("/proc/self/io", 1, 1) - startBytes) / population);
  }

  private static void measureLoad(IndexSink sink, ShipmentEvents events) throws IOException {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long allocatedBytes = 0;
    long cpuNanos = 0;
    long wallNanos = 0;
    long maxWallNanos = 0;
    long startBytes = readCounter("/proc/self/io", 1, 1);
    long startStealTicks = readCounter("/proc/stat", 0, 8);
    PendingResponses pending = new PendingResponses();
    // The unit of these times does not matter to it.
    for (long millis = RESPONSE_MILLIS; millis <= RUN_MILLIS; millis += RESPONSE_MILLIS) {
      byte[] response = events.runLoad(RESPONSE_MILLIS).toByteArray();
      long startNanos = System.nanoTime();
      cpuNanos -= threads.getCurrentThreadCpuTime();
      allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
      pending.addResponse(ReadResponse.parseFrom(response), millis);
      if (millis == RUN_MILLIS || millis - pending.getFirstArrivalNanos() >= LINGER_MILLIS) {
        sink.writeResponses(
            pending.takeUntil(millis == RUN_MILLIS ? millis : millis - MIN_AGE_MILLIS));
      }
      allocatedBytes += threads.getCurrentThreadAllocatedBytes();
      cpuNanos += threads.getCurrentThreadCpuTime();
      long batchNanos = System.nanoTime() - startNanos;
      wallNanos += batchNanos;
      maxWallNanos = Math.max(maxWallNanos, batchNanos);
    }
    System.out.printf(
        "Per message: %.1f us of CPU, %.1f us in all, %.0f bytes allocated, %.0f written. Worst batch %d ms. Steal of all cores %d ms%n",
        cpuNanos / 1e3 / MESSAGES_PER_RUN,
        wallNanos / 1e3 / MESSAGES_PER_RUN,
        allocatedBytes / MESSAGES_PER_RUN,
        (readCounter("/proc/self/io", 1, 1) - startBytes) / MESSAGES_PER_RUN,
        maxWallNanos / 1_000_000,
        10 * (readCounter("/proc/stat", 0, 8) - startStealTicks));
  }

  public static void measureSearches(Database database, Level level) {
    Searches searches = new Searches(database, Duration.ofMinutes(1));
    for (String filter : FILTERS) {
      for (String sort : List.of("", BY_START)) {
        byte[] body = ("{'filter': " + filter + sort + "}").replace('\'', '"').getBytes(UTF_8);
        measureSearch(filter + sort, () -> searches.searchItems(Entity.PROCESS_INSTANCE, body));
      }
    }
    long key = ShipmentEvents.getKey(99_999);
    byte[] active = "{\"filter\": {\"state\": \"ACTIVE\"}}".getBytes(UTF_8);
    measureSearch("active incidents", () -> searches.searchItems(Entity.INCIDENT, active));
    measureSearch("counts by element", () -> searches.countDefinitionElements(1, new byte[0]));
    measureSearch("counts by element, active", () -> searches.countDefinitionElements(1, active));
    byte[] failed = "{\"filter\": {\"hasIncident\": true}}".getBytes(UTF_8);
    measureSearch(
        "counts by element, with incidents", () -> searches.countDefinitionElements(1, failed));
    measureSearch("counts of one instance", () -> searches.countInstanceElements(key));
    if (level != Level.INSTANCES) {
      byte[] path =
          ("{'filter': {'processInstanceKey': " + key + "}" + BY_START + "}")
              .replace('\'', '"')
              .getBytes(UTF_8);
      measureSearch(
          "path of one instance", () -> searches.searchItems(Entity.ELEMENT_INSTANCE, path));
    }
    measureSearch("one instance", () -> searches.getItem(Entity.PROCESS_INSTANCE, key));
  }

  private static void measureSearch(String name, Supplier<JsonNode> search) {
    JsonNode answer = null;
    for (int run = 0; run < 3; run++) {
      long startNanos = System.nanoTime();
      answer = search.get();
      System.out.printf("%6d", (System.nanoTime() - startNanos) / 1_000_000);
    }
    System.out.printf(" ms, total %7s: %s%n", answer.at("/page/totalItems"), name);
  }

  private static long readCounter(String file, int lineIndex, int wordIndex) throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of(file)).get(lineIndex).split(" +")[wordIndex]);
  }
}
