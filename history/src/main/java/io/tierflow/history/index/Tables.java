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

import io.tierflow.history.store.Column;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.RowCache.RowId;
import io.tierflow.history.store.Schema;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.StoredText;
import io.tierflow.history.store.Table;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tables consistent with each other. Every count is the sum of what the current rows
 * contribute, so events, retention and restores need no rule of their own for it.
 */
final class Tables {
  static final String ACTIVE = "ACTIVE";

  private static final int ROWS_PER_DELETION = 1024;

  private final RowCache rows;

  Tables(RowCache rows) {
    this.rows = rows;
  }

  RowCache getRows() {
    return rows;
  }

  Row getStatus() throws SQLException {
    return rows.getOrCreateRow(Table.STATUS, createId(Schema.VERSION));
  }

  @Nullable Row findInstance(long instanceKey) throws SQLException {
    return rows.findRow(Table.INSTANCE, createId(instanceKey));
  }

  static RowId createId(long key) {
    return new RowId(key, key);
  }

  void flushChanges() throws SQLException {
    for (Table table : Table.values()) {
      rows.flushTable(table, this::countRow);
    }
  }

  /**
   * Deletes the rows that match {@code condition}, with their dependents, in bounded memory.
   *
   * @param order an indexed number column that is not null in any matching row
   */
  void deleteRows(Table table, Sql condition, Column order) throws SQLException {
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
        rows.deleteRow(row);
      }
      flushChanges();
      deleteDependents(table, chunk.stream().map(Row::getKey).toList());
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
    if (row.getTable().getOwnerColumn() != INSTANCE_KEY) {
      return;
    }
    getStatus().addNumber(USED_BYTES, sign * row.estimateBytes());
    switch (row.getTable()) {
      case TOKEN ->
          getElementTotal(row, row.getKey())
              .addNumber(INSTANCE_COUNT, sign)
              .addNumber(ACTIVE_COUNT, sign * row.getNumber(ACTIVE_COUNT));
      case ELEMENT -> countElement(row, sign);
      case INCIDENT -> countIncident(row, sign);
      case INSTANCE -> countInstance(row, sign);
      default -> {}
    }
  }

  private void countElement(Row element, int sign) throws SQLException {
    String state = element.getText(STATE);
    if (!state.equals(ACTIVE)) {
      getElementTotal(element, StoredText.hashText(element.getText(ELEMENT_ID)))
          .addNumber(state.equals("COMPLETED") ? COMPLETED_COUNT : TERMINATED_COUNT, sign);
    }
  }

  private Row getElementTotal(Row row, long elementHash) throws SQLException {
    long definitionKey = row.getNumber(DEFINITION_KEY);
    return rows.getOrCreateRow(Table.ELEMENT_TOTAL, new RowId(definitionKey, elementHash))
        .setText(ELEMENT_ID, row.getText(ELEMENT_ID));
  }

  private void countIncident(Row incident, int sign) throws SQLException {
    Row instance =
        incident.getText(STATE).equals(ACTIVE) ? findInstance(incident.getOwnerKey()) : null;
    if (instance != null) {
      instance.addNumber(INCIDENT_COUNT, sign);
    }
  }

  private void countInstance(Row instance, int sign) throws SQLException {
    String state = instance.getText(STATE);
    long level = instance.getNumber(LEVEL);
    long incidentCount = Math.min(instance.getNumber(INCIDENT_COUNT), 1);
    long groupHash = StoredText.hashText(state + " " + level + " " + incidentCount);
    rows.getOrCreateRow(
            Table.INSTANCE_TOTAL, new RowId(instance.getNumber(DEFINITION_KEY), groupHash))
        .setText(STATE, state)
        .setNumber(LEVEL, level)
        .setNumber(INCIDENT_COUNT, incidentCount)
        .addNumber(INSTANCE_COUNT, sign);
  }
}
