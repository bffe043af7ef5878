package io.tierflow.gateway.event;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import io.tierflow.protocol.schema.StoredPage;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next part of a stream. Its pages are still encoded, so that the consumer's thread decodes
 * them and no event loop.
 *
 * @param refreshCallbacks of {@link EventReader#refreshSlot}, to run once the batch is processed
 */
public record EventBatch(
    @Nullable Gap gap,
    List<StoredPage> pages,
    @Nullable Resolved resolved,
    List<Runnable> refreshCallbacks) {
  private static final int FIELD_OVERHEAD_BYTES = 8;
  private static final int MAX_EVENT_BYTES_PER_RESPONSE = Limits.BATCH_BYTES / 4;

  /** Returns at least one response. It decodes each on demand, because pages take far less heap. */
  public Iterator<ReadResponse> decodeResponses() {
    PeekingIterator<Event> events =
        Iterators.peekingIterator(
            Iterators.concat(
                Iterators.transform(
                    pages.iterator(), page -> EventPages.decodeEvents(page).iterator())));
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
            return response.build();
          }
          response.addEvents(events.next());
        }
        return (resolved == null ? response : response.setResolved(resolved)).build();
      }
    };
  }
}
