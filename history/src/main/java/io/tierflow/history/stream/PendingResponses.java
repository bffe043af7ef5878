package io.tierflow.history.stream;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.ReadResponse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The responses that a consumer has read but not written. A batch can leave the newest behind, so
 * that the start and the end of a short job reach an index together and change no row. Batches keep
 * the order within each slot, and no cursor or gap overtakes an event.
 */
public final class PendingResponses {
  /** {@code sizeBytes} is that of the response as it arrived. */
  private record Entry(ReadResponse response, long arrivalNanos, int sizeBytes) {}

  private final List<Entry> entries = new ArrayList<>();
  private long sizeBytes;

  public void addResponse(ReadResponse response, long arrivalNanos) {
    entries.add(new Entry(response, arrivalNanos, response.getSerializedSize()));
    sizeBytes += response.getSerializedSize();
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Requires a response. */
  public long getFirstArrivalNanos() {
    return entries.getFirst().arrivalNanos();
  }

  List<ReadResponse> takeAll() {
    return takeFirst(entries.size());
  }

  /** Takes the responses that had arrived at {@code nanos}, and their instances' later events. */
  public List<ReadResponse> takeUntil(long nanos) {
    int count = entries.size();
    while (count > 0
        && entries.get(count - 1).arrivalNanos() - nanos > 0
        && !entries.get(count - 1).response().hasGap()) {
      count--;
    }
    List<ReadResponse> batch = takeFirst(count);
    List<Event> laterEvents = entries.isEmpty() ? List.of() : takeLaterEvents(batch);
    if (!laterEvents.isEmpty()) {
      batch.add(ReadResponse.newBuilder().addAllEvents(laterEvents).build());
    }
    return batch;
  }

  private List<ReadResponse> takeFirst(int count) {
    List<ReadResponse> batch = new ArrayList<>(count + 1);
    for (Entry entry : entries.subList(0, count)) {
      batch.add(entry.response());
      sizeBytes -= entry.sizeBytes();
    }
    entries.subList(0, count).clear();
    return batch;
  }

  /** Goes backwards, because a taken event takes all earlier ones of its slot along. */
  private List<Event> takeLaterEvents(List<ReadResponse> batch) {
    Set<Long> instanceKeys = new HashSet<>();
    for (ReadResponse response : batch) {
      response.getEventsList().forEach(event -> instanceKeys.add(event.getInstanceKey()));
    }
    BitSet takenSlots = new BitSet();
    List<Event> takenEvents = new ArrayList<>();
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      List<Event> keptEvents = new ArrayList<>();
      for (Event event : entry.response().getEventsList().reversed()) {
        int slot = Keys.getSlot(event.getInstanceKey());
        if (takenSlots.get(slot) || instanceKeys.contains(event.getInstanceKey())) {
          takenSlots.set(slot);
          takenEvents.add(event);
        } else {
          keptEvents.add(event);
        }
      }
      ReadResponse rest =
          entry.response().toBuilder().clearEvents().addAllEvents(keptEvents.reversed()).build();
      entries.set(index, new Entry(rest, entry.arrivalNanos(), entry.sizeBytes()));
    }
    return takenEvents.reversed();
  }
}
