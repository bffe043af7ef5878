package io.tierflow.history.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.history.index.IndexMerge;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.store.Column;
import io.tierflow.history.store.Database;
import io.tierflow.history.store.Index;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.history.store.Table;
import io.tierflow.history.testing.FakeCluster;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.event.Level;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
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
