package io.tierflow.history.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/**
 * SQLite detects only damage to its structure, so each of its rows has a checksum in a further
 * column. A row that 0.4.0 wrote has none until it changes. See journal/index-checksums.md.
 */
public final class RowChecksums {
  static final String COLUMN = "row_checksum";

  private static final int SCRUBBED_ROWS_PER_TABLE = 64;
  private static final RowCache.RowId FIRST_ID = new RowCache.RowId(Long.MIN_VALUE, Long.MIN_VALUE);

  private final Map<Table, RowCache.RowId> lastScrubbedIds = new EnumMap<>(Table.class);

  /** Returns an exception for which {@link SqliteDatabase#isDamage} holds. */
  public static SQLException createDamage(String tableName) {
    return new SQLException(
        "A row of " + tableName + " has been altered", null, SQLiteErrorCode.SQLITE_CORRUPT.code);
  }

  /**
   * Call it before the first read of a row. It adds the column, and takes constant time. Version
   * 0.4.0 can write again after a rollback, and leaves outdated checksums. So user_version has the
   * epoch of the last writer that maintained them, and after any other the column is replaced.
   *
   * @param epochStep by how much the caller has raised the writer's epoch
   */
  public static void prepareTables(Session session, int epochStep) throws SQLException {
    if (!session.hasChecksums(Table.STATUS)) {
      return;
    }
    long epoch =
        session.queryNumber(Sql.formatSql("SELECT max(writer_epoch) FROM %s", Table.STATUS), 0);
    boolean isOutdated =
        session.queryNumber(Sql.createSql("PRAGMA user_version"), 0) != epoch - epochStep;
    for (Table table : Table.values()) {
      List<List<@Nullable Object>> columns =
          session.queryValues(
              Sql.createSql("SELECT name FROM pragma_table_info(?)", table.toString()));
      boolean hasColumn = columns.contains(List.of(COLUMN));
      if (hasColumn && isOutdated) {
        session.executeUpdate(
            Sql.formatSql(
                "ALTER TABLE %s RENAME COLUMN %s TO outdated_%s", table, COLUMN, columns.size()));
      }
      if (session.hasChecksums(table) && !columns.isEmpty() && (!hasColumn || isOutdated)) {
        session.executeUpdate(Sql.formatSql("ALTER TABLE %s ADD COLUMN %s BIGINT", table, COLUMN));
      }
    }
    session.executeUpdate(Sql.formatSql("PRAGMA user_version = %s", epoch));
  }

  /** Verifies the next rows of each table, because a filter or a count returns no row to verify. */
  public void scrubRows(Session session) throws SQLException {
    for (Table table : Table.values()) {
      if (session.hasChecksums(table)) {
        List<Row> rows =
            session.queryRowsAfter(
                table, lastScrubbedIds.getOrDefault(table, FIRST_ID), SCRUBBED_ROWS_PER_TABLE);
        lastScrubbedIds.put(
            table, rows.size() < SCRUBBED_ROWS_PER_TABLE ? FIRST_ID : rows.getLast().getId());
      }
    }
  }

  /** It omits the writer's epoch, which is changed in SQL. */
  static long computeChecksum(Row row) {
    long hash = 0;
    for (Column column : row.getTable().getColumns()) {
      long number =
          switch (column == Column.WRITER_EPOCH ? null : row.getValue(column)) {
            case null -> Long.MIN_VALUE;
            case Long value -> value;
            case Object text -> computeCrc((String) text);
          };
      hash = Long.rotateLeft((hash ^ number) * 0x9E3779B97F4A7C15L, 29);
    }
    // SQLite stores an int in 4 bytes.
    return Long.hashCode(hash);
  }

  private static long computeCrc(String text) {
    CRC32C crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return crc.getValue();
  }
}
