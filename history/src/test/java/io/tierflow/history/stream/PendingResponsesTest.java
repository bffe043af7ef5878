package io.tierflow.history.stream;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Gap;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.event.Resolved;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingResponsesTest {
  private final PendingResponses pending = new PendingResponses();

  @Test
  void takesTheLaterEventsOfAnInstanceWithTheirPredecessorsInTheSlot() {
    Event start = createEvent(1, 1, 0);
    Event earlierInSlot = createEvent(1, 2, 10);
    Event inOtherSlot = createEvent(2, 3, 10);
    Event end = createEvent(1, 1, 10);
    Event laterInSlot = createEvent(1, 2, 10);
    pending.addResponse(createResponse(start), 0);
    pending.addResponse(createResponse(earlierInSlot, inOtherSlot, end, laterInSlot), 10);

    assertThat(pending.takeUntil(5))
        .containsExactly(createResponse(start), createResponse(earlierInSlot, end));
    assertThat(pending.takeAll()).containsExactly(createResponse(inOtherSlot, laterInSlot));
    assertThat(pending.getSizeBytes()).isZero();
  }

  /** Each event, cursor and gap has the time of its response. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsTheOrderOfSlotsCursorsAndGaps(long seed) {
    Random random = new Random(seed);
    List<Event> added = new ArrayList<>();
    List<ReadResponse> taken = new ArrayList<>();
    for (int time = 1; time <= 300; time++) {
      ReadResponse.Builder response = ReadResponse.newBuilder();
      for (int count = random.nextInt(4); count > 0; count--) {
        response.addEvents(createEvent(random.nextInt(8), random.nextInt(4), time));
      }
      if (random.nextInt(20) == 0) {
        response.getGapBuilder().getCursorBuilder().setCheckpoint(time);
      } else if (random.nextInt(3) == 0) {
        response.setResolved(Resolved.newBuilder().setTimeMillis(time));
      }
      added.addAll(response.getEventsList());
      pending.addResponse(response.build(), time);
      if (random.nextInt(4) == 0) {
        taken.addAll(pending.takeUntil(time - 6));
        assertThat(pending.isEmpty() || pending.getFirstArrivalNanos() > time - 6).isTrue();
      }
    }
    taken.addAll(pending.takeAll());

    List<Event> written = new ArrayList<>();
    for (ReadResponse response : taken) {
      if (response.hasGap()) {
        Gap gap = response.getGap();
        assertThat(written)
            .containsExactlyInAnyOrderElementsOf(
                listUntil(added, gap.getCursor().getCheckpoint() - 1));
      }
      written.addAll(response.getEventsList());
      assertThat(written).containsAll(listUntil(added, response.getResolved().getTimeMillis()));
    }
    assertThat(groupBySlot(written)).isEqualTo(groupBySlot(added));
    assertThat(written).isNotEqualTo(added);
  }

  private static List<Event> listUntil(List<Event> events, long time) {
    return events.stream().filter(event -> event.getTimeMillis() <= time).toList();
  }

  private static Map<Integer, List<Event>> groupBySlot(List<Event> events) {
    return events.stream().collect(groupingBy(event -> Keys.getSlot(event.getInstanceKey())));
  }

  private static Event createEvent(int slot, int counter, long time) {
    return Event.newBuilder()
        .setInstanceKey(Keys.createKey(slot, counter))
        .setTimeMillis(time)
        .build();
  }

  private static ReadResponse createResponse(Event... events) {
    return ReadResponse.newBuilder().addAllEvents(List.of(events)).build();
  }
}
