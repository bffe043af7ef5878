package io.tierflow.history.index;

import static io.tierflow.history.store.Column.INSTANCE_KEY;
import static io.tierflow.history.store.Column.IS_RESYNCHRONIZING;
import static io.tierflow.history.store.Column.USED_BYTES;
import static io.tierflow.history.store.Column.WRITER_EPOCH;

import io.tierflow.history.store.Database;
import io.tierflow.history.store.RowCache;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.history.stream.EventSink;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees space in a full index. It reads ahead of the stored cursor, and only deletes the instances
 * that end there, as the size limit would. The cursor stays, so its progress must not be
 * acknowledged, and an {@link IndexSink} later applies all that it has skipped. See
 * journal/full-index.md.
 */
public final class FullIndexSink implements EventSink {
  /** Ends the sink: the index fits its limit again. */
  public static final class ResumableException extends IOException {
    private ResumableException() {
      super("Enough instances have ended, and the index resumes");
    }
  }

  /** Ends the sink: it cannot learn which instances have ended. No ended history is left. */
  public static final class GapException extends IOException {
    private GapException() {
      super("The full index has missed events, and is loaded again");
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(FullIndexSink.class);

  private final Database database;
  private final Session session;
  private final Tables tables;
  private final long maxBytes;
  private long writerEpoch;
  private Cursor cursor = Cursor.getDefaultInstance();

  private FullIndexSink(Database database, long maxBytes) throws SQLException {
    this.database = database;
    this.session = new Session(database.openWriter());
    this.tables = new Tables(session);
    this.maxBytes = maxBytes;
  }

  /** Opens an {@link IndexSink}, or this sink while the index is full. */
  public static EventSink.Factory createFactory(Database database, RetentionLimits limits) {
    return new EventSink.Factory() {
      private boolean hasGap;

      @Override
      public EventSink openSink() throws IOException {
        try {
          return IndexSink.openSink(database, limits);
        } catch (IndexFullException full) {
          LOG.warn("{}. It resumes once enough have ended", full.getMessage());
          if (!hasGap) {
            return FullIndexSink.openSink(database, limits.maxBytes());
          }
          try (FullIndexSink sink = FullIndexSink.openSink(database, limits.maxBytes())) {
            sink.deleteAllInstances();
          }
          hasGap = false;
          return IndexSink.openSink(database, limits);
        }
      }

      @Override
      public void onFailure(IOException failure) {
        hasGap |= failure instanceof GapException;
      }
    };
  }

  /** Searches are refused until the snapshots after the gap have replaced them. */
  private void deleteAllInstances() throws IOException {
    try {
      IndexSink.lockDatabase(session, writerEpoch);
      tables.deleteRows(Table.INSTANCE, Sql.TRUE, INSTANCE_KEY);
      tables.getStatus().setNumber(IS_RESYNCHRONIZING, 1);
      tables.flushChanges();
      session.commitTransaction();
    } catch (SQLException e) {
      throw IndexSink.wrapFailure(e);
    }
  }

  @Override
  public boolean allowsAcknowledgement() {
    return false;
  }

  /** Call it after an {@link IndexFullException}. It fails once another writer has begun. */
  public static FullIndexSink openSink(Database database, long maxBytes) throws IOException {
    try {
      FullIndexSink sink = new FullIndexSink(database, maxBytes);
      try {
        sink.cursor = StoredCursor.readCursor(sink.tables);
        sink.writerEpoch = sink.tables.getStatus().getNumber(WRITER_EPOCH);
        sink.session.commitTransaction();
        return sink;
      } catch (SQLException | RuntimeException e) {
        sink.close();
        throw e;
      }
    } catch (SQLException e) {
      throw IndexSink.wrapFailure(e);
    }
  }

  @Override
  public Cursor getCursor() {
    return cursor;
  }

  /** It resumes only at the end of the stream, because each resumption reads the backlog again. */
  @Override
  public void writeResponses(List<ReadResponse> responses) throws IOException {
    if (responses.stream().anyMatch(ReadResponse::hasGap)) {
      throw new GapException();
    }
    try {
      IndexSink.lockDatabase(session, writerEpoch);
      deleteInstances(
          responses.stream()
              .flatMap(response -> response.getEventsList().stream())
              .filter(event -> event.hasInstance() && Projection.hasEnded(event.getInstance()))
              .toList());
      long usedBytes = tables.getStatus().getNumber(USED_BYTES);
      session.commitTransaction();
      database.limitLog(session);
      if (usedBytes <= maxBytes
          && responses.stream().anyMatch(response -> response.getResolved().getTimeMillis() > 0)) {
        throw new ResumableException();
      }
    } catch (SQLException e) {
      throw IndexSink.wrapFailure(e);
    }
  }

  private void deleteInstances(List<Event> ends) throws SQLException {
    if (ends.isEmpty()) {
      return;
    }
    tables.raiseTruncationTime(ends.stream().mapToLong(Event::getTimeMillis).max().orElseThrow());
    for (List<Long> keys : RowCache.splitKeys(ends.stream().map(Event::getInstanceKey).toList())) {
      tables.deleteRows(
          Table.INSTANCE,
          Sql.formatSql("%s IN %s", INSTANCE_KEY, Sql.createList(keys)),
          INSTANCE_KEY);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      session.close();
    } catch (SQLException e) {
      throw IndexSink.wrapFailure(e);
    }
  }
}
