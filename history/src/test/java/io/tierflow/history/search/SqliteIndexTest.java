package io.tierflow.history.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.history.index.FullIndexSink;
import io.tierflow.history.index.IndexFullException;
import io.tierflow.history.index.IndexHost;
import io.tierflow.history.index.IndexMerge;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Index;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.history.store.Table;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.history.testing.ShipmentEvents;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqliteIndexTest extends IndexRecoveryContract {
  @TempDir Path directory;

  @Override
  protected Database createDatabase() {
    // These characters have a meaning in a JDBC URL.
    return new SqliteDatabase(directory.resolve("an index?a=b#%20.db"));
  }

  @Test
  void createsItsSearchIndexesAfterLoadingTheRunningInstances() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.INSTANCES);
    cluster.runCheckpoints(3);
    cluster.expireEvents();
    cluster.runCheckpoints(1);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    assertThat(countInstanceIndexes()).isOne();

    cluster.takeSnapshots();
    cluster.runCheckpoints(2);
    copyEvents(cluster, NO_LIMITS, new Random(1));

    assertThat(countInstanceIndexes()).isEqualTo(Index.getIndexes(Table.INSTANCE).size());
  }

  /** Each sink ends at a random point, also with a drop in its open transaction. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void catchesUpWithoutItsSearchIndexes(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.VARIABLES);
    Random random = new Random(seed);
    cluster.runCheckpoints(3);
    copyEvents(cluster, NO_LIMITS, random);
    cluster.runCheckpoints(20);

    host = (_, _) -> false;
    copyEvents(cluster, NO_LIMITS, random);
    assertThat(countInstanceIndexes()).isOne();
    assertHasAllEvents(cluster);

    host = (_, _) -> true;
    cluster.runCheckpoints(2);
    copyEvents(cluster, NO_LIMITS, random);
    assertThat(countInstanceIndexes()).isEqualTo(Index.getIndexes(Table.INSTANCE).size());
    assertHasAllEvents(cluster);
  }

  @ParameterizedTest
  @CsvSource({
    // The instances of the backlog, whether it refuses searches, free space, and the result.
    "500, true, true, true",
    "10, true, true, false",
    "500, false, true, false",
    "500, true, false, false"
  })
  void dropsItsSearchIndexesOnlyInALongBacklog(
      int backlogCount, boolean isBehind, boolean hasSpace, boolean isDropExpected)
      throws Exception {
    ShipmentEvents events = new ShipmentEvents(Level.INSTANCES);
    TestHost testHost = new TestHost();
    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS, testHost)) {
      sink.writeResponses(List.of(events.createPopulation(2000)));
      testHost.isBehind = isBehind;
      testHost.hasSpace = hasSpace;
      sink.stageResponses(List.of(events.createPopulation(backlogCount)));
      assertThat(sink.allowsLongStaging()).isEqualTo(isDropExpected);
      sink.writeResponses(List.of());
    }

    assertThat(countInstanceIndexes() == 1).isEqualTo(isDropExpected);
  }

  /** The writer applies nothing during the creation, so a drop for that backlog would repeat. */
  @Test
  void keepsItsSearchIndexesDuringTheBacklogOfTheirCreation() throws Exception {
    ShipmentEvents events = new ShipmentEvents(Level.INSTANCES);
    TestHost testHost = new TestHost();
    testHost.isCreationSlow = true;
    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS, testHost)) {
      sink.writeResponses(List.of(events.createPopulation(2000)));
      testHost.isCreationSlow = false;
      sink.stageResponses(List.of(events.createPopulation(1000)));
      sink.writeResponses(List.of());
      assertThat(countInstanceIndexes()).isEqualTo(Index.getIndexes(Table.INSTANCE).size());

      testHost.isBehind = false;
      sink.writeResponses(List.of(events.createPopulation(1)));
      testHost.isBehind = true;
      sink.stageResponses(List.of(events.createPopulation(1000)));
      sink.writeResponses(List.of());
      assertThat(countInstanceIndexes()).as("after a later surge").isOne();
    }
  }

  @Test
  void createsItsSearchIndexesOnceTheDiskHasSpace() throws Exception {
    TestHost testHost = new TestHost();
    testHost.hasSpace = false;
    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS, testHost)) {
      sink.writeResponses(List.of(createResponse(Instance.Action.STARTED, 1)));
      assertThat(countInstanceIndexes()).isOne();

      testHost.hasSpace = true;
      sink.writeResponses(List.of());
      assertThat(countInstanceIndexes()).isEqualTo(Index.getIndexes(Table.INSTANCE).size());
    }
  }

  private static final class TestHost implements IndexHost {
    boolean isBehind;
    boolean hasSpace = true;
    boolean isCreationSlow;

    @Override
    public boolean isCurrent(Cursor cursor, long completeMillis) {
      return !isBehind;
    }

    @Override
    public boolean hasFreeSpace(long sizeBytes) {
      // This check directly precedes a creation.
      isBehind |= isCreationSlow;
      return hasSpace;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeFillsAGapThatTheSourceHasRead(boolean isSourceTruncated) throws Exception {
    Database target = database;
    Database source = new SqliteDatabase(directory.resolve("source.db"));
    FakeCluster cluster = new FakeCluster(1, Level.INSTANCES);
    cluster.runCheckpoints(8);
    database = source;
    copyEvents(cluster, NO_LIMITS, new Random(1));
    if (isSourceTruncated) {
      RetentionLimits limits = new RetentionLimits(NO_LIMITS.duration(), measureBytes());
      cluster.runCheckpoints(4);
      copyEvents(cluster, limits, new Random(1));
    }
    cluster.expireEvents();
    cluster.takeSnapshots();
    cluster.runCheckpoints(2);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    JsonNode expected = searchInstances("'state':'COMPLETED'", false);
    assertThat(expected.at("/index/truncatedUntil").isTextual()).isEqualTo(isSourceTruncated);
    database = target;
    copyEvents(cluster, NO_LIMITS, new Random(1));
    assertThatThrownBy(() -> searchInstances("'state':'COMPLETED'", false))
        .hasMessageContaining("missed events");

    IndexMerge.mergeHistory(source, target, Long.MAX_VALUE);

    JsonNode merged = searchInstances("'state':'COMPLETED'", false);
    assertThat(merged.get("page")).isEqualTo(expected.get("page"));
    assertThat(merged.at("/index/truncatedUntil")).isEqualTo(expected.at("/index/truncatedUntil"));
  }

  /** The second index began after the first had stopped, and either can be the one that goes on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeKeepsTheHistoryOfTwoIndexes(boolean continuesOlder) throws Exception {
    Database target = database;
    Database source = new SqliteDatabase(directory.resolve("source.db"));
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(8);
    database = continuesOlder ? target : source;
    copyEvents(cluster, NO_LIMITS, new Random(1));
    Set<List<Object>> expectedRows = listEndedRows();
    cluster.expireEvents();
    cluster.takeSnapshots();
    cluster.runCheckpoints(8);
    database = continuesOlder ? source : target;
    copyEvents(cluster, NO_LIMITS, new Random(1));
    assertThat(expectedRows.addAll(listEndedRows())).isTrue();
    cluster.expireEvents();
    cluster.takeSnapshots();
    database = target;

    IndexMerge.mergeHistory(source, target, Long.MAX_VALUE);
    IndexMerge.mergeHistory(source, target, Long.MAX_VALUE);
    cluster.runCheckpoints(2);
    copyEvents(cluster, NO_LIMITS, new Random(1));

    assertHasAllOpenItems(cluster);
    assertThat(listEndedRows()).containsAll(expectedRows);
  }

  /** The limit is exceeded by the peak of the running instances, and not at the end. */
  @Test
  void fullIndexResumesOnceInstancesHaveEnded() throws Exception {
    List<ReadResponse> starts = List.of(createResponse(Instance.Action.STARTED, 1));
    List<ReadResponse> ends = List.of(createResponse(Instance.Action.TERMINATED, 2));
    RetentionLimits limits = new RetentionLimits(NO_LIMITS.duration(), 5000);
    try (IndexSink sink = IndexSink.openSink(database, limits)) {
      assertThatThrownBy(() -> sink.writeResponses(starts)).isInstanceOf(IndexFullException.class);
    }

    try (FullIndexSink sink = FullIndexSink.openSink(database, limits.maxBytes())) {
      sink.writeResponses(starts);
      assertThatThrownBy(() -> sink.writeResponses(ends))
          .isInstanceOf(FullIndexSink.ResumableException.class);
    }

    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      assertThat(sink.getCursor().getCheckpoint()).isOne();
      assertThat(queryNumber("SELECT used_bytes FROM history_status")).isZero();
      sink.writeResponses(ends);
    }
    assertThat(queryNumber("SELECT count(end_time) FROM history_instance")).isEqualTo(100);
  }

  /** What a full index deletes ahead of its cursor does not disturb the events that it repeats. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void fullIndexKeepsEveryOpenItem(long seed) throws Exception {
    FakeCluster cluster = new FakeCluster(seed, Level.VARIABLES);
    cluster.runCheckpoints(6);
    copyEvents(cluster, NO_LIMITS, new Random(seed));
    cluster.runCheckpoints(6);
    try (FullIndexSink sink = FullIndexSink.openSink(database, -1)) {
      var stream = cluster.openStream(ReadRequest.newBuilder().setAfter(sink.getCursor()).build());
      ReadResponse response;
      do {
        response = stream.createResponse();
        sink.writeResponses(List.of(response));
      } while (!response.getResolved().getCursor().equals(cluster.getLastCursor()));
    }

    copyEvents(cluster, NO_LIMITS, new Random(seed));

    assertHasAllOpenItems(cluster);
  }

  /** Without the interrupt, its 300 rows have too few instructions for a check of the timeout. */
  @Test
  void costlyPatternEndsAtTheTimeout() throws Exception {
    IndexSink.openSink(database, NO_LIMITS).close();
    Sql query =
        Sql.createSql(
            "WITH RECURSIVE item(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM item WHERE n < 300) SELECT count(*) FROM item WHERE ? || n LIKE ?",
            "0".repeat(8000),
            "%" + "0".repeat(4000) + "x%");
    try (Session session = new Session(database.openReader(Duration.ofMillis(1)))) {
      assertThatThrownBy(() -> session.queryValues(query))
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(database.isTimeout(failure)).isTrue());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"business_id = 'altered'", "start_time = start_time + 1", "tags = x'00'"})
  void alteredValueIsReportedAsDamage(String change) throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.INSTANCES);
    cluster.runCheckpoints(2);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    executeUpdates("UPDATE history_instance SET " + change);

    Searches searches = new Searches(database, Duration.ofMinutes(1));
    assertThatThrownBy(() -> searches.searchItems(Entity.PROCESS_INSTANCE, new byte[0]))
        .isInstanceOfSatisfying(
            SearchException.class, e -> assertThat(SqliteDatabase.isDamage(e)).isTrue());
    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      assertThatThrownBy(() -> sink.writeResponses(List.of()))
          .isInstanceOfSatisfying(
              IOException.class, e -> assertThat(SqliteDatabase.isDamage(e)).isTrue());
    }
  }

  /** The index is built from other values, and then gets its definition back. */
  @Test
  void alteredEntryOfASecondaryIndexIsRepairedWithoutALossOfRows() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    cluster.runCheckpoints(2);
    copyEvents(cluster, NO_LIMITS, new Random(1));
    String name = "history_instance_by_start_time";
    String definition = "CREATE INDEX " + name + " ON history_instance (%s, instance_key)";
    executeUpdates(
        "DROP INDEX " + name,
        definition.formatted("checkpoint"),
        "PRAGMA writable_schema = ON",
        "UPDATE sqlite_schema SET sql = '%s' WHERE name = '%s'"
            .formatted(definition.formatted("start_time"), name));
    assertThat(checkIntegrity()).contains(name);

    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      sink.writeResponses(List.of());
    }

    assertThat(checkIntegrity()).isEqualTo("[[ok]]");
    assertHasAllEvents(cluster);
  }

  private String checkIntegrity() throws SQLException {
    try (Session session = new Session(database.openWriter())) {
      return session.queryValues(Sql.createSql("PRAGMA integrity_check")).toString();
    }
  }

  /** Like 0.4.0 after each rollback, it raises the epoch and ignores the checksums. */
  @Test
  void changesOfAnOlderWriterAreNoDamage() throws Exception {
    FakeCluster cluster = new FakeCluster(1, Level.VARIABLES);
    for (int round = 0; round < 3; round++) {
      cluster.runCheckpoints(4);
      copyEvents(cluster, NO_LIMITS, new Random(1));
      executeUpdates(
          "UPDATE history_status SET writer_epoch = writer_epoch + 1, used_bytes = used_bytes + 1",
          "UPDATE history_instance SET checkpoint = checkpoint + 1");
    }

    copyEvents(cluster, NO_LIMITS, new Random(1));

    assertHasAllEvents(cluster);
  }

  private void executeUpdates(String... updates) throws SQLException {
    try (Session session = new Session(database.openWriter())) {
      for (String update : updates) {
        session.executeUpdate(Sql.createSql(update));
      }
      session.commitTransaction();
    }
  }

  private Set<List<Object>> listEndedRows() throws SQLException {
    Set<List<Object>> rows = new HashSet<>();
    try (Session session = new Session(database.openReader(Duration.ofMinutes(1)))) {
      for (Table table : Table.findTablesWith(Column.END_TIME)) {
        for (Row row : session.queryRows(table, Sql.createSql("WHERE end_time IS NOT NULL"))) {
          rows.add(List.of(table, row.getKey(), row.getNumber(Column.END_TIME)));
        }
      }
    }
    return rows;
  }

  /** The log of the positions is replaced by a copy several times. */
  @Test
  void reportsTheLastEventOfEachSlotAfterARestart() throws Exception {
    List<String> expectedIds = new ArrayList<>();
    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      for (int round = 10; round < 30; round++) {
        ReadResponse.Builder response = ReadResponse.newBuilder();
        for (int slot = round - 10; slot < Slots.COUNT; slot++) {
          response
              .addEventsBuilder()
              .setInstanceKey(Keys.createKey(slot, 1))
              .setId(round + "-" + slot);
        }
        sink.writeResponses(List.of(response.build()));
      }
    }
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      expectedIds.add(Math.min(29, slot + 10) + "-" + slot);
    }

    ReadRequest.Builder request = ReadRequest.newBuilder();
    try (IndexSink sink = IndexSink.openSink(database, NO_LIMITS)) {
      sink.describeContent(request);
    }

    assertThat(request.getLastEventIdsList()).isEqualTo(expectedIds);
    assertThat(queryNumber("SELECT count(*) FROM " + Table.POSITION)).isLessThan(10);
  }

  private long countInstanceIndexes() throws SQLException {
    return queryNumber(
        "SELECT count(*) FROM sqlite_schema WHERE type = 'index' AND tbl_name = 'history_instance'");
  }

  private long queryNumber(String query) throws SQLException {
    try (Session session = new Session(database.openReader(Duration.ofMinutes(1)))) {
      return session.queryNumber(Sql.createSql(query), 0);
    }
  }
}
