package io.tierflow.history.index;

import static io.tierflow.history.store.Column.ACTIVATION_TIME;
import static io.tierflow.history.store.Column.CHECKPOINT;
import static io.tierflow.history.store.Column.END_TIME;
import static io.tierflow.history.store.Column.GAP_CHECKPOINT;
import static io.tierflow.history.store.Column.GAP_END_TIME;
import static io.tierflow.history.store.Column.INCIDENT_COUNT;
import static io.tierflow.history.store.Column.IS_RESYNCHRONIZING;
import static io.tierflow.history.store.Column.ROOT_INSTANCE_KEY;
import static io.tierflow.history.store.Column.TRUNCATION_TIME;

import io.tierflow.history.store.Database;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.RowChecksums;
import io.tierflow.history.store.Schema;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.event.Cursor;
import java.sql.SQLException;
import java.util.List;

/**
 * Adds to an index the ended history that another index of the same cluster has. Open entities stay
 * as they are, because only they must agree with the cursor. A repeat changes nothing, so an
 * interrupted merge starts again. Neither index may have a writer meanwhile.
 */
public final class IndexMerge {
  private static final int ROWS_PER_TRANSACTION = 4096;

  /** {@code isLoaded} is true if the index has every instance that ran at {@code cursor}. */
  public record Position(Cursor cursor, boolean isLoaded) {}

  /** Any other SQLException of a merge is from its target. */
  public static final class SourceException extends SQLException {
    private static final long serialVersionUID = 1;

    private SourceException(SQLException cause) {
      super(cause.getMessage(), cause.getSQLState(), cause.getErrorCode(), cause);
    }
  }

  @FunctionalInterface
  private interface SourceCall<T> {
    T callSource() throws SQLException;
  }

  private final Tables tables;
  private final RowCache rows;
  private final long maxCheckpoint;

  private IndexMerge(Session target, long maxCheckpoint) {
    this.tables = new Tables(target);
    this.rows = tables.getRows();
    this.maxCheckpoint = maxCheckpoint;
  }

  /** The cursor is empty if the database has no index. */
  public static Position readPosition(Database database) throws SQLException {
    try (Session session = new Session(database.openWriter())) {
      Schema.createTable(database, session, Table.STATUS);
      RowChecksums.prepareTables(session, 0);
      Row status = new Tables(session).getStatus();
      return new Position(
          StoredCursor.readPosition(status).build(), status.getNumber(IS_RESYNCHRONIZING) == 0);
    }
  }

  /** The source's rows after {@code maxCheckpoint} are omitted, because a restore undid them. */
  public static void mergeHistory(Database source, Database target, long maxCheckpoint)
      throws SQLException, InterruptedException {
    try (Session input = new Session(callSource(source::openWriter));
        Session output = new Session(target.openWriter())) {
      List<Row> definitions = callSource(() -> readDefinitions(input));
      RowChecksums.prepareTables(output, 0);
      IndexMerge merge = new IndexMerge(output, maxCheckpoint);
      for (Row definition : definitions) {
        merge.rows.getOrCreateRow(Table.DEFINITION, definition.getId()).copyValues(definition);
      }
      // The instances come first, because the other rows need theirs.
      for (Table table : Table.findTablesWith(ROOT_INSTANCE_KEY).reversed()) {
        for (List<Row> chunk = readChunk(input, table, Tables.createId(Long.MIN_VALUE));
            !chunk.isEmpty();
            chunk = readChunk(input, table, chunk.getLast().getId())) {
          if (Thread.interrupted()) {
            throw new InterruptedException();
          }
          merge.mergeChunk(table, chunk);
          output.commitTransaction();
          target.limitLog(output);
        }
      }
      merge.fillGaps(input, output);
      output.commitTransaction();
    }
  }

  /** The target's gaps before the source's cursor are filled, but for what the source lacks. */
  private void fillGaps(Session input, Session output) throws SQLException {
    if (!output.hasTable(Table.GAP)) {
      return;
    }
    Row status = callSource(() -> new Tables(input).getStatus());
    List<Row> sourceGaps =
        callSource(() ->
            input.hasTable(Table.GAP) ? input.queryRows(Table.GAP, Sql.createSql("")) : List.of());
    long lastGap = status.getNumber(GAP_CHECKPOINT);
    if (lastGap > 0 && sourceGaps.stream().noneMatch(gap -> gap.getKey() == lastGap)) {
      return;
    }
    long checkpoint = Math.min(maxCheckpoint, status.getNumber(CHECKPOINT));
    List<Row> filledGaps =
        rows.selectRows(Table.GAP, Sql.createSql("WHERE " + GAP_CHECKPOINT + " <= ?", checkpoint));
    if (filledGaps.stream().allMatch(gap -> Long.valueOf(0).equals(gap.getValue(GAP_END_TIME)))) {
      return;
    }
    filledGaps.forEach(gap -> gap.setNumber(GAP_END_TIME, 0));
    for (Row gap : sourceGaps) {
      rows.getOrCreateRow(Table.GAP, gap.getId()).copyValues(gap);
    }
    if (status.getValue(TRUNCATION_TIME) instanceof Long truncationMillis) {
      tables.raiseTruncationTime(truncationMillis);
    }
    tables.flushChanges();
  }

  private static List<Row> readDefinitions(Session input) throws SQLException {
    RowChecksums.prepareTables(input, 0);
    return input.queryRows(Table.DEFINITION, Sql.createSql(""));
  }

  private static List<Row> readChunk(Session input, Table table, RowCache.RowId previousId)
      throws SourceException {
    return callSource(() -> input.queryRowsAfter(table, previousId, ROWS_PER_TRANSACTION));
  }

  private static <T> T callSource(SourceCall<T> call) throws SourceException {
    try {
      return call.callSource();
    } catch (SQLException e) {
      throw new SourceException(e);
    }
  }

  private void mergeChunk(Table table, List<Row> chunk) throws SQLException {
    rows.loadOwners(Table.INSTANCE, chunk.stream().map(Row::getOwnerKey).distinct().toList());
    rows.loadRows(table, chunk.stream().map(Row::getId).toList());
    for (Row row : chunk) {
      if (row.getNumber(CHECKPOINT) <= maxCheckpoint
          && (table == Table.INSTANCE || tables.findInstance(row.getOwnerKey()) != null)) {
        mergeRow(table, row);
      }
    }
    tables.flushChanges();
  }

  private void mergeRow(Table table, Row row) throws SQLException {
    Row present = rows.findRow(table, row.getId());
    if (table.getColumns().contains(ACTIVATION_TIME) && present != null) {
      copyActivationTime(row, present);
      copyActivationTime(present, row);
    }
    boolean isNeededAsOwner = table == Table.INSTANCE && present == null && isAwaited(row);
    if ((isOpen(row) && !isNeededAsOwner)
        || (present != null
            && !isOpen(present)
            && present.getNumber(CHECKPOINT) >= row.getNumber(CHECKPOINT))) {
      return;
    }
    if (table == Table.INSTANCE) {
      // Both refer to other rows of its own index.
      row.setNumber(INCIDENT_COUNT, present == null ? 0 : present.getNumber(INCIDENT_COUNT));
      TokenSets.clearTokens(row);
    }
    rows.getOrCreateRow(table, row.getId()).copyValues(row);
  }

  /** Returns whether the target's next events, or the repair of its gap, will correct the row. */
  private boolean isAwaited(Row instance) throws SQLException {
    Row status = tables.getStatus();
    long checkpoint = instance.getNumber(CHECKPOINT);
    return checkpoint > status.getNumber(CHECKPOINT)
        || (status.getNumber(IS_RESYNCHRONIZING) == 1
            && checkpoint <= status.getNumber(GAP_CHECKPOINT));
  }

  /** A row from a snapshot lacks that time. */
  private static void copyActivationTime(Row source, Row target) {
    if (source.getValue(ACTIVATION_TIME) instanceof Long time) {
      target.setNumber(ACTIVATION_TIME, time);
    }
  }

  private static boolean isOpen(Row row) {
    return row.getTable().getColumns().contains(END_TIME) && row.getValue(END_TIME) == null;
  }
}
