package io.tierflow.history.index;

import static io.tierflow.history.store.Column.ANCESTOR_CLUSTER_ID;
import static io.tierflow.history.store.Column.CHECKPOINT;
import static io.tierflow.history.store.Column.CLUSTER_ID;
import static io.tierflow.history.store.Column.TIMELINE_ID;

import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache.RowId;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Cursor;
import java.sql.SQLException;
import java.util.Comparator;

/** Maps the index's cursor to its rows. A cluster's ancestors never change once it has some. */
public final class StoredCursor {
  private StoredCursor() {}

  static Cursor readCursor(Tables tables) throws SQLException {
    Cursor.Builder cursor = readPosition(tables.getStatus());
    tables.getRows().getRows(Table.ANCESTOR, cursor.getClusterId()).stream()
        .sorted(Comparator.comparingLong(Row::getKey))
        .forEach(row ->
            cursor
                .addAncestorsBuilder()
                .setClusterId(row.getNumber(ANCESTOR_CLUSTER_ID))
                .setCheckpoint(row.getNumber(CHECKPOINT)));
    return cursor.build();
  }

  /** Returns the cursor without its ancestors. */
  public static Cursor.Builder readPosition(Row status) {
    return Cursor.newBuilder()
        .setClusterId(status.getNumber(CLUSTER_ID))
        .setTimelineId(status.getNumber(TIMELINE_ID))
        .setCheckpoint(status.getNumber(CHECKPOINT));
  }

  static void writeCursor(Tables tables, Cursor cursor) throws SQLException {
    tables
        .getStatus()
        .setNumber(CLUSTER_ID, cursor.getClusterId())
        .setNumber(TIMELINE_ID, cursor.getTimelineId())
        .setNumber(CHECKPOINT, cursor.getCheckpoint());
    for (int index = 0; index < cursor.getAncestorsCount(); index++) {
      tables
          .getRows()
          .getOrCreateRow(Table.ANCESTOR, new RowId(cursor.getClusterId(), index))
          .setNumber(ANCESTOR_CLUSTER_ID, cursor.getAncestors(index).getClusterId())
          .setNumber(CHECKPOINT, cursor.getAncestors(index).getCheckpoint());
    }
  }
}
