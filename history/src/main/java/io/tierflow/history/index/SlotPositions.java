package io.tierflow.history.index;

import io.tierflow.history.store.Column;
import io.tierflow.history.store.Row;
import io.tierflow.history.store.Session;
import io.tierflow.history.store.Sql;
import io.tierflow.history.store.Table;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.event.Event;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last applied event of each slot. It is written in the transaction that applies the event, so
 * each event is applied once although the stream repeats all that follow the cursor.
 */
final class SlotPositions {
  private final String[] eventIds = new String[Slots.COUNT];
  private final BitSet changedSlots = new BitSet();

  SlotPositions() {
    Arrays.fill(eventIds, "");
  }

  void loadPositions(Session session) throws SQLException {
    for (Row row : session.queryRows(Table.POSITION, Sql.createSql(""))) {
      eventIds[(int) row.getKey()] = row.getText(Column.EVENT_ID);
    }
  }

  List<String> getEventIds() {
    return Arrays.stream(eventIds).filter(eventId -> !eventId.isEmpty()).toList();
  }

  /** Returns false if the event has been applied. */
  boolean advancePosition(Event event) {
    int slot = Keys.getSlot(event.getInstanceKey());
    if (event.getId().compareTo(eventIds[slot]) <= 0) {
      return false;
    }
    eventIds[slot] = event.getId();
    changedSlots.set(slot);
    return true;
  }

  /** The stream repeats what a restore has not undone, and may reuse ids of what it has. */
  void clearPositions() {
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      if (!eventIds[slot].isEmpty()) {
        eventIds[slot] = "";
        changedSlots.set(slot);
      }
    }
  }

  void writeChanges(Session session) throws SQLException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    changedSlots.stream()
        .forEach(slot -> rows.add(Arrays.<@Nullable Object>asList((long) slot, eventIds[slot])));
    session.executeBatch(
        "INSERT INTO "
            + Table.POSITION
            + " VALUES (?, ?) ON CONFLICT (slot) DO UPDATE SET event_id = excluded.event_id",
        rows);
    changedSlots.clear();
  }
}
