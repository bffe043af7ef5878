package io.tierflow.history.index;

import static io.tierflow.history.store.Column.CHECKPOINT;
import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.GAP_CHECKPOINT;
import static io.tierflow.history.store.Column.GAP_END_TIME;
import static io.tierflow.history.store.Column.GAP_START_TIME;
import static io.tierflow.history.store.Column.INSTANCE_KEY;
import static io.tierflow.history.store.Column.IS_RESYNCHRONIZING;
import static io.tierflow.history.store.Column.RESOLVED_TIME;
import static io.tierflow.history.store.Column.ROOT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.STATE;

import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Gap;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Repairs the index after a gap. Snapshots rewrite the row of every open entity with a later
 * checkpoint, so an open row that still has an earlier one has ended in the gap, in an unknown way.
 */
final class Gaps {
  private static final Map<Table, String> OPEN_STATES =
      Map.of(Table.INSTANCE, Tables.ACTIVE, Table.ELEMENT, Tables.ACTIVE, Table.JOB, "CREATED");

  private final Tables tables;

  Gaps(Tables tables) {
    this.tables = tables;
  }

  /** Call it before the gap's cursor replaces the index's. */
  void beginRepair(Gap gap) throws SQLException {
    recordGap(gap);
    if (gap.getCause() == Gap.Cause.RESTORED) {
      discardChangesAfter(gap.getRestoredCheckpoint());
    }
    tables
        .getStatus()
        .setNumber(GAP_CHECKPOINT, gap.getCursor().getCheckpoint())
        .setNumber(IS_RESYNCHRONIZING, 1);
  }

  private void recordGap(Gap gap) throws SQLException {
    recordUnlistedGap();
    Row status = tables.getStatus();
    long endCheckpoint = gap.getCursor().getCheckpoint();
    if (endCheckpoint == 0) {
      return;
    }
    // After a restore, the index's time can be later than the cut.
    boolean isUndone =
        gap.getCause() == Gap.Cause.RESTORED
            && status.getNumber(CHECKPOINT) >= gap.getRestoredCheckpoint();
    boolean isLossless = isUndone && endCheckpoint <= gap.getRestoredCheckpoint();
    RowCache.RowId id = Tables.createId(endCheckpoint);
    Row row = tables.getRows().findRow(Table.GAP, id);
    if (!isLossless || row == null) {
      long startTime =
          row == null && !isUndone && status.getValue(RESOLVED_TIME) instanceof Long time
              ? time
              : 0;
      tables
          .getRows()
          .getOrCreateRow(Table.GAP, id)
          .setNumber(GAP_START_TIME, startTime)
          .setNumberIf(GAP_END_TIME, isLossless, 0);
      tables.getRows().flushTable(Table.GAP, (_, _) -> {});
    }
  }

  /** The first time of the stream after a gap is later than all that the gap has skipped. */
  void recordGapEnds(long timeMillis) throws SQLException {
    if (tables.getStatus().getNumber(GAP_CHECKPOINT) > 0) {
      recordUnlistedGap();
      Sql isOpen = Sql.formatSql("WHERE %s IS NULL", GAP_END_TIME);
      for (Row gap : tables.getRows().selectRows(Table.GAP, isOpen)) {
        gap.setNumber(GAP_END_TIME, timeMillis);
      }
    }
  }

  /**
   * Version 0.4.0 stores only the checkpoint of its last gap. The next end of an instance dates it.
   */
  private void recordUnlistedGap() throws SQLException {
    long checkpoint = tables.getStatus().getNumber(GAP_CHECKPOINT);
    RowCache rows = tables.getRows();
    if (checkpoint == 0 || rows.findRow(Table.GAP, Tables.createId(checkpoint)) != null) {
      return;
    }
    List<Row> next =
        rows.selectRows(
            Table.INSTANCE,
            Sql.createSql(
                "WHERE end_time IS NOT NULL AND checkpoint > ? ORDER BY end_time LIMIT 1",
                checkpoint));
    Row gap = rows.getOrCreateRow(Table.GAP, Tables.createId(checkpoint));
    gap.setNumber(GAP_START_TIME, 0);
    next.forEach(instance -> gap.setNumber(GAP_END_TIME, instance.getNumber(END_TIME)));
    rows.flushTable(Table.GAP, (_, _) -> {});
  }

  /**
   * A row has only the checkpoint of its last change, so a later one does not show whether its
   * entity began before the cut. If the row has what no snapshot repeats, which is earlier rows of
   * an instance and the time of an activation, it is opened again, and the repair decides.
   */
  private void discardChangesAfter(long cutCheckpoint) throws SQLException {
    Sql isUndone = Sql.createSql(CHECKPOINT + " > ?", cutCheckpoint);
    Sql hasOnlyUndoneRows = isUndone;
    List<Table> dependents = new ArrayList<>(Table.findTablesWith(ROOT_INSTANCE_KEY));
    dependents.remove(Table.INSTANCE);
    for (Table table : dependents) {
      hasOnlyUndoneRows =
          Sql.formatSql(
              "%s AND NOT EXISTS (SELECT 1 FROM %s AS item WHERE item.instance_key = %s.instance_key AND %s)",
              hasOnlyUndoneRows,
              table,
              Table.INSTANCE,
              Sql.createSql("item.checkpoint <= ?", cutCheckpoint));
    }
    tables.deleteRows(Table.INSTANCE, hasOnlyUndoneRows, INSTANCE_KEY);
    for (Table table : Table.findTablesWith(ROOT_INSTANCE_KEY).reversed()) {
      String openState = OPEN_STATES.get(table);
      if (openState == null) {
        tables.deleteRows(table, isUndone, INSTANCE_KEY);
      } else {
        tables.changeRows(
            table,
            isUndone,
            INSTANCE_KEY,
            chunk ->
                chunk.forEach(row ->
                    row.setText(STATE, openState)
                        .setNumberIf(END_TIME, false, 0)
                        .setNumber(CHECKPOINT, cutCheckpoint)));
      }
    }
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
