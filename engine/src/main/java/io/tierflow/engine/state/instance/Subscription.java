package io.tierflow.engine.state.instance;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.state.message.Channel;

/**
 * The instance's side of a subscription. A signal has an empty name and its name as correlation
 * key.
 */
public final class Subscription {
  private static final int OWN_KEY_FLAG = 1;
  private static final int UNDRAINED_FLAG = 2;
  private static final int RETURNED_FLAG = 4;
  private static final int COUNTED_FLAG = 8;

  private final long key;
  private final String name;
  private final String correlationKey;
  private long elementKey;
  private int eventIndex;
  private long lastAppliedMessageKey;
  private long minSelectionKey;
  boolean isDrained;

  /** Whether {@link DrainingKeys} counts this subscription. */
  boolean isCounted;

  public Subscription(long key, String name, String correlationKey) {
    this.key = key;
    this.name = name;
    this.correlationKey = correlationKey;
    this.isDrained = name.equals(Channel.SIGNAL_NAME) || Channel.isAnnouncement(name);
  }

  public long getKey() {
    return key;
  }

  public String getName() {
    return name;
  }

  public String getCorrelationKey() {
    return correlationKey;
  }

  /** Returns whether the channel can buffer messages. */
  public boolean isForMessages() {
    return !name.equals(Channel.SIGNAL_NAME) && !Channel.isReserved(name);
  }

  public long getElementKey() {
    return elementKey;
  }

  public int getEventIndex() {
    return eventIndex;
  }

  /** Sets the element that waits, and the event for which it waits. */
  public void setOwner(long elementKey, int eventIndex) {
    this.elementKey = elementKey;
    this.eventIndex = eventIndex;
  }

  /**
   * Returns whether the channel has registered the subscription and has no buffered message left
   * for it. A signal is never buffered, and waits for all registrations itself. No step waits for
   * an announcement.
   */
  public boolean isDrained() {
    return isDrained;
  }

  /** Deliveries up to this key are duplicates. */
  public long getLastAppliedMessageKey() {
    return lastAppliedMessageKey;
  }

  public void setLastAppliedMessageKey(long messageKey) {
    lastAppliedMessageKey = messageKey;
  }

  /** Returns whether the channel may have freed the messages of this buffered delivery. */
  public boolean hasReturned(long selectionKey) {
    return selectionKey < minSelectionKey;
  }

  public void markReturned(long selectionKey) {
    minSelectionKey = Math.max(minSelectionKey, selectionKey + 1);
  }

  static Subscription decode(RecordReader reader, String mailboxKey) {
    long key = reader.readKey();
    String name = reader.readName();
    int flags = reader.readInt();
    Subscription subscription =
        new Subscription(key, name, (flags & OWN_KEY_FLAG) == 0 ? mailboxKey : reader.readString());
    subscription.isDrained = (flags & UNDRAINED_FLAG) == 0;
    subscription.isCounted = (flags & COUNTED_FLAG) != 0;
    subscription.setOwner(reader.readKey(), reader.readInt());
    subscription.lastAppliedMessageKey = reader.readKey();
    subscription.minSelectionKey = (flags & RETURNED_FLAG) == 0 ? 0 : reader.readKey();
    return subscription;
  }

  /** Omits a correlation key that equals {@code mailboxKey}, which the record's key holds. */
  void encode(RecordWriter writer, String mailboxKey) {
    writer.writeKey(key);
    writer.writeString(name);
    boolean hasOwnKey = !correlationKey.equals(mailboxKey);
    writer.writeLong(
        (hasOwnKey ? OWN_KEY_FLAG : 0)
            | (isDrained ? 0 : UNDRAINED_FLAG)
            | (isCounted ? COUNTED_FLAG : 0)
            | (minSelectionKey == 0 ? 0 : RETURNED_FLAG));
    if (hasOwnKey) {
      writer.writeString(correlationKey);
    }
    writer.writeKey(elementKey);
    writer.writeLong(eventIndex);
    writer.writeKey(lastAppliedMessageKey);
    if (minSelectionKey != 0) {
      writer.writeKey(minSelectionKey);
    }
  }
}
