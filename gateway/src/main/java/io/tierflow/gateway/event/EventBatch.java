package io.tierflow.gateway.event;

import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import io.tierflow.protocol.schema.StoredPage;
import java.util.ArrayList;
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
  private static final int MAX_EVENT_BYTES_PER_RESPONSE = Limits.BATCH_BYTES - 1024;

  /** Returns at least one response. */
  public List<ReadResponse> decodeResponses() {
    List<ReadResponse> responses = new ArrayList<>();
    ReadResponse.Builder response = ReadResponse.newBuilder();
    if (gap != null) {
      response.setGap(gap);
    }
    int sizeBytes = 0;
    for (StoredPage page : pages) {
      for (Event event : EventPages.decodeEvents(page)) {
        int eventBytes = event.getSerializedSize() + FIELD_OVERHEAD_BYTES;
        if (sizeBytes > 0 && sizeBytes + eventBytes > MAX_EVENT_BYTES_PER_RESPONSE) {
          responses.add(response.build());
          response = ReadResponse.newBuilder();
          sizeBytes = 0;
        }
        response.addEvents(event);
        sizeBytes += eventBytes;
      }
    }
    responses.add((resolved == null ? response : response.setResolved(resolved)).build());
    return responses;
  }
}
