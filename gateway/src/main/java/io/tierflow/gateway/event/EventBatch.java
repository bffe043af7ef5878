package io.tierflow.gateway.event;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import io.tierflow.protocol.schema.StoredPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next part of a stream. Its pages are still encoded, so that the consumer's thread decodes
 * them and no event loop.
 *
 * @param previousResolved the last one that the stream has sent
 * @param refreshCallbacks of {@link EventReader#refreshSlot}, to run once the batch is processed
 */
public record EventBatch(
    @Nullable Gap gap,
    List<StoredPage> pages,
    @Nullable Resolved resolved,
    Resolved previousResolved,
    List<Runnable> refreshCallbacks) {
  private static final int FIELD_OVERHEAD_BYTES = 8;
  private static final int MAX_EVENT_BYTES_PER_RESPONSE = Limits.BATCH_BYTES / 4;

  /**
   * Returns at least one response. It decodes each on demand, because pages take far less heap. A
   * batch can hold minutes of a backlog, so it is sent by checkpoints, and the cursor follows.
   */
  public Iterator<ReadResponse> decodeResponses() {
    List<StoredPage> sortedPages = new ArrayList<>(pages);
    sortedPages.sort(Comparator.comparingLong(page -> page.getPosition().getCheckpoint()));
    PeekingIterator<Event> events =
        Iterators.peekingIterator(
            Iterators.concat(
                Iterators.transform(
                    sortedPages.iterator(), page -> EventPages.decodeEvents(page).iterator())));
    return new Iterator<>() {
      private boolean isFirst = true;

      @Override
      public boolean hasNext() {
        return isFirst || events.hasNext();
      }

      @Override
      public ReadResponse next() {
        ReadResponse.Builder response = ReadResponse.newBuilder();
        if (isFirst && gap != null) {
          response.setGap(gap);
        }
        isFirst = false;
        int sizeBytes = 0;
        while (events.hasNext()) {
          sizeBytes += events.peek().getSerializedSize() + FIELD_OVERHEAD_BYTES;
          if (response.getEventsCount() > 0 && sizeBytes > MAX_EVENT_BYTES_PER_RESPONSE) {
            addCursor(response, events.peek().getCheckpoint() - 1);
            return response.build();
          }
          response.addEvents(events.next());
        }
        return (resolved == null ? response : response.setResolved(resolved)).build();
      }
    };
  }

  private void addCursor(ReadResponse.Builder response, long sentCheckpoint) {
    if (resolved != null && sentCheckpoint > previousResolved.getCursor().getCheckpoint()) {
      Cursor cursor = resolved.getCursor();
      response.setResolved(
          previousResolved.toBuilder()
              .setCursor(
                  cursor.toBuilder()
                      .setCheckpoint(Math.min(sentCheckpoint, cursor.getCheckpoint()))));
    }
  }
}
