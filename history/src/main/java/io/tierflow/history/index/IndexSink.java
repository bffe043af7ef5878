package io.tierflow.history.index;

import static io.tierflow.history.store.Column.RESOLVED_TIME;
import static io.tierflow.history.store.Column.USED_BYTES;
import static io.tierflow.history.store.Column.WRITER_EPOCH;

import io.tierflow.history.store.Database;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.RowChecksums;
import io.tierflow.history.store.Schema;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Writes each batch of events to the index in one transaction with its cursor. */
public final class IndexSink implements EventSink {
  private final Database database;
  private final Session session;
  private final RetentionLimits limits;
  private final Tables tables;
  private final Gaps gaps;
  private final SlotPositions positions = new SlotPositions();
  private final RowChecksums checksums = new RowChecksums();
  private final SearchIndexes searchIndexes;
  private long writerEpoch;

  private Cursor committedCursor = Cursor.getDefaultInstance();

  private IndexSink(Database database, RetentionLimits limits, IndexHost host) throws SQLException {
    this.database = database;
    this.session = new Session(database.openWriter());
    this.limits = limits;
    this.tables = new Tables(session);
    this.gaps = new Gaps(tables);
    this.searchIndexes = new SearchIndexes(database, session, host);
  }

  /** For a writer that does not know whether searches are refused. */
  public static IndexSink openSink(Database database, RetentionLimits limits) throws IOException {
    return openSink(database, limits, (_, _) -> true);
  }

  /**
   * Creates the tables in an empty database. An earlier writer of the database fails at its next
   * write. Fails while the index is full.
   */
  public static IndexSink openSink(Database database, RetentionLimits limits, IndexHost host)
      throws IOException {
    try {
      IndexSink sink = new IndexSink(database, limits, host);
      try {
        sink.acquireDatabase();
        sink.applyRetention();
        return sink;
      } catch (SQLException | IOException | RuntimeException e) {
        sink.close();
        throw e;
      }
    } catch (SQLException e) {
      throw wrapFailure(e);
    }
  }

  private void acquireDatabase() throws SQLException {
    Schema.createTable(database, session, Table.STATUS);
    // The update comes first, because it waits for a transaction of the previous writer.
    session.executeUpdate(
        Sql.formatSql("UPDATE %s SET writer_epoch = writer_epoch + 1", Table.STATUS));
    long version =
        session.queryNumber(Sql.formatSql("SELECT max(format_version) FROM %s", Table.STATUS), 0);
    if (version == 0) {
      for (Table table : Table.values()) {
        Schema.createTable(database, session, table);
      }
      Schema.createTokenView(session);
    } else if (version != Schema.VERSION) {
      throw new PermanentFailureException(
          "The index has format version %d, but this release reads %d. Use the release that wrote it"
              .formatted(version, Schema.VERSION));
    }
    Schema.createAddedTables(database, session);
    RowChecksums.prepareTables(session, version == 0 ? 0 : 1);
    writerEpoch = tables.getStatus().getNumber(WRITER_EPOCH);
    tables.recountAfterOlderWriter(writerEpoch);
    positions.loadPositions(session);
    searchIndexes.loadState();
    commitTransaction();
  }

  @Override
  public Cursor getCursor() {
    return committedCursor;
  }

  /** A page that several staged batches change is written once. */
  @Override
  public void stageResponses(List<ReadResponse> responses) throws IOException {
    try {
      beginTransaction();
      long startCount = tables.getRows().getIndexedChangeCount();
      applyResponses(responses);
      tables.flushChanges();
      searchIndexes.onBatchStaged(
          tables.getStatus(), tables.getRows().getIndexedChangeCount() - startCount);
    } catch (SQLException e) {
      throw wrapFailure(e);
    }
  }

  @Override
  public boolean allowsLongStaging() {
    return searchIndexes.allowsLongTransaction();
  }

  @Override
  public void describeContent(ReadRequest.Builder request) {
    request.addAllLastEventIds(positions.getEventIds());
  }

  @Override
  public void writeResponses(List<ReadResponse> responses) throws IOException {
    try {
      beginTransaction();
      applyResponses(responses);
      // A read after the commit would hold a snapshot, and so the log, until the next write.
      Row status = tables.getStatus();
      checksums.scrubRows(session);
      commitTransaction();
      applyRetention();
      searchIndexes.onCommitted(status);
    } catch (SQLException e) {
      throw wrapFailure(e);
    }
  }

  private void applyResponses(List<ReadResponse> responses) throws SQLException {
    Projection projection = new Projection(tables);
    List<Event> events = new ArrayList<>();
    long snapshotCheckpoint = -1;
    for (ReadResponse response : responses) {
      if (response.hasGap()) {
        projection.applyEvents(events);
        events.clear();
        gaps.finishRepair(snapshotCheckpoint);
        snapshotCheckpoint = -1;
        applyGap(response.getGap());
      }
      for (Event event : response.getEventsList()) {
        if (positions.advancePosition(event)) {
          events.add(event);
        }
      }
      if (response.hasResolved()) {
        Resolved resolved = response.getResolved();
        StoredCursor.writeCursor(tables, resolved.getCursor());
        setResolvedTime(resolved.getTimeMillis());
        snapshotCheckpoint = resolved.getSnapshotCheckpoint();
      }
    }
    projection.applyEvents(events);
    gaps.finishRepair(snapshotCheckpoint);
  }

  private void applyGap(Gap gap) throws SQLException {
    positions.clearPositions();
    gaps.beginRepair(gap);
    StoredCursor.writeCursor(tables, gap.getCursor());
  }

  /** A stream that is catching up has no time. */
  private void setResolvedTime(long timeMillis) throws SQLException {
    if (timeMillis > 0) {
      new Retention(session, tables, limits).recordTimeStep(timeMillis);
      gaps.recordGapEnds(timeMillis);
      tables.getStatus().setNumber(RESOLVED_TIME, timeMillis);
    }
  }

  private void applyRetention() throws SQLException, IOException {
    Retention retention = new Retention(session, tables, limits);
    boolean hasDeletedRows;
    long usedBytes;
    do {
      beginTransaction();
      usedBytes = tables.getStatus().getNumber(USED_BYTES);
      hasDeletedRows = retention.deleteOldestRows();
      commitTransaction();
    } while (hasDeletedRows);
    if (usedBytes > limits.maxBytes()) {
      throw new IndexFullException(usedBytes, limits.maxBytes());
    }
  }

  private void beginTransaction() throws SQLException {
    lockDatabase(session, writerEpoch);
  }

  static void lockDatabase(Session session, long writerEpoch) throws SQLException {
    Sql lock =
        Sql.createSql(
            "UPDATE " + Table.STATUS + " SET writer_epoch = writer_epoch WHERE writer_epoch = ?",
            writerEpoch);
    if (session.executeUpdate(lock) == 0) {
      throw new PermanentFailureException(
          "Another process has begun to write to this index. Run only one per database");
    }
  }

  private void commitTransaction() throws SQLException {
    committedCursor = StoredCursor.readCursor(tables);
    tables.flushChanges();
    positions.writeChanges(session);
    session.commitTransaction();
    database.limitLog(session);
  }

  @Override
  public void close() throws IOException {
    try {
      session.close();
    } catch (SQLException e) {
      throw wrapFailure(e);
    }
  }

  static IOException wrapFailure(SQLException failure) {
    return new IOException("The database of the index failed: " + failure.getMessage(), failure);
  }
}
