package io.tierflow.history.store;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;

/**
 * The embedded database. It avoids DriverManager, which would load every driver on the class path.
 * See journal/history-store.md for the settings.
 */
public final class SqliteDatabase implements Database {
  static final int PAGE_BYTES = 4096;
  private static final int WRITER_CACHE_KIB = 64 << 10;
  private static final int LOG_BYTES = 128 << 20;

  /**
   * A checkpoint syncs all that was written since the last one, and the Raft log's fsyncs wait
   * behind that for about 1 ms per MiB. See journal/history-cost.md.
   */
  private static final int MAX_CHECKPOINT_BYTES = 8 << 20;

  private static final int LOCK_TIMEOUT_MILLIS = 60_000;
  private static final int INSTRUCTIONS_PER_TIMEOUT_CHECK = 10_000;

  private final Path file;
  private final int logBytes;

  public SqliteDatabase(Path file) {
    this(file, LOG_BYTES);
  }

  /** Searches can extend the write-ahead log to twice {@code logBytes}. */
  SqliteDatabase(Path file, int logBytes) {
    this.file = file;
    this.logBytes = logBytes;
  }

  /** The driver unpacks its native library there, since a temporary directory can forbid that. */
  public static void setLibraryDirectory(Path directory) throws IOException {
    // A killed process leaves its copy, under a random name.
    try (var copies = Files.newDirectoryStream(directory, "sqlite-*libsqlitejdbc*")) {
      for (Path copy : copies) {
        Files.deleteIfExists(copy);
      }
    }
    System.setProperty("org.sqlite.tmpdir", directory.toAbsolutePath().toString());
  }

  public static boolean isDamage(IOException failure) {
    return failure.getCause() instanceof SQLException cause
        && (cause.getErrorCode() == SQLiteErrorCode.SQLITE_CORRUPT.code
            || cause.getErrorCode() == SQLiteErrorCode.SQLITE_NOTADB.code);
  }

  /** Renames the files, replacing those of an earlier call, and returns the new main file. */
  public Path moveAside() throws IOException {
    String newName = file + ".damaged";
    for (String suffix : List.of("-shm", "-wal", "")) {
      Files.deleteIfExists(Path.of(newName + suffix));
      if (Files.exists(Path.of(file + suffix))) {
        Files.move(Path.of(file + suffix), Path.of(newName + suffix));
      }
    }
    return Path.of(newName);
  }

  @Override
  public Connection openWriter() throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setPageSize(PAGE_BYTES);
    config.setCacheSize(-WRITER_CACHE_KIB);
    // A power loss can undo the last commits, together with their cursor, so they are read again.
    config.setSynchronous(SQLiteConfig.SynchronousMode.NORMAL);
    config.setWalAutocheckpoint(Math.min(logBytes, MAX_CHECKPOINT_BYTES) / PAGE_BYTES);
    config.setJournalSizeLimit(logBytes);
    config.setBusyTimeout(LOCK_TIMEOUT_MILLIS);
    config.setGetGeneratedKeys(false);
    Connection connection = openConnection(config);
    // The driver applies its options in no fixed order, and this one would fix the page size.
    try (var statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = WAL");
      connection.setAutoCommit(false);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return connection;
  }

  @Override
  public Connection openReader(Duration timeout) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setReadOnly(true);
    config.setPragma(SQLiteConfig.Pragma.CASE_SENSITIVE_LIKE, "true");
    Connection connection = openConnection(config);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // The write-ahead log grows for as long as a reader holds its snapshot.
    ProgressHandler.setHandler(
        connection,
        INSTRUCTIONS_PER_TIMEOUT_CHECK,
        new ProgressHandler() {
          @Override
          protected int progress() {
            return System.nanoTime() - deadlineNanos > 0 ? 1 : 0;
          }
        });
    connection.setAutoCommit(false);
    return connection;
  }

  private Connection openConnection(SQLiteConfig config) throws SQLException {
    return config.createConnection("jdbc:sqlite:" + file.toUri());
  }

  /** The log restarts only while no search reads it, so overlapping searches would let it grow. */
  @Override
  public void limitLog(Session writer) throws SQLException {
    if (new File(file + "-wal").length() > 2L * logBytes) {
      // It waits for the running searches. New ones start meanwhile.
      writer.queryValues(Sql.createSql("PRAGMA wal_checkpoint(TRUNCATE)"));
    }
  }

  @Override
  public boolean isTimeout(SQLException failure) {
    return failure.getErrorCode() == SQLiteErrorCode.SQLITE_INTERRUPT.code;
  }

  @Override
  public String getTextType() {
    return "TEXT";
  }

  @Override
  public String getTableOptions() {
    return "WITHOUT ROWID";
  }

  @Override
  public String selectListItems(String expression) {
    return "json_each(" + expression + ")";
  }

  @Override
  public Sql disableIndexes(Sql expression) {
    return Sql.formatSql("+(%s)", expression);
  }
}
