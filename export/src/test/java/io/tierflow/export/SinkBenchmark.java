package io.tierflow.export;

import io.tierflow.history.store.Database;
import io.tierflow.history.store.PostgresDatabase;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.testing.IndexBenchmark;
import io.tierflow.history.testing.ShipmentEvents;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadResponse;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Measures the sinks. Arguments: an empty directory, and json, kafka or postgresql. */
final class SinkBenchmark {
  private SinkBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    switch (arguments[1]) {
      case "json" -> measureSink(() -> new JsonLinesSink(OutputStream.nullOutputStream()));
      case "kafka" -> {
        KafkaServer server = new KafkaServer(directory);
        try {
          measureSink(
              KafkaSink.createFactory("events", Map.of("bootstrap.servers", server.getAddress())));
        } finally {
          server.killServer();
        }
      }
      default -> {
        PostgresServer server = new PostgresServer(directory);
        try {
          Database database = new PostgresDatabase(server.createDatabase(""));
          IndexBenchmark.measureWrites(database, 1_000_000, Level.INSTANCES);
          // Autovacuum does this within minutes.
          try (Session session = new Session(database.openWriter())) {
            session.executeUpdate(Sql.createSql("ANALYZE"));
            session.commitTransaction();
          }
          IndexBenchmark.measureSearches(database, Level.INSTANCES);
        } finally {
          server.killServer();
        }
      }
    }
  }

  private static void measureSink(EventSink.Factory sinks) throws Exception {
    ShipmentEvents events = new ShipmentEvents(Level.ELEMENTS);
    events.createPopulation(10_000);
    try (EventSink sink = sinks.openSink()) {
      for (int run = 0; run < 5; run++) {
        long eventCount = 0;
        long nanos = 0;
        for (int index = 0; index < 20; index++) {
          ReadResponse response = events.runLoad(100);
          eventCount += response.getEventsCount();
          nanos -= System.nanoTime();
          sink.writeResponses(List.of(response));
          nanos += System.nanoTime();
        }
        System.out.printf("%,.0f events/s%n", eventCount * 1e9 / nanos);
      }
    }
  }
}
