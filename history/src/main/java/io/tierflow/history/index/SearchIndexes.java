package io.tierflow.history.index;

import static io.tierflow.history.store.Column.IS_RESYNCHRONIZING;
import static io.tierflow.history.store.Column.RESOLVED_TIME;
import static io.tierflow.history.store.Column.USED_BYTES;

import io.tierflow.history.store.Database;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.Schema;
import io.tierflow.history.store.Session;
import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the secondary indexes that only searches need exist. Each change costs them several
 * random pages, and their creation only a sort. So while searches are refused anyway, they are
 * dropped once the backlog has cost as much as their creation will, which at most doubles the
 * shortest possible catch-up. See journal/index-catch-up.md.
 */
final class SearchIndexes {
  private static final Logger LOG = LoggerFactory.getLogger(SearchIndexes.class);

  /** Indexing this many of the used bytes anew takes as long as one change of an indexed value. */
  private static final long INDEXED_BYTES_PER_CHANGE = 8 << 10;

  /** For the log of a long transaction, and its copy into the main file. */
  private static final long LONG_TRANSACTION_BYTES = 1L << 30;

  private final Database database;
  private final Session session;
  private final IndexHost host;
  private boolean isComplete;

  /** A drop for the backlog that arose during the creation would cause the same backlog again. */
  private boolean isBehindSinceCreation;

  /** The changes of indexed values in staged batches, since searches were last answered. */
  private long backlogChangeCount;

  SearchIndexes(Database database, Session session, IndexHost host) {
    this.database = database;
    this.session = session;
    this.host = host;
  }

  /** Requires the tables. */
  void loadState() throws SQLException {
    isComplete = Schema.hasSearchIndexes(database, session);
  }

  /** A drop is part of the open transaction, whose {@code status} refuses searches. */
  void onBatchStaged(Row status, long changeCount) throws SQLException {
    if (!database.defersSearchIndexes() || isCurrent(status)) {
      return;
    }
    if (isBehindSinceCreation && status.getNumber(IS_RESYNCHRONIZING) == 0) {
      return;
    }
    backlogChangeCount += changeCount;
    if (backlogChangeCount * INDEXED_BYTES_PER_CHANGE > status.getNumber(USED_BYTES)
        && hasSpaceForCreation(status)
        && Schema.dropSearchIndexes(session)) {
      LOG.info("The history index is behind, and catches up without its search indexes");
      isComplete = false;
    }
  }

  /** Without the indexes, no search waits for a commit. */
  boolean allowsLongTransaction() {
    return !isComplete && host.hasFreeSpace(LONG_TRANSACTION_BYTES);
  }

  /** Call it between transactions. */
  void onCommitted(Row status) throws SQLException {
    if (!isCurrent(status)) {
      return;
    }
    backlogChangeCount = 0;
    isBehindSinceCreation = false;
    if (!isComplete && hasSpaceForCreation(status)) {
      Schema.createSearchIndexes(database, session);
      isComplete = true;
      isBehindSinceCreation = !isCurrent(status);
    }
  }

  private boolean isCurrent(Row status) {
    return status.getNumber(IS_RESYNCHRONIZING) == 0
        && status.getValue(RESOLVED_TIME) instanceof Long completeMillis
        && host.isCurrent(StoredCursor.readPosition(status).build(), completeMillis);
  }

  /**
   * The indexes take about a third of the used bytes, and the largest is also sorted and logged.
   */
  private boolean hasSpaceForCreation(Row status) {
    return host.hasFreeSpace(status.getNumber(USED_BYTES) / 2);
  }
}
