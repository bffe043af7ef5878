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
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.StringTokenizer;

/**
 * The last applied event of each slot. It is written in the transaction that applies the event, so
 * each event is applied once although the stream repeats all that follow the cursor. Thousands
 * change in each transaction, so the table is a log of such changes, which a full copy replaces.
 */
final class SlotPositions {
  private static final int MAX_LOGGED_COUNT = 8 * Slots.COUNT;

  private final String[] eventIds = new String[Slots.COUNT];
  private final BitSet changedSlots = new BitSet();
  private long nextSequenceNumber;
  private long loggedCount;

  SlotPositions() {
    Arrays.fill(eventIds, "");
  }

  void loadPositions(Session session) throws SQLException {
    for (Row row : session.queryRows(Table.POSITION, Sql.createSql("ORDER BY 1"))) {
      for (StringTokenizer words = new StringTokenizer(row.getText(Column.EVENT_IDS));
          words.hasMoreTokens();
          loggedCount++) {
        int slot = Integer.parseInt(words.nextToken());
        eventIds[slot] = words.nextToken();
      }
      nextSequenceNumber = row.getKey() + 1;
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

  /**
   * After a gap, every event that follows its cursor is applied again: the snapshots that repair it
   * can be among them, and a restored cluster may reuse the ids of what it has undone.
   */
  void clearPositions() {
    Arrays.fill(eventIds, "");
    loggedCount = MAX_LOGGED_COUNT;
  }

  void writeChanges(Session session) throws SQLException {
    if (loggedCount >= MAX_LOGGED_COUNT) {
      session.executeUpdate(Sql.formatSql("DELETE FROM %s", Table.POSITION));
      loggedCount = 0;
      changedSlots.set(0, Slots.COUNT);
    }
    StringBuilder text = new StringBuilder();
    for (int slot : changedSlots.stream().toArray()) {
      if (!eventIds[slot].isEmpty()) {
        text.append(slot).append(' ').append(eventIds[slot]).append(' ');
        loggedCount++;
      }
    }
    changedSlots.clear();
    if (!text.isEmpty()) {
      session.executeUpdate(
          Sql.createSql(
              "INSERT INTO " + Table.POSITION + " VALUES (?, ?)",
              nextSequenceNumber++,
              text.toString()));
    }
  }
}
