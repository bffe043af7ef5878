package io.tierflow.history.index;

import static io.tierflow.history.store.Column.ACTIVE_COUNT;
import static io.tierflow.history.store.Column.COMPLETED_COUNT;
import static io.tierflow.history.store.Column.DEFINITION_KEY;
import static io.tierflow.history.store.Column.ELEMENT_ID;
import static io.tierflow.history.store.Column.INCIDENT_COUNT;
import static io.tierflow.history.store.Column.INSTANCE_COUNT;
import static io.tierflow.history.store.Column.INSTANCE_KEY;
import static io.tierflow.history.store.Column.IS_HISTORY_CUT;
import static io.tierflow.history.store.Column.LEVEL;
import static io.tierflow.history.store.Column.SCOPE_KEY;
import static io.tierflow.history.store.Column.STATE;
import static io.tierflow.history.store.Column.TERMINATED_COUNT;
import static io.tierflow.history.store.Column.USED_BYTES;
import static java.util.Objects.requireNonNull;

import io.tierflow.history.store.Column;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.RowCache.RowId;
import io.tierflow.history.store.Schema;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.StoredText;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Level;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tables consistent with each other. Every count is the sum of what the current rows
 * contribute, so events, retention and restores need no rule of their own for it.
 */
final class Tables {
  static final String ACTIVE = "ACTIVE";

  private static final int ROWS_PER_DELETION = 1024;

  @FunctionalInterface
  interface ChunkChange {
    void changeChunk(List<Row> chunk) throws SQLException;
  }

  private record InstanceGroup(long definitionKey, String state, long level, long incidentCount) {}

  private final Session session;
  private final RowCache rows;
  private final TokenSets tokenSets;

  private final Map<InstanceGroup, Long> instanceDeltaByGroup = new HashMap<>();
  private long unflushedBytes;

  Tables(Session session) {
    this.session = session;
    this.rows = new RowCache(session);
    this.tokenSets = new TokenSets(rows);
  }

  TokenSets getTokenSets() {
    return tokenSets;
  }

  RowCache getRows() {
    return rows;
  }

  Row getStatus() throws SQLException {
    return rows.getOrCreateRow(Table.STATUS, createId(Schema.VERSION));
  }

  /** Notes that the index can lack what has ended until {@code timeMillis}. */
  void raiseTruncationTime(long timeMillis) throws SQLException {
    Row status = getStatus();
    if (!(status.getValue(Column.TRUNCATION_TIME) instanceof Long time) || time < timeMillis) {
      status.setNumber(Column.TRUNCATION_TIME, timeMillis);
    }
  }

  @Nullable Row findInstance(long instanceKey) throws SQLException {
    return rows.findRow(Table.INSTANCE, createId(instanceKey));
  }

  static RowId createId(long key) {
    return new RowId(key, key);
  }

  void flushChanges() throws SQLException {
    for (RowCache.Update instance : rows.findUpdates(Table.INSTANCE, STATE)) {
      regroupElements(instance.stored(), instance.current());
    }
    for (Table table : Table.values()) {
      if (table == Table.TOKEN_SET) {
        tokenSets.applyCounts();
      } else if (table == Table.INSTANCE_TOTAL) {
        applyInstanceCounts();
      } else if (table == Table.STATUS) {
        getStatus().addNumber(USED_BYTES, unflushedBytes);
        unflushedBytes = 0;
      }
      rows.flushTable(table, this::countRow);
    }
  }

  /**
   * Deletes the rows that match {@code condition}, with their dependents, in bounded memory.
   *
   * @param order an indexed number column that is not null in any matching row
   */
  void deleteRows(Table table, Sql condition, Column order) throws SQLException {
    changeRows(
        table,
        condition,
        order,
        chunk -> {
          for (Row row : chunk) {
            rows.deleteRow(row);
          }
          flushChanges();
          deleteDependents(table, chunk.stream().map(Row::getKey).toList());
        });
  }

  /**
   * Passes the rows that match {@code condition} to {@code change} in chunks, and marks the history
   * of their instances as cut. A changed row must no longer match.
   */
  void changeRows(Table table, Sql condition, Column order, ChunkChange change)
      throws SQLException {
    flushChanges();
    long start = Long.MIN_VALUE;
    List<Row> chunk;
    do {
      chunk =
          rows.selectRows(
              table,
              Sql.formatSql(
                  "WHERE %s AND %s >= %s ORDER BY %s LIMIT %s",
                  condition, order, Sql.createSql("?", start), order, ROWS_PER_DELETION));
      rows.loadOwners(Table.INSTANCE, chunk.stream().map(Row::getOwnerKey).distinct().toList());
      for (Row row : chunk) {
        start = row.getNumber(order);
        Row instance = findInstance(row.getOwnerKey());
        if (instance != null) {
          instance.setNumber(IS_HISTORY_CUT, 1);
        }
      }
      change.changeChunk(chunk);
      flushChanges();
    } while (chunk.size() == ROWS_PER_DELETION);
  }

  private void deleteDependents(Table table, List<Long> keys) throws SQLException {
    for (List<Long> chunk : RowCache.splitKeys(keys)) {
      if (table == Table.ELEMENT) {
        deleteRowsOf(Table.VARIABLE, SCOPE_KEY, chunk);
      } else if (table == Table.INSTANCE) {
        for (Table dependent : Table.findTablesWith(INSTANCE_KEY)) {
          if (dependent != Table.INSTANCE) {
            deleteRowsOf(dependent, INSTANCE_KEY, chunk);
          }
        }
      }
    }
  }

  private void deleteRowsOf(Table table, Column column, List<Long> keys) throws SQLException {
    deleteRows(table, Sql.formatSql("%s IN %s", column, Sql.createList(keys)), column);
  }

  private void countRow(Row row, int sign) throws SQLException {
    if (!row.getTable().countsBytes()) {
      return;
    }
    unflushedBytes += sign * row.estimateBytes();
    switch (row.getTable()) {
      case TOKEN_SET ->
          rows.getOrCreateRow(
                  Table.ELEMENT_TOTAL, new RowId(row.getNumber(DEFINITION_KEY), row.getKey()))
              .setText(ELEMENT_ID, row.getText(ELEMENT_ID))
              .addNumber(INSTANCE_COUNT, sign * row.getNumber(INSTANCE_COUNT))
              .addNumber(
                  ACTIVE_COUNT, sign * row.getNumber(INSTANCE_COUNT) * row.getNumber(ACTIVE_COUNT));
      case ELEMENT -> countElement(row, sign);
      case INCIDENT -> countIncident(row, sign);
      case INSTANCE -> countInstance(row, sign);
      default -> {}
    }
  }

  private void countElement(Row element, int sign) throws SQLException {
    if (!element.getText(STATE).equals(ACTIVE)) {
      new EndedGroup(
              element.getNumber(DEFINITION_KEY),
              element.getText(ELEMENT_ID),
              element.getText(STATE),
              element.getText(Column.TYPE))
          .addCount(rows, getState(findInstance(element.getOwnerKey())), sign);
    }
  }

  /**
   * Version 0.4.0 does not correct the totals for loops, and can write again after a rollback. So
   * each later writer leaves its epoch in an empty total of the definition 0, and counts the ended
   * elements again unless the previous writer has left one.
   */
  void recountAfterOlderWriter(long writerEpoch) throws SQLException {
    Sql deletion = Sql.formatSql("DELETE FROM %s", Table.ENDED_ELEMENT_TOTAL);
    Sql lastEpoch =
        Sql.formatSql(
            "SELECT max(group_hash) FROM %s WHERE definition_key = 0", Table.ENDED_ELEMENT_TOTAL);
    if (session.queryNumber(lastEpoch, Long.MIN_VALUE) == writerEpoch - 1) {
      session.executeUpdate(Sql.formatSql("%s WHERE definition_key = 0", deletion));
    } else {
      session.executeUpdate(deletion);
      countEndedElements();
    }
    rows.getOrCreateRow(Table.ENDED_ELEMENT_TOTAL, new RowId(0, writerEpoch));
  }

  private void countEndedElements() throws SQLException {
    Sql query =
        Sql.formatSql(
            "SELECT ended.definition_key, element_id, ended.state, type, count(*), coalesce(owner.state, '') FROM %s AS ended LEFT JOIN %s AS owner USING (instance_key) WHERE ended.state <> 'ACTIVE' GROUP BY 1, 2, 3, 4, 6",
            Table.ELEMENT, Table.INSTANCE);
    for (List<@Nullable Object> group : session.queryValues(query)) {
      EndedGroup.parseGroup(group)
          .addCount(
              rows, (String) requireNonNull(group.get(5)), (Long) requireNonNull(group.get(4)));
    }
  }

  /** The stored elements count for their instance's new state, before any of them is flushed. */
  private void regroupElements(Row oldInstance, @Nullable Row newInstance) throws SQLException {
    if (oldInstance.getNumber(LEVEL) < Level.ELEMENTS_VALUE) {
      return;
    }
    Sql query =
        Sql.formatSql(
            "SELECT definition_key, element_id, state, type, count(*) FROM %s WHERE %s AND state <> 'ACTIVE' GROUP BY 1, 2, 3, 4",
            Table.ELEMENT, Sql.createSql("instance_key = ?", oldInstance.getKey()));
    for (List<@Nullable Object> values : session.queryValues(query)) {
      EndedGroup group = EndedGroup.parseGroup(values);
      long count = (Long) requireNonNull(values.get(4));
      group.addCount(rows, getState(oldInstance), -count);
      group.addCount(rows, getState(newInstance), count);
    }
  }

  /**
   * The elements of a deleted instance have a group without a state, until they are deleted too.
   */
  private static String getState(@Nullable Row instance) {
    return instance == null ? "" : instance.getText(STATE);
  }

  /** Ended elements that count in the same column of {@link Table#ENDED_ELEMENT_TOTAL}. */
  private record EndedGroup(long definitionKey, String elementId, String state, String type) {
    static EndedGroup parseGroup(List<@Nullable Object> values) {
      return new EndedGroup(
          (Long) requireNonNull(values.get(0)),
          (String) requireNonNull(values.get(1)),
          (String) requireNonNull(values.get(2)),
          (String) requireNonNull(values.get(3)));
    }

    void addCount(RowCache rows, String instanceState, long count) throws SQLException {
      long hash = StoredText.hashText(instanceState + " " + elementId);
      for (int sign : type.equals(Table.LOOP_BODY_TYPE) ? List.of(1, -1) : List.of(1)) {
        rows.getOrCreateRow(Table.ENDED_ELEMENT_TOTAL, new RowId(sign * definitionKey, hash))
            .setText(ELEMENT_ID, elementId)
            .setText(STATE, instanceState)
            .addNumber(
                state.equals("COMPLETED") ? COMPLETED_COUNT : TERMINATED_COUNT, sign * count);
      }
    }
  }

  private void countIncident(Row incident, int sign) throws SQLException {
    Row instance =
        incident.getText(STATE).equals(ACTIVE) ? findInstance(incident.getOwnerKey()) : null;
    if (instance != null) {
      instance.addNumber(INCIDENT_COUNT, sign);
    }
  }

  private void countInstance(Row instance, int sign) throws SQLException {
    tokenSets.countInstance(instance, sign);
    InstanceGroup group =
        new InstanceGroup(
            instance.getNumber(DEFINITION_KEY),
            instance.getText(STATE),
            instance.getNumber(LEVEL),
            Math.min(instance.getNumber(INCIDENT_COUNT), 1));
    instanceDeltaByGroup.merge(group, (long) sign, Long::sum);
  }

  private void applyInstanceCounts() throws SQLException {
    for (var delta : instanceDeltaByGroup.entrySet()) {
      InstanceGroup group = delta.getKey();
      long groupHash =
          StoredText.hashText(group.state() + " " + group.level() + " " + group.incidentCount());
      rows.getOrCreateRow(Table.INSTANCE_TOTAL, new RowId(group.definitionKey(), groupHash))
          .setText(STATE, group.state())
          .setNumber(LEVEL, group.level())
          .setNumber(INCIDENT_COUNT, group.incidentCount())
          .addNumber(INSTANCE_COUNT, delta.getValue());
    }
    instanceDeltaByGroup.clear();
  }
}
