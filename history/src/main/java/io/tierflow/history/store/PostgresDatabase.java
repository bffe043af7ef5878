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
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.util.PGPropertyUtil;
import org.postgresql.util.PSQLState;
import org.slf4j.LoggerFactory;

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

  private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(PostgresDatabase.class);

  /** Tells a connection's server process from those of a restarted or another server. */
  private static final String BACKEND_ID = "concat(pid, ' ', extract(epoch FROM backend_start))";

  private final String url;
  private final Duration checkInterval;
  private final AtomicLong commitCount = new AtomicLong();

  /** The parameters of {@code url}, a JDBC URL with or without "jdbc:", override the defaults. */
  public PostgresDatabase(String url) {
    this(url, Duration.ofSeconds(15));
  }

  /** A writer that has not committed for {@code checkInterval} has its connection checked. */
  public PostgresDatabase(String url, Duration checkInterval) {
    this.checkInterval = checkInterval;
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
    Connection connection =
        openConnection("SET idle_in_transaction_session_timeout = '60s'", Duration.ofMinutes(10));
    try {
      Session session = new Session(connection);
      Object backendId =
          session
              .queryValues(
                  Sql.formatSql(
                      "SELECT %s FROM pg_stat_activity WHERE pid = pg_backend_pid()", BACKEND_ID))
              .getFirst()
              .getFirst();
      session.commitTransaction();
      Thread.ofVirtual()
          .name("postgres-watchdog")
          .start(() -> watchWriter(connection, String.valueOf(backendId)));
      return connection;
    } catch (SQLException | RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * The socket's timeout must allow the longest statement, and a failover may reset no connection.
   * So a writer that has stopped committing is aborted unless the server is working for it.
   */
  private void watchWriter(Connection connection, String backendId) {
    try {
      while (!connection.isClosed()) {
        long previousCount = commitCount.get();
        Thread.sleep(checkInterval);
        if (commitCount.get() == previousCount
            && !connection.isClosed()
            && isBackendIdleOrGone(backendId)) {
          connection.abort(Runnable::run);
        }
      }
    } catch (SQLException | InterruptedException e) {
      LOG.debug("The writer's connection is no longer watched", e);
    }
  }

  /** Returns false while the server cannot tell, because a new connection would not help then. */
  private boolean isBackendIdleOrGone(String backendId) {
    try (Session session = new Session(openReader(checkInterval))) {
      Sql query =
          Sql.createSql(
              "SELECT count(*) FROM pg_stat_activity WHERE state <> 'idle' AND "
                  + BACKEND_ID
                  + " = ?",
              backendId);
      return session.queryNumber(query, 0) == 0;
    } catch (SQLException e) {
      LOG.warn(
          "The writer has not committed, and the database does not answer: {}", e.getMessage());
      return false;
    }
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

  /** The server does that itself. The call shows that the writer's connection works. */
  @Override
  public void limitLog(Session writer) {
    commitCount.incrementAndGet();
  }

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
