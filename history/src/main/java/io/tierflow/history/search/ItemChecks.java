package io.tierflow.history.search;

import io.tierflow.history.store.Column;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.RowCache.RowId;
import io.tierflow.history.store.RowChecksums;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Table;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps an altered value out of an answer. It can come from a row, or from an index's entry. */
final class ItemChecks {
  private ItemChecks() {}

  /** Compares the results of {@link Pages#selectItems} with their rows, which have checksums. */
  static void verifyItems(Session session, Entity entity, List<List<@Nullable Object>> items)
      throws SQLException {
    Table table = entity.getTable();
    if (!session.hasChecksums(table)) {
      return;
    }
    List<@Nullable Column> columns = new ArrayList<>();
    for (Field field : entity.getFields()) {
      Column column = field.column();
      boolean isStored =
          field.source() == Field.Source.ROW && field.expression().equals(String.valueOf(column));
      columns.add(isStored ? column : null);
    }
    List<RowId> ids = new ArrayList<>();
    for (List<@Nullable Object> item : items) {
      if (!(item.get(columns.indexOf(table.getOwnerColumn())) instanceof Long ownerKey
          && item.get(columns.indexOf(table.getKeyColumns().getLast())) instanceof Long key)) {
        throw RowChecksums.createDamage(table.toString());
      }
      ids.add(new RowId(ownerKey, key));
    }
    RowCache rows = new RowCache(session);
    rows.loadRows(table, ids);
    for (int index = 0; index < items.size(); index++) {
      Row row = rows.findRow(table, ids.get(index));
      if (row == null || !hasValues(row, columns, items.get(index))) {
        throw RowChecksums.createDamage(table.toString());
      }
    }
  }

  private static boolean hasValues(
      Row row, List<@Nullable Column> columns, List<@Nullable Object> values) {
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      if (column != null && !Objects.equals(row.getValue(column), values.get(index))) {
        return false;
      }
    }
    return true;
  }
}
