package io.tierflow.history.index;

import static io.tierflow.history.store.Column.CHECKPOINT;
import static io.tierflow.history.store.Column.DEFINITION_KEY;
import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.IS_HISTORY_CUT;
import static io.tierflow.history.store.Column.IS_RESYNCHRONIZING;
import static io.tierflow.history.store.Column.LEVEL;
import static io.tierflow.history.store.Column.ROOT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.STATE;
import static io.tierflow.history.store.Column.TAGS;

import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Level;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Rows for instances that began before a gap, so that their entities can be stored until the
 * instance's snapshot or end. They have the checkpoint 0, so the end of the repair deletes any that
 * remain, and searches are refused until then.
 */
final class InstancePlaceholders {
  private final Tables tables;
  private final RowCache rows;

  InstancePlaceholders(Tables tables) {
    this.tables = tables;
    this.rows = tables.getRows();
  }

  static boolean isPlaceholder(Row instance) {
    return instance.getNumber(CHECKPOINT) == 0;
  }

  /** Returns null outside a repair, when only the retention explains an unknown instance. */
  @Nullable Row createPlaceholder(Event event) throws SQLException {
    if (tables.getStatus().getNumber(IS_RESYNCHRONIZING) == 0) {
      return null;
    }
    // At a lower level, the totals of its elements would not follow its state.
    return rows.getOrCreateRow(Table.INSTANCE, Tables.createId(event.getInstanceKey()))
        .setNumber(ROOT_INSTANCE_KEY, event.getRootInstanceKey())
        .setNumber(DEFINITION_KEY, event.getDefinitionKey())
        .setText(STATE, Tables.ACTIVE)
        .setNumber(LEVEL, Level.ELEMENTS_VALUE)
        .setNumber(IS_HISTORY_CUT, 1);
  }

  /**
   * Call it once {@code instance} and its definition have replaced a placeholder. After a
   * migration, no event need describe {@code previousDefinitionKey}, whose ended rows are then
   * omitted.
   */
  void completeDependents(Row instance, long previousDefinitionKey) throws SQLException {
    for (Row task : rows.getRows(Table.USER_TASK, instance.getKey())) {
      task.setText(TAGS, (String) instance.getValue(TAGS));
    }
    if (rows.findRow(Table.DEFINITION, Tables.createId(previousDefinitionKey)) != null) {
      return;
    }
    for (Table table : Table.findTablesWith(END_TIME)) {
      for (Row row : rows.getRows(table, instance.getKey())) {
        if (row.getNumber(DEFINITION_KEY) == previousDefinitionKey
            && row.getValue(END_TIME) != null) {
          rows.deleteRow(row);
        }
      }
    }
  }
}
