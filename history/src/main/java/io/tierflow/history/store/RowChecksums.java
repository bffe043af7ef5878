package io.tierflow.history.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;

/**
 * SQLite detects only damage to its structure, so each of its rows has a checksum in a further
 * column. A row that 0.4.0 wrote has none until it changes. See journal/index-checksums.md.
 */
public final class RowChecksums {
  static final String COLUMN = "row_checksum";

  private static final Logger LOG = LoggerFactory.getLogger(RowChecksums.class);

  private static final int SCRUBBED_ROWS_PER_TABLE = 64;
  private static final int SCRUB_TIME_DIVISOR = 50;
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final RowCache.RowId FIRST_ID = new RowCache.RowId(Long.MIN_VALUE, Long.MIN_VALUE);

  private final Map<Table, RowCache.RowId> lastScrubbedIds = new EnumMap<>(Table.class);
  private long lastScrubNanos = System.nanoTime();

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

  /**
   * Verifies the next rows of each table and their entries in the secondary indexes, because a
   * filter or a count returns no row to verify. It takes a share of the time since its last call.
   */
  public void scrubRows(Session session) throws SQLException {
    if (!session.hasChecksums(Table.STATUS)) {
      return;
    }
    long startNanos = System.nanoTime();
    long budgetNanos = Math.min(startNanos - lastScrubNanos, MAX_IDLE_NANOS) / SCRUB_TIME_DIVISOR;
    Set<Object> indexNames = Schema.queryIndexNames(session);
    List<Table> tables = new ArrayList<>(List.of(Table.values()));
    tables.removeIf(table -> !session.hasChecksums(table));
    do {
      for (Table table : List.copyOf(tables)) {
        if (!scrubNextRows(session, table, indexNames)) {
          tables.remove(table);
        }
      }
    } while (!tables.isEmpty() && System.nanoTime() - startNanos < budgetNanos);
    lastScrubNanos = System.nanoTime();
  }

  /** Returns false at the table's end. */
  private boolean scrubNextRows(Session session, Table table, Set<Object> indexNames)
      throws SQLException {
    RowCache.RowId after = lastScrubbedIds.getOrDefault(table, FIRST_ID);
    List<Row> rows = session.queryRowsAfter(table, after, SCRUBBED_ROWS_PER_TABLE);
    for (Index index : rows.isEmpty() ? List.<Index>of() : Index.getIndexes(table)) {
      if (indexNames.contains(index.getName()) && lacksEntry(session, index, after)) {
        // The rows are intact, so no history is lost.
        LOG.error("An entry of {} has been altered. It is created again", index.getName());
        session.executeUpdate(Sql.formatSql("REINDEX %s", index.getName()));
      }
    }
    boolean hasMore = rows.size() == SCRUBBED_ROWS_PER_TABLE;
    lastScrubbedIds.put(table, hasMore ? rows.getLast().getId() : FIRST_ID);
    return hasMore;
  }

  private static boolean lacksEntry(Session session, Index index, RowCache.RowId after)
      throws SQLException {
    Table table = index.table();
    String key = table.getOwnerColumn() + ", " + table.getKeyColumns().getLast();
    String predicate = index.predicate().isEmpty() ? "TRUE" : index.predicate();
    String isEqual =
        Stream.concat(index.columns().stream(), table.getKeyColumns().stream())
            .map(column ->
                Index.isPrefixIndexed(column)
                    ? Index.selectPrefix("entry." + column)
                        + " = "
                        + Index.selectPrefix("item." + column)
                    : "entry." + column + " IS item." + column)
            .collect(joining(" AND "));
    String query =
        """
        SELECT count(*) FROM (SELECT * FROM %1$s WHERE (%2$s) > (?, ?) ORDER BY %2$s LIMIT %3$d) AS item
        WHERE %4$s AND NOT EXISTS (SELECT 1 FROM %1$s AS entry INDEXED BY %5$s WHERE %4$s AND %6$s)
        """
            .formatted(table, key, SCRUBBED_ROWS_PER_TABLE, predicate, index.getName(), isEqual);
    return session.queryNumber(Sql.createSql(query, after.ownerKey(), after.key()), 0) > 0;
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
