package io.tierflow.history.store;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteJDBCLoader;

/**
 * The embedded database. It avoids DriverManager, which would load every driver on the class path.
 * See journal/history-store.md for the settings.
 */
public final class SqliteDatabase implements Database {
  private static final Logger LOG = LoggerFactory.getLogger(SqliteDatabase.class);

  static final int PAGE_BYTES = 4096;
  static final int WRITER_CACHE_KIB = 64 << 10;
  private static final int LOG_BYTES = 128 << 20;

  /** A larger value writes a hot page less often, and syncs more at once. */
  private static final int MIN_CHECKPOINT_BYTES = 8 << 20;

  /** The Raft log's fsyncs wait about 1 ms per MiB of a sync. See journal/history-cost.md. */
  private static final int MAX_SYNC_BYTES = 4 << 20;

  private static final int FRAME_BYTES = PAGE_BYTES + 24;

  static final String URL_PREFIX = "jdbc:sqlite:";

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

  /**
   * The driver discards an interrupt while it loads its native library. So call this first on a
   * thread that is stopped by one.
   */
  public static void loadLibrary() {
    try {
      SQLiteJDBCLoader.initialize();
    } catch (Exception | LinkageError e) {
      LOG.warn("SQLite cannot be loaded. Each connection tries again", e);
    }
  }

  public static boolean isDamage(Exception failure) {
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

  /** Makes the main file complete and durable by itself. Requires that it has no writer. */
  public void truncateLog() throws SQLException {
    Connection connection = openWriter();
    try (Session session = new Session(connection)) {
      // A connection's first statement reads the schema, which would lock it within a transaction.
      connection.setAutoCommit(true);
      if ((Long) runCheckpoint(session, "TRUNCATE").getFirst() != 0) {
        throw new SQLException("A search still reads the log of " + file);
      }
    }
  }

  /** Neither may have a writer. After a power loss, this one is whole, in its old or new state. */
  public void replaceWith(SqliteDatabase replacement) throws IOException, SQLException {
    replacement.truncateLog();
    if (Files.exists(file)) {
      truncateLog();
    }
    deleteLog();
    Files.move(replacement.file, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(file.toAbsolutePath().resolveSibling(""))) {
      directory.force(true);
    }
  }

  public void deleteFiles() throws IOException {
    deleteLog();
    Files.deleteIfExists(file);
  }

  private void deleteLog() throws IOException {
    Files.deleteIfExists(Path.of(file + "-shm"));
    Files.deleteIfExists(Path.of(file + "-wal"));
  }

  @Override
  public Connection openWriter() throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setPageSize(PAGE_BYTES);
    config.setCacheSize(-WRITER_CACHE_KIB);
    // A power loss can undo the last commits, together with their cursor, so they are read again.
    config.setSynchronous(SQLiteConfig.SynchronousMode.NORMAL);
    config.setWalAutocheckpoint(0);
    // For sorting. The system's temporary directory can be small or read-only.
    config.setTempStoreDirectory(
        file.toAbsolutePath().resolveSibling("").toString().replace("'", "''"));
    config.setJournalSizeLimit(logBytes);
    config.setBusyTimeout(LOCK_TIMEOUT_MILLIS);
    config.setGetGeneratedKeys(false);
    Connection connection = config.createConnection(URL_PREFIX + file.toUri());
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
    Connection connection = new InterruptedConnection(file, config, timeout);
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

  /** The log restarts only while no search reads it, so overlapping searches would let it grow. */
  @Override
  public void limitLog(Session writer) throws SQLException {
    List<?> frameCounts = runCheckpoint(writer, "NOOP");
    long endBytes = (Long) frameCounts.get(1) * FRAME_BYTES;
    if (endBytes >= Math.min(logBytes, MIN_CHECKPOINT_BYTES)) {
      syncLog((Long) frameCounts.get(2) * FRAME_BYTES, endBytes);
      // TRUNCATE waits for the running searches. New ones start meanwhile.
      runCheckpoint(writer, endBytes > 2L * logBytes ? "TRUNCATE" : "PASSIVE");
    }
  }

  static void setCacheSize(Session writer, int sizeKib) throws SQLException {
    writer.executeUpdate(Sql.formatSql("PRAGMA cache_size = %s", -sizeKib));
  }

  /** Returns whether it was blocked, the frames in the log, and how many the main file has. */
  private static List<?> runCheckpoint(Session writer, String mode) throws SQLException {
    return writer.queryValues(Sql.formatSql("PRAGMA wal_checkpoint(%s)", mode)).getFirst();
  }

  /** Does in parts what a checkpoint would do at once. Only a mapping can sync a range. */
  private void syncLog(long startBytes, long endBytes) throws SQLException {
    try (FileChannel log = FileChannel.open(Path.of(file + "-wal"), READ, WRITE);
        Arena arena = Arena.ofConfined()) {
      MemorySegment frames = log.map(MapMode.READ_WRITE, 0, endBytes, arena);
      for (long offset = startBytes;
          offset + 2 * MAX_SYNC_BYTES < endBytes;
          offset += MAX_SYNC_BYTES) {
        frames.asSlice(offset, MAX_SYNC_BYTES).force();
      }
    } catch (IOException | UncheckedIOException e) {
      throw new SQLException("The log of " + file + " cannot be synced: " + e, e);
    }
  }

  @Override
  public boolean defersSearchIndexes() {
    return true;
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
