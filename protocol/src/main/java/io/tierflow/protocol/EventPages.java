package io.tierflow.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.schema.EventPage;
import io.tierflow.protocol.schema.PagePosition;
import io.tierflow.protocol.schema.StoredPage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The format of stored events. A transaction writes its events as pages, under its slot, its
 * checkpoint and a generated key. Both numbers only grow within a slot, so the pages are in order,
 * and they fail over and move like all other records. See journal/event-stream.md.
 *
 * <p>A stored event has no id and no checkpoint. One without an instance key has the time, the keys
 * and the process id of the event before it.
 */
public final class EventPages {
  /** The third byte of a page's key. */
  public static final int RECORD_KIND = 0x1D;

  public static final Comparator<PagePosition> ORDER_IN_SLOT =
      Comparator.comparingLong(PagePosition::getCheckpoint)
          .thenComparingLong(PagePosition::getCounter);

  private static final int KEY_BYTES = Short.BYTES + Byte.BYTES + 2 * Long.BYTES;
  private static final HexFormat HEX = HexFormat.of();

  /** The slot, the checkpoint, the counter and the index within the page. */
  private static final Pattern EVENT_ID = Pattern.compile("[0-3][0-9a-f]{31}");

  private EventPages() {}

  public static ByteString createKey(int slot, long checkpoint, long counter) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(KEY_BYTES)
            .putShort((short) slot)
            .put((byte) RECORD_KIND)
            .putLong(checkpoint)
            .putLong(counter)
            .array());
  }

  public static StoredPage createPage(ByteString key, ByteString value) {
    ByteBuffer parts = key.asReadOnlyByteBuffer().slice();
    return StoredPage.newBuilder()
        .setPosition(
            PagePosition.newBuilder()
                .setSlot(parts.getShort(0))
                .setCheckpoint(parts.getLong(KEY_BYTES - 2 * Long.BYTES))
                .setCounter(parts.getLong(KEY_BYTES - Long.BYTES)))
        .setValue(value)
        .build();
  }

  /** Returns the whole events of {@code page}. */
  public static List<Event> decodeEvents(StoredPage page) {
    PagePosition position = page.getPosition();
    String idPrefix =
        HEX.toHexDigits((short) position.getSlot())
            + HEX.toHexDigits(position.getCheckpoint(), 10)
            + HEX.toHexDigits(position.getCounter(), 13);
    List<Event> events = new ArrayList<>();
    for (Event stored : parsePage(page.getValue()).getEventsList()) {
      Event.Builder event =
          stored.toBuilder()
              .setId(idPrefix + HEX.toHexDigits(events.size(), 5))
              .setCheckpoint(position.getCheckpoint());
      if (stored.getInstanceKey() == 0) {
        Event previous = events.getLast();
        event
            .setTimeMillis(previous.getTimeMillis())
            .setInstanceKey(previous.getInstanceKey())
            .setRootInstanceKey(previous.getRootInstanceKey())
            .setDefinitionKey(previous.getDefinitionKey())
            .setProcessId(previous.getProcessId());
      }
      events.add(event.build());
    }
    return events;
  }

  public static int parseSlot(String eventId) {
    return HexFormat.fromHexDigits(eventId, 0, 4);
  }

  /** Returns the page of {@code eventId}, or nothing if that is not the id of an event. */
  public static Optional<PagePosition> parseEventId(String eventId) {
    if (!EVENT_ID.matcher(eventId).matches()) {
      return Optional.empty();
    }
    return Optional.of(
        PagePosition.newBuilder()
            .setSlot(parseSlot(eventId))
            .setCheckpoint(HexFormat.fromHexDigitsToLong(eventId, 4, 14))
            .setCounter(HexFormat.fromHexDigitsToLong(eventId, 14, 27))
            .build());
  }

  private static EventPage parsePage(ByteString value) {
    try {
      return EventPage.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "An event page of " + value.size() + " bytes is malformed", e);
    }
  }
}
