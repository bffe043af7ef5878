package io.tierflow.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.history.index.IndexSink;
import io.tierflow.history.search.IndexRecoveryContract;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.PostgresDatabase;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.history.testing.RunningConsumer;
import io.tierflow.protocol.event.Level;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class PostgresIndexTest extends IndexRecoveryContract {
  private static PostgresServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new PostgresServer(directory);
  }

  @AfterAll
  static void stopServer() throws Exception {
    if (server != null) {
      server.killServer();
    }
  }

  @Override
  protected Database createDatabase() throws Exception {
    return new PostgresDatabase(server.createDatabase(""));
  }

  /** The server's process is idle, as is that of a writer whose statement never arrived. */
  @Test
  @Timeout(60)
  void abortsAWriterWithoutCommitsUnlessTheServerWorksForIt() throws Exception {
    Database watched = new PostgresDatabase(server.createDatabase(""), Duration.ofMillis(500));
    try (Connection connection = watched.openWriter()) {
      Session session = new Session(connection);
      assertThat(session.queryNumber(Sql.createSql("SELECT 1 FROM pg_sleep(1.5)"), 0)).isOne();
      session.commitTransaction();

      while (!connection.isClosed()) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void appliesEachEventOnceAcrossCrashesOfTheServer() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.setBreakPercent(1);
    AtomicInteger attemptCount = new AtomicInteger();
    EventSink.Factory sinks =
        () -> {
          attemptCount.incrementAndGet();
          return IndexSink.openSink(database, NO_LIMITS);
        };
    try (RunningConsumer consumer = new RunningConsumer(cluster, sinks)) {
      for (int round = 0; round < 3; round++) {
        cluster.runCheckpoints(2);
        consumer.waitUntilAcknowledged(cluster);
        cluster.runCheckpoints(10);
        server.killServer();
        cluster.runCheckpoints(2);
        int expectedCount = attemptCount.get() + 3;
        consumer.waitUntil(() -> attemptCount.get() >= expectedCount);
        assertThat(cluster.getAcknowledgedCursor(RunningConsumer.NAME))
            .isNotEqualTo(cluster.getLastCursor());
        server.startServer();
      }
      consumer.waitUntilAcknowledged(cluster);
    }
    assertHasAllEvents(cluster);
  }

  @Test
  void refusesADatabaseThatCannotHoldAllText() throws Exception {
    Database latin =
        new PostgresDatabase(server.createDatabase("ENCODING 'LATIN1' TEMPLATE template0"));
    assertThatThrownBy(() -> IndexSink.openSink(latin, NO_LIMITS))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("LATIN1");
  }

  @Test
  void keepsThePasswordOfAMalformedUrlOutOfTheMessage() {
    assertThatThrownBy(() -> new PostgresDatabase("postgres://user:secret@host/name"))
        .hasMessageContaining("postgresql://HOST:PORT")
        .hasMessageNotContaining("secret");
  }
}
