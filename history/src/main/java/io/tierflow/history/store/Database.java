package io.tierflow.history.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/**
 * A database that holds the index, and all that differs in its SQL. Connections never autocommit.
 */
public interface Database {
  Connection openWriter() throws SQLException;

  /** The statements of a transaction see one snapshot, and fail once they exceed the timeout. */
  Connection openReader(Duration timeout) throws SQLException;

  /** Bounds the size of the database's log. The writer calls it between transactions. */
  void limitLog(Session writer) throws SQLException;

  /** Returns whether a new index gets its search indexes only after the running instances. */
  boolean defersSearchIndexes();

  boolean isTimeout(SQLException failure);

  /** Returns a type of unlimited length that compares UTF-8 bytes. */
  String getTextType();

  /** Returns what follows the columns in CREATE TABLE. */
  String getTableOptions();

  /**
   * Returns a table whose column {@code value} has the strings of a JSON array, or none for NULL.
   */
  String selectListItems(String expression);

  /**
   * Returns an equivalent of {@code expression} for which no index is used, unless the query
   * planner has the statistics to decide that itself.
   */
  Sql disableIndexes(Sql expression);
}
