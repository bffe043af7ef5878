package io.tierflow.engine.state.message;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The subscribers of one process id, which compete for messages. They form a doubly linked list,
 * ordered by the time at which they began to wait. A signal channel has one group with an empty id.
 */
public final class SubscriberGroup {
  /**
   * Beyond this many, a pass over the queue drains the others. A subscriber that a late open has
   * recreated needs that, because no resend notes it again.
   */
  private static final int MAX_STORED_UNDRAINED_COUNT = 128;

  private static final int FAN_OUT_AGAIN_FLAG = 1;
  private static final int AWAITING_START_FLAG = 2;

  private final String processId;
  private final ConsumerCursor cursor = new ConsumerCursor();
  long firstSubscriberKey;
  long lastSubscriberKey;

  /** The subscribers that have left the list, and whose close has not arrived. */
  int endedSubscriberCount;

  /**
   * The open position of the subscriber that left the list last, or 0. It outlives the transaction
   * only while there are ended subscribers, or the group {@linkplain #isAwaitingStart awaits a
   * start}.
   */
  long livePosition;

  /** The open position of the first subscriber, or 0 if that must be read. A page stores it. */
  long firstOpenPosition;

  private boolean isAwaitingStart;
  private boolean hasReturnedDelivery;
  private int bufferedBatchLimit = Integer.MAX_VALUE;

  private List<Long> undrainedKeys = List.of();
  private long startPosition;
  private long fanOutKey;
  private boolean fanOutAgain;

  public SubscriberGroup(String processId) {
    this.processId = processId;
  }

  public String getProcessId() {
    return processId;
  }

  public long getFirstSubscriberKey() {
    return firstSubscriberKey;
  }

  /** Counts ended subscribers too. */
  public boolean hasSubscribers() {
    return firstSubscriberKey != 0 || endedSubscriberCount > 0;
  }

  /** Returns whether a subscriber has left the list, and its messages are not yet resolved. */
  public boolean hasLostSubscriber() {
    return livePosition != 0;
  }

  /**
   * Returns whether the messages from the lost subscriber's open position on stay live, because
   * they may start an instance of the process or reach one that is starting.
   */
  public boolean isAwaitingStart() {
    return isAwaitingStart;
  }

  public void setAwaitingStart(boolean isAwaiting) {
    isAwaitingStart = isAwaiting;
  }

  /** Returns whether messages are reserved, or live without a subscriber that can take them. */
  boolean isDelivering() {
    return cursor.getPendingSubscriberKey() != 0
        || isAwaitingStart
        || (hasSubscribers() && firstSubscriberKey == 0);
  }

  /** Returns whether a wait has ended in this transaction without taking its live messages. */
  public boolean hasReturnedDelivery() {
    return hasReturnedDelivery;
  }

  public void setReturnedDelivery(boolean isReturned) {
    hasReturnedDelivery = isReturned;
  }

  /** Returns the most buffered messages that a delivery of this transaction may have. */
  public int getBufferedBatchLimit() {
    return bufferedBatchLimit;
  }

  public void setBufferedBatchLimit(int messageCount) {
    bufferedBatchLimit = messageCount;
  }

  public boolean isUndrained(long subscriberKey) {
    return undrainedKeys.contains(subscriberKey);
  }

  public boolean hasUndrainedKeys() {
    return !undrainedKeys.isEmpty();
  }

  /** Notes a subscriber that waits to learn that the group has no buffered message left. */
  public void addUndrainedKey(long subscriberKey) {
    if (!undrainedKeys.contains(subscriberKey)) {
      undrainedKeys = new ArrayList<>(undrainedKeys);
      undrainedKeys.add(subscriberKey);
    }
  }

  public boolean hasOtherUndrainedKey(long subscriberKey) {
    return undrainedKeys.stream().anyMatch(key -> key != subscriberKey);
  }

  public List<Long> listUndrainedKeys() {
    return List.copyOf(undrainedKeys);
  }

  public List<Long> takeUndrainedKeys() {
    List<Long> keys = undrainedKeys;
    undrainedKeys = List.of();
    return keys;
  }

  void removeUndrainedKey(long subscriberKey) {
    if (hasUndrainedKeys()) {
      undrainedKeys.remove(Long.valueOf(subscriberKey));
    }
  }

  public ConsumerCursor getCursor() {
    return cursor;
  }

  /** Returns a position before which no message can start an instance, or 0 if none can. */
  public long getStartPosition() {
    return startPosition;
  }

  public void setStartPosition(long position) {
    startPosition = position;
  }

  /** Returns the next subscriber of the current pass, which delivers a signal or drains, or 0. */
  public long getFanOutKey() {
    return fanOutKey;
  }

  public void setFanOutKey(long key) {
    fanOutKey = key;
  }

  /** Returns whether another pass over the subscribers must follow the current one. */
  public boolean getFanOutAgain() {
    return fanOutAgain;
  }

  public void setFanOutAgain(boolean isNeeded) {
    fanOutAgain = isNeeded;
  }

  public boolean hasUnfinishedPass() {
    return fanOutKey != 0 || fanOutAgain;
  }

  public static SubscriberGroup decode(RecordReader reader) {
    SubscriberGroup group = new SubscriberGroup(reader.readName());
    group.firstSubscriberKey = reader.readKey();
    group.lastSubscriberKey = reader.readKey();
    group.cursor.decode(reader);
    group.startPosition = reader.readLong();
    group.fanOutKey = reader.readKey();
    int flags = reader.readInt();
    group.fanOutAgain = (flags & FAN_OUT_AGAIN_FLAG) != 0;
    group.isAwaitingStart = (flags & AWAITING_START_FLAG) != 0;
    if (reader.getVersion() >= 2) {
      group.endedSubscriberCount = reader.readInt();
      group.livePosition = group.storesLivePosition() ? reader.readLong() : 0;
      int undrainedCount = reader.readInt();
      group.undrainedKeys = undrainedCount == 0 ? List.of() : new ArrayList<>();
      for (int index = 0; index < undrainedCount; index++) {
        group.undrainedKeys.add(reader.readKey());
      }
    }
    return group;
  }

  public void encode(RecordWriter writer) {
    writer.writeString(processId);
    writer.writeKey(firstSubscriberKey);
    writer.writeKey(lastSubscriberKey);
    cursor.encode(writer);
    writer.writeLong(startPosition);
    writer.writeKey(fanOutKey);
    fanOutAgain |= undrainedKeys.size() > MAX_STORED_UNDRAINED_COUNT;
    writer.writeLong(
        (fanOutAgain ? FAN_OUT_AGAIN_FLAG : 0) | (isAwaitingStart ? AWAITING_START_FLAG : 0));
    writer.writeLong(endedSubscriberCount);
    if (storesLivePosition()) {
      writer.writeLong(livePosition);
    }
    int undrainedCount = Math.min(undrainedKeys.size(), MAX_STORED_UNDRAINED_COUNT);
    writer.writeLong(undrainedCount);
    for (int index = 0; index < undrainedCount; index++) {
      writer.writeKey(undrainedKeys.get(index));
    }
  }

  private boolean storesLivePosition() {
    return endedSubscriberCount > 0 || isAwaitingStart;
  }
}
