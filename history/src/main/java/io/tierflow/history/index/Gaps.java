package io.tierflow.history.index;

import static io.tierflow.history.store.Column.CHECKPOINT;
import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.GAP_CHECKPOINT;
import static io.tierflow.history.store.Column.INSTANCE_KEY;
import static io.tierflow.history.store.Column.IS_RESYNCHRONIZING;
import static io.tierflow.history.store.Column.ROOT_INSTANCE_KEY;

import io.tierflow.history.store.Row;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Gap;
import java.sql.SQLException;

/**
 * Repairs the index after a gap. Snapshots rewrite the row of every open entity with a later
 * checkpoint, so an open row that still has an earlier one has ended in the gap, in an unknown way.
 */
final class Gaps {
  private final Tables tables;

  Gaps(Tables tables) {
    this.tables = tables;
  }

  void beginRepair(Gap gap) throws SQLException {
    if (gap.getCause() == Gap.Cause.RESTORED) {
      Sql isUndone = Sql.createSql(CHECKPOINT + " > ?", gap.getRestoredCheckpoint());
      for (Table table : Table.findTablesWith(ROOT_INSTANCE_KEY).reversed()) {
        tables.deleteRows(table, isUndone, INSTANCE_KEY);
      }
    }
    tables
        .getStatus()
        .setNumber(GAP_CHECKPOINT, gap.getCursor().getCheckpoint())
        .setNumber(IS_RESYNCHRONIZING, 1);
  }

  void finishRepair(long snapshotCheckpoint) throws SQLException {
    Row status = tables.getStatus();
    long gapCheckpoint = status.getNumber(GAP_CHECKPOINT);
    if (status.getNumber(IS_RESYNCHRONIZING) == 0 || snapshotCheckpoint < gapCheckpoint) {
      return;
    }
    status.setNumber(IS_RESYNCHRONIZING, 0);
    Sql isStale = Sql.createSql(END_TIME + " IS NULL AND " + CHECKPOINT + " <= ?", gapCheckpoint);
    for (Table table : Table.findTablesWith(END_TIME).reversed()) {
      tables.deleteRows(table, isStale, INSTANCE_KEY);
    }
  }
}
