package io.tierflow.node.history;

import io.tierflow.history.index.FullIndexSink;
import io.tierflow.history.index.IndexFullException;
import io.tierflow.history.index.IndexHost;
import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.history.stream.EventConsumer;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.EventSource;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the cluster's events into one SQLite file, until its thread is interrupted. */
final class IndexWriter implements EventSource, IndexSearches.Writer, Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexWriter.class);

  /** A longer linger saves CPU, and delays each change. See journal/history-cost.md. */
  private static final EventConsumer.Timing TIMING =
      new EventConsumer.Timing(
          Duration.ofSeconds(1),
          Duration.ofMillis(600),
          Duration.ofSeconds(10),
          Duration.ofMinutes(1));

  /**
   * The file has the cursor. The cluster's copy only ends the retention, and each costs an entry.
   */
  private static final Duration ACKNOWLEDGEMENT_INTERVAL = Duration.ofMinutes(1);

  private static final String BACKLOG_ADVICE =
      "It is reading a backlog, or a partition has no leader. If a backlog lasts, lower the history level, search in PostgreSQL, or turn the index off with 'tierflow history set --index-max-bytes 0'";

  private static final String FULL_ADVICE =
      ", the lower of --index-max-bytes and a quarter of the disk. It resumes once enough have ended. Or raise that limit, move it to a larger disk with --index-node, or search in PostgreSQL";

  private record Damage(long readStartNanos, Exception failure) {}

  private final LocalEventSource source;
  private final Path file;
  private final RetentionLimits limits;
  private final IndexProgress progress;
  private final IndexHost host;
  private volatile LocalEventSource.@Nullable LocalStream stream;
  private long nextAcknowledgementNanos = System.nanoTime();
  private volatile @Nullable Damage damage;

  /** Whether the sink is a {@link FullIndexSink}, whose events must stay in the cluster. */
  private boolean isFull;

  IndexWriter(
      LocalEventSource source,
      Path file,
      RetentionLimits limits,
      IndexProgress progress,
      IndexHost host) {
    this.host = host;
    this.progress = progress;
    this.source = source;
    this.file = file;
    this.limits = limits;
  }

  /** No failure of the index stops the node. */
  @Override
  public void run() {
    progress.recordCause(BACKLOG_ADVICE);
    try {
      while (true) {
        copyUntilFailure();
        Thread.sleep(TIMING.idleTimeout());
      }
    } catch (InterruptedException e) {
      LOG.debug("The writer of the history index has stopped");
    }
  }

  private void copyUntilFailure() throws InterruptedException {
    try {
      new EventConsumer(Limits.INDEX_CONSUMER_NAME, this, new SinkFactory(), TIMING).copyEvents();
    } catch (RuntimeException | LinkageError e) {
      LOG.error("The writer of the history index in {} has failed, and starts again", file, e);
      progress.recordCause("Its writer has failed: " + e.getMessage());
    }
  }

  @Override
  public void refreshSlot(int slot, Runnable callback) {
    LocalEventSource.LocalStream current = stream;
    if (current != null) {
      current.refreshSlot(slot, callback);
    }
  }

  /** The writer replaces the file at its next write, which follows within about 5 s. */
  @Override
  public void reportDamage(long startNanos, Exception failure) {
    damage = new Damage(startNanos, failure);
  }

  @Override
  public EventStream openStream(ReadRequest request) {
    LocalEventSource.LocalStream opened = source.openStream(request);
    // A refresh says that the index has the events, which a full one skips.
    stream = isFull ? null : opened;
    return opened;
  }

  @Override
  public void sendAcknowledgement(AcknowledgeRequest request) {
    progress.recordCause(BACKLOG_ADVICE);
    if (source.isDiskNearlyFull() || System.nanoTime() - nextAcknowledgementNanos >= 0) {
      nextAcknowledgementNanos = System.nanoTime() + ACKNOWLEDGEMENT_INTERVAL.toNanos();
      source.acknowledgeCursor(request, _ -> {});
    }
  }

  private final class SinkFactory implements EventSink.Factory {
    private final SqliteDatabase database = new SqliteDatabase(file);

    @Override
    public EventSink openSink() throws IOException {
      Files.createDirectories(file.getParent());
      isFull = false;
      try {
        return new CheckedSink(IndexSink.openSink(database, limits, host));
      } catch (IndexFullException e) {
        isFull = true;
        progress.recordCause(e.getMessage() + FULL_ADVICE);
        return FullIndexSink.openSink(database, limits.maxBytes());
      }
    }

    @Override
    public void onFailure(IOException failure) {
      progress.recordCause(String.valueOf(failure.getMessage()));
      try {
        if (SqliteDatabase.isDamage(failure)) {
          LOG.error(
              "The history index is damaged, and is loaded again: {}",
              database.moveAside(),
              failure);
        } else if (failure instanceof FullIndexSink.GapException) {
          database.deleteFiles();
        }
      } catch (IOException e) {
        LOG.error("The history index {} cannot be replaced", file, e);
      }
    }
  }

  /** Fails once a search has found damage in pages that the writer does not read. */
  private final class CheckedSink implements EventSink {
    private final IndexSink sink;

    /** An earlier read may have seen a former file, or checksums that the opening has discarded. */
    private final long openNanos = System.nanoTime();

    CheckedSink(IndexSink sink) {
      this.sink = sink;
    }

    @Override
    public Cursor getCursor() {
      return sink.getCursor();
    }

    @Override
    public void describeContent(ReadRequest.Builder request) {
      sink.describeContent(request);
    }

    @Override
    public void stageResponses(List<ReadResponse> responses) throws IOException {
      sink.stageResponses(responses);
    }

    @Override
    public boolean allowsLongStaging() {
      return sink.allowsLongStaging();
    }

    @Override
    public void writeResponses(List<ReadResponse> responses) throws IOException {
      Damage reported = damage;
      if (reported != null && reported.readStartNanos() - openNanos > 0) {
        throw new IOException(
            "A search has found the index damaged", reported.failure().getCause());
      }
      sink.writeResponses(responses);
    }

    @Override
    public void close() throws IOException {
      sink.close();
    }
  }
}
