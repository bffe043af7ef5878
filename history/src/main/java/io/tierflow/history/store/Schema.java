package io.tierflow.history.store;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Creates the tables and their indexes. */
public final class Schema {
  /**
   * The key of the row of {@link Table#STATUS}. Any change of a table needs a new version. An added
   * table does not, if a writer that ignores it leaves it valid.
   */
  public static final long VERSION = 2;

  /** SQLite sorts runs of its cache's size, which is faster while they fit the CPU's cache. */
  private static final int SORT_CACHE_KIB = 1 << 10;

  private Schema() {}

  /** Does nothing if the table exists. */
  public static void createTable(Database database, Session session, Table table)
      throws SQLException {
    session.executeUpdate(
        Sql.formatSql(
            "CREATE TABLE IF NOT EXISTS %s (%s, PRIMARY KEY (%s)) %s",
            table,
            table.getColumns().stream()
                .map(column -> defineColumn(database, column))
                .collect(joining(", ")),
            joinColumns(table.getKeyColumns()),
            database.getTableOptions()));
    for (Index index : Index.getIndexes(table)) {
      if (!index.isOnlyForSearches() || !database.defersSearchIndexes()) {
        session.executeUpdate(Sql.createSql(defineIndex(index)));
      }
    }
  }

  /** Creates the tables that 0.4.0 lacks. */
  public static void createAddedTables(Database database, Session session) throws SQLException {
    createTable(database, session, Table.ANCESTOR);
    createTable(database, session, Table.TIME_STEP);
    createTable(database, session, Table.GAP);
  }

  /** Requires the tables. */
  public static void createTokenView(Session session) throws SQLException {
    session.executeUpdate(
        Sql.formatSql(
            "CREATE VIEW %s AS SELECT instance_key, element_hash, tokens.definition_key, element_id, active_count FROM %s AS tokens JOIN %s USING (token_set_hash)",
            Table.TOKEN_VIEW, Table.TOKEN_SET, Table.INSTANCE));
  }

  /**
   * Creates the indexes that {@link #createTable} has deferred, each in a transaction. Sorting all
   * rows once costs far less than a random page for each.
   */
  public static void createSearchIndexes(Database database, Session session) throws SQLException {
    SqliteDatabase.setCacheSize(session, SORT_CACHE_KIB);
    for (Index index : Index.getAllIndexes()) {
      session.executeUpdate(Sql.createSql(defineIndex(index)));
      session.commitTransaction();
      database.limitLog(session);
    }
    SqliteDatabase.setCacheSize(session, SqliteDatabase.WRITER_CACHE_KIB);
  }

  /** Drops what {@link #createTable} defers, and returns false if none existed. */
  public static boolean dropSearchIndexes(Session session) throws SQLException {
    Set<Object> names = queryIndexNames(session);
    List<Index> indexes =
        Index.getAllIndexes().stream()
            .filter(index -> index.isOnlyForSearches() && names.contains(index.getName()))
            .toList();
    for (Index index : indexes) {
      session.executeUpdate(Sql.formatSql("DROP INDEX %s", index.getName()));
    }
    return !indexes.isEmpty();
  }

  public static boolean hasSearchIndexes(Database database, Session session) throws SQLException {
    return !database.defersSearchIndexes()
        || queryIndexNames(session)
            .containsAll(Index.getAllIndexes().stream().map(Index::getName).toList());
  }

  /** Only SQLite defers indexes. */
  static Set<Object> queryIndexNames(Session session) throws SQLException {
    return session
        .queryValues(Sql.createSql("SELECT name FROM sqlite_schema WHERE type = 'index'"))
        .stream()
        .map(row -> requireNonNull(row.getFirst()))
        .collect(toSet());
  }

  private static String defineColumn(Database database, Column column) {
    return column
        + " "
        + (column.isText() ? database.getTextType() : "BIGINT")
        + (column.isNullable() ? "" : " NOT NULL");
  }

  /** The primary key follows the index's columns, as it does in the order of every search. */
  private static String defineIndex(Index index) {
    return "CREATE INDEX IF NOT EXISTS %s ON %s (%s)%s"
        .formatted(
            index.getName(),
            index.table(),
            Stream.concat(index.columns().stream(), index.table().getKeyColumns().stream())
                .distinct()
                .map(column ->
                    Index.isPrefixIndexed(column)
                        ? Index.selectPrefix(column.toString())
                        : column.toString())
                .collect(joining(", ")),
            index.predicate().isEmpty() ? "" : " WHERE " + index.predicate());
  }

  static String joinColumns(List<Column> columns) {
    return columns.stream().map(Column::toString).collect(joining(", "));
  }
}
