package io.tierflow.history.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteFileSizeTest {
  private static final int MAX_BYTES = 4 << 20;
  private static final RetentionLimits LIMITS = new RetentionLimits(Duration.ofDays(7), MAX_BYTES);

  private final FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
  private final FakeCluster.FakeStream stream =
      cluster.openStream(ReadRequest.getDefaultInstance());

  @TempDir Path directory;

  /** Records of just over 1,000 bytes waste the most. */
  @ParameterizedTest
  @ValueSource(ints = {10, 700, 1000, 4200})
  void keepsTheFileWithinTheLimit(int valueBytes) throws Exception {
    Path file = directory.resolve("index");
    try (IndexSink sink = IndexSink.openSink(new SqliteDatabase(file), LIMITS)) {
      for (int round = 0; round < 50; round++) {
        writeCheckpoints(sink, 8, valueBytes);
      }
    }
    assertThat(Files.size(file)).isBetween(MAX_BYTES / 3L, MAX_BYTES * 11L / 10);
  }

  @Test
  void boundsTheLogWhileSearchesOverlap() throws Exception {
    int checkpointBytes = 256 << 10;
    Database database = new SqliteDatabase(directory.resolve("index"), checkpointBytes);
    AtomicBoolean isDone = new AtomicBoolean();
    try (IndexSink sink = IndexSink.openSink(database, LIMITS);
        var executor = Executors.newSingleThreadExecutor()) {
      Session firstReader = openSnapshot(database);
      Future<?> readers =
          executor.submit(() -> {
            Session reader = firstReader;
            while (!isDone.get()) {
              Thread.sleep(20);
              Session nextReader = openSnapshot(database);
              reader.close();
              reader = nextReader;
            }
            reader.close();
            return null;
          });
      try {
        for (int round = 0; round < 30; round++) {
          writeCheckpoints(sink, 1, 10);
          assertThat(Files.size(directory.resolve("index-wal")))
              .isLessThanOrEqualTo(2L * checkpointBytes);
        }
      } finally {
        isDone.set(true);
      }
      readers.get();
    }
  }

  private static Session openSnapshot(Database database) throws Exception {
    Session session = new Session(database.openReader(Duration.ofMinutes(1)));
    session.queryRows(Table.STATUS, Sql.createSql(""));
    return session;
  }

  private void writeCheckpoints(IndexSink sink, int count, int valueBytes) throws Exception {
    cluster.runCheckpoints(count);
    ReadResponse.Builder batch = ReadResponse.newBuilder();
    while (!batch.getResolved().getCursor().equals(cluster.getLastCursor())) {
      batch.mergeFrom(stream.createResponse());
    }
    for (Event.Builder event : batch.getEventsBuilderList()) {
      if (event.hasVariable()) {
        event.getVariableBuilder().setValue("x".repeat(valueBytes));
      }
    }
    sink.writeResponses(List.of(batch.build()));
  }
}
