package io.tierflow.history.store;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConnection;

/** Runs statements on one connection. Values are Long, String or null. Not thread-safe. */
public final class Session implements AutoCloseable {
  private final Connection connection;

  /** Callers use a bounded number of distinct texts on one connection. */
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  public Session(Connection connection) {
    this.connection = connection;
  }

  public List<List<@Nullable Object>> queryValues(Sql query) throws SQLException {
    PreparedStatement statement = prepareStatement(query.text());
    bindValues(statement, query.parameters());
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (ResultSet results = statement.executeQuery()) {
      int columnCount = results.getMetaData().getColumnCount();
      while (results.next()) {
        @Nullable Object[] values = new @Nullable Object[columnCount];
        for (int index = 0; index < columnCount; index++) {
          values[index] =
              switch (results.getObject(index + 1)) {
                case null -> null;
                case Number number -> number.longValue();
                case String text -> StoredText.unescapeText(text);
                // No column holds bytes, unless a record's header has been altered.
                default -> throw RowChecksums.createDamage("a table");
              };
        }
        rows.add(Arrays.asList(values));
      }
    }
    return rows;
  }

  /** Returns the only value of the only row, or {@code defaultValue} if that is NULL. */
  public long queryNumber(Sql query, long defaultValue) throws SQLException {
    return queryValues(query).getFirst().getFirst() instanceof Long number ? number : defaultValue;
  }

  /**
   * Returns the rows of {@code table} that {@code clauses}, which follow its name, select. Fails if
   * one of them has been altered.
   */
  public List<Row> queryRows(Table table, Sql clauses) throws SQLException {
    int columnCount = table.getColumns().size();
    String columns =
        Schema.joinColumns(table.getColumns())
            + (hasChecksums(table) ? ", " + RowChecksums.COLUMN : "");
    List<Row> rows = new ArrayList<>();
    for (List<@Nullable Object> values :
        queryValues(Sql.formatSql("SELECT %s FROM %s %s", columns, table, clauses))) {
      Row row = new Row(table, values.subList(0, columnCount));
      if (values.size() > columnCount
          && values.getLast() instanceof Long checksum
          && checksum != RowChecksums.computeChecksum(row)) {
        throw RowChecksums.createDamage(table.toString());
      }
      rows.add(row);
    }
    return rows;
  }

  /** Returns the first {@code limit} rows whose primary key follows {@code after}. */
  public List<Row> queryRowsAfter(Table table, RowCache.RowId after, int limit)
      throws SQLException {
    String key = table.getOwnerColumn() + ", " + table.getKeyColumns().getLast();
    return queryRows(
        table,
        Sql.createSql(
            "WHERE (%s) > (?, ?) ORDER BY %s LIMIT %d".formatted(key, key, limit),
            after.ownerKey(),
            after.key()));
  }

  /** An export of 0.4.0 does not create the added tables, and a reader can lack their privilege. */
  public boolean hasTable(Table table) throws SQLException {
    String query =
        connection instanceof SQLiteConnection
            ? "SELECT count(*) FROM sqlite_schema WHERE name = ?"
            : "SELECT count(*) WHERE has_table_privilege(to_regclass(?), 'SELECT')";
    return queryNumber(Sql.createSql(query, table.toString()), 0) > 0;
  }

  /** PostgreSQL has checksums of pages. Version 0.4.0 inserts positions without naming columns. */
  public boolean hasChecksums(Table table) {
    return connection instanceof SQLiteConnection && table != Table.POSITION;
  }

  /** Returns the count of changed rows. */
  public int executeUpdate(Sql update) throws SQLException {
    PreparedStatement statement = prepareStatement(update.text());
    bindValues(statement, update.parameters());
    return statement.executeUpdate();
  }

  /** Runs {@code text} once for each list of parameters. */
  public void executeBatch(String text, List<List<@Nullable Object>> parameterLists)
      throws SQLException {
    if (parameterLists.isEmpty()) {
      return;
    }
    PreparedStatement statement = prepareStatement(text);
    for (List<@Nullable Object> parameters : parameterLists) {
      bindValues(statement, parameters);
      statement.addBatch();
    }
    statement.executeBatch();
  }

  public void commitTransaction() throws SQLException {
    connection.commit();
  }

  /** Discards an open transaction. */
  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private PreparedStatement prepareStatement(String text) throws SQLException {
    PreparedStatement statement = statements.get(text);
    if (statement == null) {
      statement = connection.prepareStatement(text);
      statements.put(text, statement);
    }
    return statement;
  }

  private static void bindValues(
      PreparedStatement statement, List<? extends @Nullable Object> values) throws SQLException {
    for (int index = 0; index < values.size(); index++) {
      Object value = values.get(index);
      statement.setObject(
          index + 1, value instanceof String text ? StoredText.escapeText(text) : value);
    }
  }
}
