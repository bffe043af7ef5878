package io.tierflow.history.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A search that succeeds must have all the history that is within the retention. */
class IncompleteIndexTest {
  private static final RetentionLimits LIMITS =
      new RetentionLimits(Duration.ofDays(7), Long.MAX_VALUE);

  private final FakeCluster cluster = new FakeCluster(1, Level.ELEMENTS);

  @TempDir Path directory;

  @Test
  void clockErrorOfOverADayDeletesNoInstance() throws Exception {
    cluster.runCheckpoints(8);
    Database database = copyEvents("index");
    int instanceCount = countInstances(database);

    for (int offsetDays : List.of(8, 10, 0)) {
      ReadResponse.Builder response = ReadResponse.newBuilder();
      response
          .getResolvedBuilder()
          .setCursor(cluster.getLastCursor())
          .setTimeMillis(cluster.getTimeMillis() + Duration.ofDays(offsetDays).toMillis());
      try (IndexSink sink = IndexSink.openSink(database, LIMITS)) {
        sink.writeResponses(List.of(response.build()));
      }
    }

    assertThat(countInstances(database))
        .as("instances after the clock error")
        .isEqualTo(instanceCount);
  }

  @Test
  void countsOfAVersionAreMarkedAfterAnInstanceWithoutElementsHasMigrated() throws Exception {
    checkMarksAfterAMigration("migrating");
  }

  @Test
  @ExpectedFailure(message = "marks of the former version and of another")
  void countsOfAVersionAreMarkedAfterAMigrationToAnotherProcess() throws Exception {
    checkMarksAfterAMigration("other");
  }

  private void checkMarksAfterAMigration(String targetProcessId) throws Exception {
    ReadResponse.Builder response = ReadResponse.newBuilder();
    cluster.runCheckpoints(1);
    Database database = copyEvents("index");
    long checkpoint = cluster.getLastCursor().getCheckpoint() + 1;
    for (long definitionKey : List.of(101L, 102L)) {
      response
          .addEventsBuilder()
          .setId("z" + definitionKey)
          .setCheckpoint(checkpoint)
          .setInstanceKey(Long.MAX_VALUE)
          .setRootInstanceKey(Long.MAX_VALUE)
          .setDefinitionKey(definitionKey)
          .setProcessId(definitionKey == 101 ? "migrating" : targetProcessId)
          .getInstanceBuilder()
          .setAction(definitionKey == 101 ? Instance.Action.STARTED : Instance.Action.MIGRATED)
          .setLevel(Level.INSTANCES);
    }
    try (IndexSink sink = IndexSink.openSink(database, LIMITS)) {
      sink.writeResponses(List.of(response.build()));
    }

    Searches searches = new Searches(database, Duration.ofMinutes(1));
    assertThat(
            searches
                .getItem(Entity.PROCESS_INSTANCE, Long.MAX_VALUE)
                .get("processDefinitionKey")
                .asText())
        .isEqualTo("102");
    assertThat(List.of(101L, 1L))
        .map(key ->
            searches
                .countDefinitionElements(key, new byte[0])
                .at("/page/hasMoreTotalItems")
                .asBoolean())
        .as("marks of the former version and of another")
        .containsExactly(true, false);
  }

  /** A stock client cannot tell the count of the second index from a complete one. */
  @Test
  @ExpectedFailure(message = "instances in the replacing index")
  void indexThatReplacesALostOneCountsTheEndedInstances() throws Exception {
    Database lost = runClusterAcrossGap();

    assertThat(countInstances(copyEvents("replacement")))
        .as("instances in the replacing index")
        .isEqualTo(countInstances(lost));
  }

  @Test
  @ExpectedFailure(message = "elements of the replacing index")
  void elementFromASnapshotHasItsStartDate() throws Exception {
    Database lost = runClusterAcrossGap();

    assertThat(searchActiveElements(copyEvents("replacement")).findValuesAsText("startDate"))
        .as("elements of the replacing index")
        .containsExactlyInAnyOrderElementsOf(
            searchActiveElements(lost).findValuesAsText("startDate"));
  }

  /** Returns an index with all events. Any new one gets a gap, and then the snapshots. */
  private Database runClusterAcrossGap() throws IOException {
    cluster.runCheckpoints(8);
    copyEvents("complete");
    cluster.expireEvents();
    cluster.takeSnapshots();
    cluster.runCheckpoints(2);
    return copyEvents("complete");
  }

  private Database copyEvents(String fileName) throws IOException {
    Database database = new SqliteDatabase(directory.resolve(fileName));
    try (IndexSink sink = IndexSink.openSink(database, LIMITS)) {
      var stream = cluster.openStream(ReadRequest.newBuilder().setAfter(sink.getCursor()).build());
      while (!sink.getCursor().equals(cluster.getLastCursor())) {
        sink.writeResponses(List.of(stream.createResponse()));
      }
    }
    return database;
  }

  private static int countInstances(Database database) {
    return runSearch(database, Entity.PROCESS_INSTANCE, "{}").at("/page/totalItems").asInt();
  }

  private static JsonNode searchActiveElements(Database database) {
    return runSearch(
        database, Entity.ELEMENT_INSTANCE, "{'filter':{'state':'ACTIVE'},'page':{'limit':1000}}");
  }

  private static JsonNode runSearch(Database database, Entity entity, String body) {
    return new Searches(database, Duration.ofMinutes(1))
        .searchItems(entity, body.replace('\'', '"').getBytes(UTF_8));
  }
}
