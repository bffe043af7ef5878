package io.tierflow.history.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.sqlite.SQLiteConfig;
import org.sqlite.jdbc4.JDBC4Connection;

/**
 * A connection whose statements fail at their next row after a timeout. A progress handler counts
 * instructions, and a single LIKE can take 100 ms.
 */
final class InterruptedConnection extends JDBC4Connection {
  /** SQLite forgets an interrupt that falls between two statements. */
  private static final long REPEAT_MILLIS = 50;

  private static final ScheduledThreadPoolExecutor TIMERS =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("index-timeout").daemon().factory());

  static {
    TIMERS.setRemoveOnCancelPolicy(true);
  }

  private final Future<?> timer;

  /** Guarded by this, because an interrupt of a closed connection would use freed memory. */
  private boolean isClosing;

  InterruptedConnection(Path file, SQLiteConfig config, Duration timeout) throws SQLException {
    super(SqliteDatabase.URL_PREFIX + file.toUri(), file.toUri().toString(), config.toProperties());
    timer =
        TIMERS.scheduleWithFixedDelay(
            this::interruptStatement,
            timeout.toMillis() + REPEAT_MILLIS,
            REPEAT_MILLIS,
            MILLISECONDS);
  }

  private synchronized void interruptStatement() {
    try {
      if (!isClosing) {
        getDatabase().interrupt();
      }
    } catch (SQLException e) {
      throw new IllegalStateException("An open connection cannot be interrupted", e);
    }
  }

  @Override
  public void close() throws SQLException {
    synchronized (this) {
      isClosing = true;
    }
    timer.cancel(false);
    super.close();
  }
}
