package io.tierflow.node.history;

import io.tierflow.history.index.IndexSink;
import io.tierflow.history.index.RetentionLimits;
import io.tierflow.history.store.SqliteDatabase;
import io.tierflow.history.stream.EventConsumer;
import io.tierflow.history.stream.EventSink;
import io.tierflow.history.stream.EventSource;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.ReadRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the cluster's events into one SQLite file, until its thread is interrupted. */
final class IndexWriter implements EventSource, Runnable {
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

  private final LocalEventSource source;
  private final Path file;
  private final RetentionLimits limits;
  private final IndexProgress progress = new IndexProgress(System.nanoTime());
  private volatile LocalEventSource.@Nullable LocalStream stream;
  private long nextAcknowledgementNanos = System.nanoTime();

  IndexWriter(LocalEventSource source, Path file, RetentionLimits limits) {
    this.source = source;
    this.file = file;
    this.limits = limits;
  }

  /** No failure of the index stops the node. */
  @Override
  public void run() {
    try {
      new EventConsumer(Limits.INDEX_CONSUMER_NAME, this, new SinkFactory(), TIMING).copyEvents();
    } catch (InterruptedException e) {
      LOG.debug("The writer of the history index has stopped");
    } catch (RuntimeException | LinkageError e) {
      LOG.error("The history index in {} is no longer updated", file, e);
      progress.recordFailure("Its writer has stopped: " + e.getMessage());
    }
  }

  String describeStall() {
    return progress.describeStall(System.nanoTime());
  }

  /** Runs {@code callback} once the index has all that {@code slot} has committed, if ever. */
  void refreshSlot(int slot, Runnable callback) {
    LocalEventSource.LocalStream current = stream;
    if (current != null) {
      current.refreshSlot(slot, callback);
    }
  }

  @Override
  public EventStream openStream(ReadRequest request) {
    LocalEventSource.LocalStream opened = source.openStream(request);
    stream = opened;
    return opened;
  }

  @Override
  public void sendAcknowledgement(AcknowledgeRequest request) {
    progress.recordAdvance(System.nanoTime());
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
      return IndexSink.openSink(database, limits);
    }

    @Override
    public void onFailure(IOException failure) {
      progress.recordFailure(String.valueOf(failure.getMessage()));
      if (SqliteDatabase.isDamage(failure)) {
        try {
          LOG.error("The history index is damaged, and is loaded again: {}", database.moveAside());
        } catch (IOException e) {
          LOG.error("The damaged history index {} cannot be moved", file, e);
        }
      }
    }
  }
}
