package io.tierflow.history.store;

import static java.util.Objects.requireNonNull;

import io.tierflow.history.stream.PermanentFailureException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.util.PGPropertyUtil;
import org.postgresql.util.PSQLState;

/** A PostgreSQL database. The tables are in the connection's current schema. */
public final class PostgresDatabase implements Database {
  /** The driver logs the part of a URL that it cannot parse, which can be a password. */
  private static final List<Logger> URL_PARSER_LOGS =
      List.of(
          Logger.getLogger(Driver.class.getName()),
          Logger.getLogger(PGPropertyUtil.class.getName()));

  static {
    URL_PARSER_LOGS.forEach(log -> log.setLevel(Level.OFF));
  }

  private final String url;

  /** The parameters of {@code url}, a JDBC URL with or without "jdbc:", override the defaults. */
  public PostgresDatabase(String url) {
    this.url = url.replaceFirst("^(jdbc:)?", "jdbc:");
    Properties parts = Driver.parseURL(this.url, null);
    // The driver takes USER:PASSWORD@HOST for a host name, which each failed connection would log.
    if (parts == null || String.valueOf(PGProperty.PG_HOST.getOrDefault(parts)).contains("@")) {
      // The URL can contain a password, so the message omits it.
      throw new IllegalArgumentException(
          "The PostgreSQL URL must have the form postgresql://HOST:PORT/DATABASE?user=NAME[&password=TEXT]");
    }
  }

  @Override
  public Connection openWriter() throws SQLException {
    // A writer that is cut off must not keep the lock from its successor.
    return openConnection(
        "SET idle_in_transaction_session_timeout = '60s'", Duration.ofMinutes(10));
  }

  @Override
  public Connection openReader(Duration timeout) throws SQLException {
    return openConnection(
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY;"
            + " SET statement_timeout = "
            + Math.max(1, timeout.toMillis()),
        timeout.plusSeconds(2));
  }

  private Connection openConnection(String settings, Duration socketTimeout) throws SQLException {
    Properties properties = new Properties();
    PGProperty.APPLICATION_NAME.set(properties, "tierflow");
    PGProperty.REWRITE_BATCHED_INSERTS.set(properties, true);
    PGProperty.SOCKET_TIMEOUT.set(properties, (int) socketTimeout.toSeconds());
    // Keeps users' data out of error messages, and so out of the log.
    PGProperty.LOG_SERVER_ERROR_DETAIL.set(properties, false);
    Connection connection = requireNonNull(new Driver().connect(url, properties));
    try (Statement statement = connection.createStatement()) {
      requireUtf8(statement);
      statement.execute(settings);
      connection.setAutoCommit(false);
      return connection;
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** In another encoding, one event could fail forever. */
  private static void requireUtf8(Statement statement) throws SQLException {
    try (ResultSet result = statement.executeQuery("SHOW server_encoding")) {
      if (result.next() && !result.getString(1).equals("UTF8")) {
        throw new PermanentFailureException(
            "The database has the encoding "
                + result.getString(1)
                + ". Create one with ENCODING 'UTF8'");
      }
    }
  }

  /** The server does that itself. */
  @Override
  public void limitLog(Session writer) {}

  /** Without a size limit, creating one could outlast the writer's timeout. */
  @Override
  public boolean defersSearchIndexes() {
    return false;
  }

  @Override
  public boolean isTimeout(SQLException failure) {
    return PSQLState.QUERY_CANCELED.getState().equals(failure.getSQLState());
  }

  @Override
  public String getTextType() {
    return "TEXT COLLATE \"C\"";
  }

  @Override
  public String getTableOptions() {
    return "";
  }

  @Override
  public String selectListItems(String expression) {
    return "json_array_elements_text(CAST(" + expression + " AS json))";
  }

  @Override
  public Sql disableIndexes(Sql expression) {
    return expression;
  }
}
