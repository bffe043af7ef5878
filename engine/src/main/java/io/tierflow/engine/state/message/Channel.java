package io.tierflow.engine.state.message;

import io.tierflow.engine.codec.KeyBuilder;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.schema.ChannelAttributes;
import io.tierflow.engine.schema.ChannelAttributesOrBuilder;
import io.tierflow.engine.schema.ChannelRef;
import io.tierflow.engine.state.SlotRecords;
import io.tierflow.engine.state.instance.SpillMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The messages of one name and correlation key, and the queues of their subscribers. */
public final class Channel {
  /** The name of a signal channel, whose correlation key is the signal's name. */
  public static final String SIGNAL_NAME = "";

  /** The name of the channel that lists the instances with a main key. It has no messages. */
  public static final String MAIN_KEY_NAME = "\0main";

  /** Precedes a message name in the channel whose subscribers are the timers before its waits. */
  public static final String ANNOUNCEMENT_PREFIX = "\0due:";

  private static final int MAX_INLINE_SUBSCRIBERS = 4;

  /** Opens arrive nearly in order, so a subscriber's position is close to the end of its queue. */
  private static final int MAX_INSERTION_STEPS = 16;

  private static final SpillMap.Layout<Mailbox, Subscriber> SUBSCRIBERS =
      new SpillMap.Layout<>(
          MAX_INLINE_SUBSCRIBERS,
          (_, subscriber) -> subscriber.getKey(),
          (mailbox, key) -> mailbox.startKey(RecordKind.SUBSCRIBER).addLong(key).build(),
          (_, reader) -> Subscriber.decode(reader),
          (_, subscriber, writer) -> subscriber.encode(writer));

  private final SlotRecords state;
  private final Mailbox mailbox;
  private final String name;
  private final RecordSection storedAttributes;
  private final MessageLog log;
  private final RangePages rangePages;
  private final SubscriberGroups groups;
  private final SpillMap<Mailbox, Subscriber> subscribers;

  /** The stored log's {@link #getRetainedPosition}, if the groups are in pages. */
  private final long storedRetainedPosition;

  /** The stored record has version 1 or 2. */
  private final boolean isUpgraded;

  /** A builder once they may differ from {@link #storedAttributes}. */
  private ChannelAttributesOrBuilder attributes;

  private long firstHeldPosition;
  private long unconsumedPosition;

  /** {@link #completeUpgrade} has run in this transaction. */
  private boolean isUpgradeComplete;

  Channel(SlotRecords state, Mailbox mailbox, String name, RecordReader reader) {
    this.state = state;
    this.isUpgraded = reader.getVersion() < 3;
    this.mailbox = mailbox;
    this.name = name;
    this.rangePages = new RangePages(state, mailbox);
    this.storedAttributes = reader.readSection();
    this.attributes =
        storedAttributes.isEmpty()
            ? ChannelAttributes.getDefaultInstance()
            : Records.parseRecord(ChannelAttributes.parser(), storedAttributes.asByteString());
    if (reader.getVersion() >= 4) {
      this.firstHeldPosition = reader.readLong();
      this.unconsumedPosition = reader.readLong();
    } else {
      upgradeAttributes();
    }
    this.groups = new SubscriberGroups(state, this, reader);

    this.subscribers = new SpillMap<>(state, mailbox, SUBSCRIBERS, reader);
    this.log = new MessageLog(state, this, reader);
    if (reader.getVersion() < 2 && !log.isEmpty()) {
      editAttributes().setEarlyAcknowledgedEnd(log.getEndPosition());
      unconsumedPosition = findUnconsumedPosition();
    }
    this.storedRetainedPosition = groups.isPaged() ? getRetainedPosition() : 0;
  }

  public Mailbox getMailbox() {
    return mailbox;
  }

  public String getName() {
    return name;
  }

  public boolean isSignal() {
    return getName().equals(SIGNAL_NAME);
  }

  public ChannelRef getRef() {
    return ChannelRef.newBuilder()
        .setCorrelationKey(mailbox.getCorrelationKey())
        .setName(getName())
        .build();
  }

  /** Returns the attributes for reading. The result may not reflect later edits. */
  public ChannelAttributesOrBuilder getAttributes() {
    return attributes;
  }

  /** Makes the transaction serialize the attributes, which an ordinary message must not need. */
  public ChannelAttributes.Builder editAttributes() {
    if (attributes instanceof ChannelAttributes unchanged) {
      attributes = unchanged.toBuilder();
    }
    return (ChannelAttributes.Builder) attributes;
  }

  /** Returns from where the publications are unanswered, so their TTLs have not begun, or 0. */
  public long getFirstHeldPosition() {
    return firstHeldPosition;
  }

  public void setFirstHeldPosition(long position) {
    firstHeldPosition = position;
  }

  /** Returns from where the messages are neither consumed nor counted as expired, or 0. */
  public long getUnconsumedPosition() {
    return unconsumedPosition;
  }

  public void setUnconsumedPosition(long position) {
    unconsumedPosition = position;
  }

  /** Returns whether this transaction has begun a repair, which needs a task. */
  public boolean hasNewRepair() {
    return isUpgraded && attributes.getRepairPosition() != 0;
  }

  public HiddenPages getHiddenPages() {
    return new HiddenPages(state, this);
  }

  public UnansweredMessages getUnansweredMessages() {
    return new UnansweredMessages(state, this);
  }

  /** Does the part of an upgrade that reads other records. Must precede any change. */
  public void completeUpgrade() {
    if (isUpgradeComplete) {
      return;
    }
    isUpgradeComplete = true;
    if (isUpgraded && groups.getFirstLivePosition() < log.getEndPosition()) {
      firstHeldPosition = groups.getFirstLivePosition();
    }
    if (attributes.getRepairPosition() != 0) {
      getHiddenPages().revealUnpassedPages();
    }
  }

  public MessageLog getLog() {
    return log;
  }

  public SubscriberGroups getGroups() {
    return groups;
  }

  /** Returns the group of a process, which is empty if the process has not used the channel. */
  public SubscriberGroup getGroup(String processId) {
    return groups.getGroup(processId);
  }

  public @Nullable SubscriberGroup findGroup(String processId) {
    return groups.findGroup(processId);
  }

  public boolean hasSubscribers() {
    return getSubscriberCount() > 0;
  }

  public int getSubscriberCount() {
    return subscribers.getSize();
  }

  public Collection<Subscriber> getLoadedSubscribers() {
    return subscribers.getLoadedEntries();
  }

  public @Nullable Subscriber findSubscriber(long key) {
    return subscribers.findEntry(key);
  }

  public void prefetchSubscriber(long key) {
    subscribers.prefetchEntry(key);
  }

  public Subscriber getSubscriber(long key) {
    Subscriber subscriber = findSubscriber(key);
    if (subscriber == null) {
      throw new IllegalStateException("No subscriber " + key);
    }
    return subscriber;
  }

  /** Returns the cursor from which {@code subscriber} consumes. */
  public MessageCursor getCursor(SubscriberGroup group, Subscriber subscriber) {
    return isSignal() ? new MessageCursor(this, subscriber.getCursor()) : getCursor(group);
  }

  /** Returns the cursor that a message channel's subscribers and start events of a group share. */
  public MessageCursor getCursor(SubscriberGroup group) {
    return new MessageCursor(this, group.getCursor());
  }

  /**
   * Returns whether {@code message} is for {@code subscriber}, unless its group has consumed it.
   */
  public boolean isMatch(Subscriber subscriber, BufferedMessage message) {
    return message.getPosition() >= subscriber.getOpenPosition()
        || getUnansweredMessages().expiresAfter(message, subscriber.getWaitStartMillis());
  }

  /** Removes the skipped ranges that are not needed from {@code limitMillis} on. */
  public void purgeRanges(long limitMillis) {
    for (int index = 0, count = groups.loadAndCount(); index < count; index++) {
      rangePages.purgeRanges(
          groups.getLoaded(index).getCursor(),
          limitMillis - ExpiryReversal.RETENTION_MILLIS,
          log.getFirstPosition());
    }
  }

  /**
   * Returns the end of the log when the group last went from no subscriber to one, or 0 if it has
   * had none in this transaction. All its subscribers share that open position.
   */
  public long getLivePosition(SubscriberGroup group) {
    if (group.getFirstSubscriberKey() == 0) {
      return group.livePosition;
    }
    return group.firstOpenPosition == 0
        ? getSubscriber(group.getFirstSubscriberKey()).getOpenPosition()
        : group.firstOpenPosition;
  }

  public static boolean isAnnouncement(String name) {
    return name.startsWith(ANNOUNCEMENT_PREFIX);
  }

  /** Whether no client can publish to the channel {@code name}. */
  public static boolean isReserved(String name) {
    return name.equals(MAIN_KEY_NAME) || isAnnouncement(name);
  }

  /** Inserts a new subscriber behind those of its group that began to wait no later. */
  public void addSubscriber(
      SubscriberGroup group, Subscriber subscriber, boolean isStartEstimated) {
    if (isAnnouncement(name)) {
      subscriber.markAnnouncement();
    }
    long livePosition = isSignal() ? 0 : getLivePosition(group);
    subscriber.openPosition = livePosition == 0 ? log.getEndPosition() : livePosition;
    subscribers.addEntry(subscriber.getKey(), subscriber);
    long previousKey =
        isSignal() ? group.lastSubscriberKey : findPredecessor(group, subscriber, isStartEstimated);
    long nextKey =
        previousKey == 0 ? group.getFirstSubscriberKey() : getSubscriber(previousKey).getNextKey();
    linkSubscribers(group, previousKey, subscriber.getKey());
    linkSubscribers(group, subscriber.getKey(), nextKey);
  }

  /** Takes a subscriber out of its queue. Until its removal, it still keeps messages live. */
  public void endSubscriber(SubscriberGroup group, Subscriber subscriber) {
    linkSubscribers(group, subscriber.previousKey, subscriber.getNextKey());
    if (group.getFanOutKey() == subscriber.getKey()) {
      group.setFanOutKey(subscriber.getNextKey());
    }
    subscriber.previousKey = 0;
    subscriber.nextKey = 0;
    group.removeUndrainedKey(subscriber.getKey());
    group.livePosition = isSignal() ? 0 : subscriber.getOpenPosition();
    group.endedSubscriberCount++;
  }

  public boolean hasEnded(SubscriberGroup group, Subscriber subscriber) {
    return subscriber.previousKey == 0 && group.getFirstSubscriberKey() != subscriber.getKey();
  }

  public void removeSubscriber(SubscriberGroup group, Subscriber subscriber) {
    if (!hasEnded(group, subscriber)) {
      endSubscriber(group, subscriber);
    }
    group.endedSubscriberCount--;
    subscribers.removeEntry(subscriber.getKey());
  }

  /** Drops the groups that carry no information, and returns whether the channel is then empty. */
  boolean removeUnusedState() {
    if (groups.isPaged() && getRetainedPosition() != storedRetainedPosition) {
      groups.loadAndCount();
    }
    long firstPosition = log.getFirstPosition();
    clearPassedBounds(firstPosition);
    for (int index = groups.getLoadedCount() - 1; index >= 0; index--) {
      SubscriberGroup group = groups.getLoaded(index);
      if (!group.hasSubscribers()
          && !group.isAwaitingStart()
          && (log.isEmpty() || isAtOrBefore(group, firstPosition))) {
        rangePages.purgeRanges(group.getCursor(), Long.MAX_VALUE, Long.MAX_VALUE);
        groups.removeLoaded(index);
      }
    }
    return groups.isEmpty()
        && log.isEmpty()
        && attributes.getRepairPosition() == 0
        && attributes.getRequestRecordsUntilMillis() == 0
        && attributes.getPendingCorrelationsCount() == 0
        && attributes.getPendingSignalsCount() == 0;
  }

  /** Starts the key of a record that belongs to this channel. */
  KeyBuilder startKey(RecordKind kind) {
    return mailbox.startKey(kind).addString(name);
  }

  RangePages getRangePages() {
    return rangePages;
  }

  void saveChannel(RecordWriter writer) {
    writer.writeString(name);
    if (writer.getVersion() < 4) {
      editAttributes()
          .setFirstHeldPosition(firstHeldPosition)
          .setUnconsumedPosition(unconsumedPosition);
    }
    if (attributes instanceof ChannelAttributes.Builder edited) {
      writer.writeMessage(edited.build());
    } else {
      writer.writeSection(storedAttributes);
    }
    if (writer.getVersion() >= 4) {
      writer.writeLong(firstHeldPosition);
      writer.writeLong(unconsumedPosition);
    }
    groups.saveGroups(writer);
    subscribers.saveEntries(writer);
    log.saveLog(writer);
  }

  /** Drops the bounds of older releases' messages once none of those is left. */
  private void clearPassedBounds(long firstPosition) {
    if (attributes.getEarlyAcknowledgedEnd() != 0
        && (log.isEmpty() || attributes.getEarlyAcknowledgedEnd() <= firstPosition)) {
      editAttributes().clearEarlyAcknowledgedEnd();
    }
    if (attributes.getLargePageEnd() != 0
        && attributes.getRepairPosition() == 0
        && attributes.getLargePageEnd() <= firstPosition >>> MessageLog.PAGE_BITS) {
      editAttributes().clearLargePageEnd();
    }
  }

  /** Takes the fields out of the attributes that are no longer stored there. */
  private void upgradeAttributes() {
    firstHeldPosition = attributes.getFirstHeldPosition();
    unconsumedPosition = attributes.getUnconsumedPosition();
    editAttributes().clearFirstHeldPosition().clearUnconsumedPosition();
    getUnansweredMessages().migrateVersion3();
  }

  /** Derives the attribute that a record of version 1 lacks. */
  private long findUnconsumedPosition() {
    long position = log.getFirstPosition();
    for (int index = 0; index < groups.getLoadedCount(); index++) {
      position = Math.max(position, groups.getLoaded(index).getCursor().getPosition());
    }
    return isSignal() || position >= log.getEndPosition() ? 0 : position;
  }

  /** A group becomes unused when it changes, or when this does. */
  private long getRetainedPosition() {
    return log.isEmpty() ? 0 : log.getFirstPosition();
  }

  private static boolean isAtOrBefore(SubscriberGroup group, long position) {
    return group.getStartPosition() == 0 && group.getCursor().getPosition() <= position;
  }

  /**
   * Searches from the end of the queue and then from its head. Other calls of the same root
   * instance do not count toward the limit. If both fail, the subscriber goes to the end, and its
   * wait counts from there. Only one with a buffered message, which it could miss there, goes too
   * early. All that it passes then match that message too, so none is settled.
   */
  private long findPredecessor(
      SubscriberGroup group, Subscriber subscriber, boolean isStartEstimated) {
    long key = group.lastSubscriberKey;
    if (key != 0
        && !isAnnouncement(name)
        && hasUncertainOrder(subscriber, getSubscriber(key), isStartEstimated)
        && tryQueueByArrival(group, subscriber, getSubscriber(key))) {
      return key;
    }
    for (int step = 0; step < MAX_INSERTION_STEPS; ) {
      if (key == 0 || !subscriber.waitsLongerThan(getSubscriber(key))) {
        return key;
      }
      step += subscriber.isOrderedByKey(getSubscriber(key)) ? 0 : 1;
      key = getSubscriber(key).previousKey;
    }
    long previousKey = 0;
    key = group.getFirstSubscriberKey();
    for (int step = 0; step < MAX_INSERTION_STEPS; step++) {
      if (subscriber.waitsLongerThan(getSubscriber(key))) {
        return previousKey;
      }
      previousKey = key;
      key = getSubscriber(key).getNextKey();
    }
    if (getCursor(group).searchFirst(subscriber).position() < subscriber.getOpenPosition()) {
      return previousKey;
    }
    subscriber.waitStartMillis = getSubscriber(group.lastSubscriberKey).getWaitStartMillis();
    return group.lastSubscriberKey;
  }

  /** One instance's starts come from one clock, but each estimate includes its open's delay. */
  private static boolean hasUncertainOrder(
      Subscriber subscriber, Subscriber last, boolean isStartEstimated) {
    return subscriber.getRootInstanceKey() != last.getRootInstanceKey()
        || (isStartEstimated && !subscriber.isOrderedByKey(last));
  }

  /**
   * A wait that began within the tolerance queues behind the others, so that no clock decides their
   * order, unless that costs {@code subscriber} its next buffered message.
   */
  private boolean tryQueueByArrival(SubscriberGroup group, Subscriber subscriber, Subscriber last) {
    long ageMillis = state.getTransaction().getTimeMillis() - subscriber.waitStartMillis;
    if (subscriber.waitStartMillis >= last.waitStartMillis
        || ageMillis >= SlotCommandTimes.TOLERANCE_MILLIS) {
      return false;
    }
    MessageLog.SearchResult next = getCursor(group).searchFirst(subscriber);
    boolean keepsMessage =
        next.position() >= subscriber.getOpenPosition()
            || (next.message() != null && isMatch(last, next.message()));
    if (keepsMessage) {
      subscriber.waitStartMillis = last.waitStartMillis;
    }
    return keepsMessage;
  }

  private void linkSubscribers(SubscriberGroup group, long previousKey, long nextKey) {
    if (previousKey == 0) {
      group.firstSubscriberKey = nextKey;
      group.firstOpenPosition = 0;
    } else {
      getSubscriber(previousKey).nextKey = nextKey;
    }
    if (nextKey == 0) {
      group.lastSubscriberKey = previousKey;
    } else {
      getSubscriber(nextKey).previousKey = previousKey;
    }
  }
}
