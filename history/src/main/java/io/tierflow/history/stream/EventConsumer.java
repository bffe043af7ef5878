package io.tierflow.history.stream;

import io.tierflow.history.stream.EventSource.EventStream;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies events from a source to a sink. It holds one batch and reads nothing while the sink is
 * down, so the backlog stays in the cluster. A cursor is acknowledged only after its write.
 */
public final class EventConsumer {
  private static final Logger LOG = LoggerFactory.getLogger(EventConsumer.class);

  /** Parsed events take about seven times as much heap, which each collection copies. */
  private static final int MAX_BATCH_BYTES = 2 << 20;

  /** The batches of a backlog are staged for this many lingers, and then written together. */
  private static final int LINGERS_PER_BACKLOG_WRITE = 4;

  /** It halves the bytes that an index writes for a backlog. See journal/index-catch-up.md. */
  private static final int LINGERS_PER_LONG_STAGING = 16;

  private static final Duration MIN_BACKOFF = Duration.ofMillis(10);

  /**
   * The delays of a consumer.
   *
   * @param linger how long a batch waits for more responses after its first
   * @param minAge a response that is newer than this waits for the next batch; at most {@code
   *     linger}
   * @param maxBackoff the longest delay between attempts
   * @param idleTimeout a stream that is silent for this long is replaced
   */
  public record Timing(
      Duration linger, Duration minAge, Duration maxBackoff, Duration idleTimeout) {
    /** Each batch takes all responses. */
    public Timing(Duration linger, Duration maxBackoff, Duration idleTimeout) {
      this(linger, Duration.ZERO, maxBackoff, idleTimeout);
    }
  }

  private final String name;
  private final EventSource source;
  private final EventSink.Factory sinks;
  private final Timing timing;
  private Duration backoff = MIN_BACKOFF;

  /** Null until a write has included a cursor. It can be ahead of the cluster's copy. */
  private @Nullable Cursor writtenCursor;

  public EventConsumer(String name, EventSource source, EventSink.Factory sinks, Timing timing) {
    this.name = name;
    this.source = source;
    this.sinks = sinks;
    this.timing = timing;
  }

  /** Runs until the thread is interrupted, or throws {@link PermanentFailureException}. */
  public void copyEvents() throws InterruptedException {
    while (true) {
      try (EventSink sink = sinks.openSink();
          EventStream stream = source.openStream(createRequest(sink))) {
        PendingResponses pending = new PendingResponses();
        while (true) {
          copyBatches(stream, pending, sink);
          if (pending.isEmpty()) {
            stream.onResponsesWritten();
          }
          backoff = MIN_BACKOFF;
        }
      } catch (IOException e) {
        LOG.warn("Consumer {} retries in {} ms: {}", name, backoff.toMillis(), e.getMessage());
        sinks.onFailure(e);
        Thread.sleep(backoff);
        backoff = backoff.multipliedBy(2);
        if (backoff.compareTo(timing.maxBackoff()) > 0) {
          backoff = timing.maxBackoff();
        }
      }
    }
  }

  private ReadRequest createRequest(EventSink sink) {
    Cursor storedCursor = sink.getCursor();
    Cursor cursor = storedCursor == null ? writtenCursor : storedCursor;
    ReadRequest.Builder request = ReadRequest.newBuilder().setConsumer(name);
    sink.describeContent(request);
    return (cursor == null ? request : request.setAfter(cursor)).build();
  }

  private void copyBatches(EventStream stream, PendingResponses pending, EventSink sink)
      throws IOException, InterruptedException {
    if (pending.isEmpty() && !pollResponse(stream, timing.idleTimeout().toNanos(), pending)) {
      throw new IOException(
          "The stream sent nothing for " + timing.idleTimeout().toMillis() + " ms");
    }
    long startNanos = pending.getFirstArrivalNanos();
    long lingerNanos = timing.linger().toNanos();
    List<ReadResponse> batch = readBatch(stream, pending, startNanos + lingerNanos);
    Cursor cursor = writtenCursor;
    while (batch.stream().mapToLong(ReadResponse::getSerializedSize).sum() >= MAX_BATCH_BYTES
        && System.nanoTime() - startNanos < getStagingLingers(sink) * lingerNanos) {
      sink.stageResponses(batch);
      cursor = advanceCursor(cursor, batch);
      // After the linger, only a backlog fills the next batch this quickly.
      long waitNanos = Math.max(startNanos + lingerNanos - System.nanoTime(), lingerNanos / 10);
      batch = readBatch(stream, pending, System.nanoTime() + waitNanos);
    }
    sink.writeResponses(batch);
    cursor = advanceCursor(cursor, batch);
    if (cursor != null && !cursor.equals(writtenCursor) && sink.allowsAcknowledgement()) {
      writtenCursor = cursor;
      source.sendAcknowledgement(
          AcknowledgeRequest.newBuilder().setConsumer(name).setCursor(cursor).build());
    }
  }

  private static int getStagingLingers(EventSink sink) {
    return sink.allowsLongStaging() ? LINGERS_PER_LONG_STAGING : LINGERS_PER_BACKLOG_WRITE;
  }

  private List<ReadResponse> readBatch(
      EventStream stream, PendingResponses pending, long deadlineNanos)
      throws InterruptedException {
    try {
      while (pending.getSizeBytes() < MAX_BATCH_BYTES && !stream.isWriteAwaited()) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0 || !pollResponse(stream, remainingNanos, pending)) {
          return pending.takeUntil(System.nanoTime() - timing.minAge().toNanos());
        }
      }
    } catch (IOException e) {
      // The next poll fails again. Writing first lets even short streams advance the cursor.
      LOG.debug("Consumer {} writes before it reconnects: {}", name, e.getMessage());
    }
    return pending.takeAll();
  }

  private static boolean pollResponse(
      EventStream stream, long timeoutNanos, PendingResponses pending)
      throws IOException, InterruptedException {
    ReadResponse response = stream.pollResponse(Duration.ofNanos(timeoutNanos));
    if (response != null) {
      pending.addResponse(response, System.nanoTime());
    }
    return response != null;
  }

  private @Nullable Cursor advanceCursor(@Nullable Cursor start, List<ReadResponse> batch) {
    Cursor cursor = start;
    for (ReadResponse response : batch) {
      if (response.hasGap()) {
        logGap(response.getGap());
        cursor = response.getGap().getCursor();
      }
      if (response.hasResolved()) {
        cursor = response.getResolved().getCursor();
      }
    }
    return cursor;
  }

  private void logGap(Gap gap) {
    if (gap.getCursor().getCheckpoint() > 0) {
      LOG.warn(
          "Consumer {} lacks events up to checkpoint {} ({}). Snapshots of running instances follow",
          name,
          gap.getCursor().getCheckpoint(),
          gap.getCause());
    }
  }
}
