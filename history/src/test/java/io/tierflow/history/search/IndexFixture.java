package io.tierflow.history.search;

import io.tierflow.history.index.IndexSink;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.history.testing.RunningConsumer;
import io.tierflow.protocol.event.Level;
import java.nio.file.Path;
import java.time.Duration;

/** An embedded index that has all events of a random run, and their model. */
record IndexFixture(Searches searches, HistoryModel model, long timeMillis) {
  static IndexFixture createIndex(Path file, Level... levels) throws InterruptedException {
    Database database = new SqliteDatabase(file);
    FakeCluster cluster = new FakeCluster(1, levels);
    cluster.runCheckpoints(16);
    try (var consumer =
        new RunningConsumer(cluster, () -> IndexSink.openSink(database, IndexContract.NO_LIMITS))) {
      consumer.waitUntilAcknowledged(cluster);
    }
    return new IndexFixture(
        new Searches(database, Duration.ofMinutes(1)),
        new HistoryModel(cluster.getEvents()),
        cluster.getTimeMillis());
  }
}
