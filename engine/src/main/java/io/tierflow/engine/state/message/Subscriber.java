package io.tierflow.engine.state.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.schema.InstanceRef;

/** The message's side of a subscription. */
public final class Subscriber {
  private final long key;
  private final long rootInstanceKey;
  private final String mailboxKey;

  /**
   * Equals {@link #rootInstanceKey} in an announcement, whose spilled record has no channel name.
   */
  private long calledInstanceKey;

  private final ConsumerCursor cursor = new ConsumerCursor();
  long waitStartMillis;
  long openPosition;
  long previousKey;
  long nextKey;

  /**
   * Creates a subscriber that is in no channel yet.
   *
   * @param mailboxKey as in {@link InstanceRef}
   * @param calledInstanceKey 0 unless the subscriber is a called instance
   */
  public Subscriber(
      long key,
      long rootInstanceKey,
      String mailboxKey,
      long calledInstanceKey,
      long waitStartMillis) {
    this.key = key;
    this.rootInstanceKey = rootInstanceKey;
    this.mailboxKey = mailboxKey;
    this.calledInstanceKey = calledInstanceKey;
    this.waitStartMillis = waitStartMillis;
  }

  /** Decodes a record of the kind {@link RecordKind#SUBSCRIBER}. */
  public static Subscriber parse(ByteString record) {
    return decode(new RecordReader(RecordSection.of(record)));
  }

  public long getKey() {
    return key;
  }

  public InstanceRef getInstance() {
    return InstanceRef.newBuilder()
        .setInstanceKey(rootInstanceKey)
        .setMailboxKey(mailboxKey)
        .build();
  }

  public long getRootInstanceKey() {
    return rootInstanceKey;
  }

  /** As in {@link InstanceRef}. */
  public String getMailboxKey() {
    return mailboxKey;
  }

  /** Returns the key of the subscriber's process instance, which may be a called one. */
  public long getProcessInstanceKey() {
    return calledInstanceKey == 0 ? rootInstanceKey : calledInstanceKey;
  }

  public boolean isCalled() {
    return calledInstanceKey != 0 && !isAnnouncement();
  }

  /** Whether this stands for a timer before a wait, and not for a wait. */
  public boolean isAnnouncement() {
    return calledInstanceKey == rootInstanceKey;
  }

  void markAnnouncement() {
    calledInstanceKey = rootInstanceKey;
  }

  public long getWaitStartMillis() {
    return waitStartMillis;
  }

  boolean waitsLongerThan(Subscriber other) {
    return isOrderedByKey(other)
        ? getKey() < other.getKey()
        : waitStartMillis < other.waitStartMillis;
  }

  /** One instance's calls can begin to wait at the same time, so their keys order them. */
  boolean isOrderedByKey(Subscriber other) {
    return rootInstanceKey == other.rootInstanceKey && calledInstanceKey != other.calledInstanceKey;
  }

  /** A wait for a signal matches by position alone, so it starts after every expiry. */
  public boolean isForSignal() {
    return waitStartMillis == Long.MAX_VALUE;
  }

  /** Every message from this position on is live, and matches whatever its TTL. */
  public long getOpenPosition() {
    return openPosition;
  }

  public long getNextKey() {
    return nextKey;
  }

  /** Returns the cursor of a signal's subscriber, each of which consumes every signal. */
  public ConsumerCursor getCursor() {
    return cursor;
  }

  static Subscriber decode(RecordReader reader) {
    Subscriber subscriber =
        new Subscriber(
            reader.readKey(),
            reader.readKey(),
            reader.readString(),
            reader.readKey(),
            reader.readLong());
    subscriber.openPosition = reader.readLong();
    subscriber.previousKey = reader.readKey();
    subscriber.nextKey = reader.readKey();
    subscriber.cursor.decode(reader);
    return subscriber;
  }

  void encode(RecordWriter writer) {
    writer.writeKey(key);
    writer.writeKey(rootInstanceKey);
    writer.writeString(mailboxKey);
    writer.writeKey(calledInstanceKey);
    writer.writeLong(waitStartMillis);
    writer.writeLong(openPosition);
    writer.writeKey(previousKey);
    writer.writeKey(nextKey);
    cursor.encode(writer);
  }
}
