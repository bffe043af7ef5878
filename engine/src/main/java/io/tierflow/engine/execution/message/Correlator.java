package io.tierflow.engine.execution.message;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.start.EventStarts;
import io.tierflow.engine.schema.Delivery;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.OpenSubscription;
import io.tierflow.engine.schema.ReturnedDelivery;
import io.tierflow.engine.schema.StartSubscription;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.ExpiryReversal;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.engine.state.message.MessageLog;
import io.tierflow.engine.state.message.StartLock;
import io.tierflow.engine.state.message.Subscriber;
import io.tierflow.engine.state.message.SubscriberGroup;
import io.tierflow.protocol.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The channel's side of messages and signals: which subscriber or start event gets which message.
 * Changes only queue a group for matching, so that delivering never recurses.
 */
public final class Correlator {
  /** Bounds the search for an older message, which would be quadratic in a fan-out. */
  private static final int MAX_COMPARED_REQUESTS = 16;

  private final MessageContext execution;
  private final Deque<MatchRequest> requests = new ArrayDeque<>(2);

  private final List<Channel> matchedChannels = new ArrayList<>(0);

  /** The message that this transaction published. */
  private long publishedKey;

  /** The start events of that message, by process id. */
  private Map<String, StartSubscription> publishedStarts = Map.of();

  /** Set if the response names the started instance, which must then be in this slot. */
  private boolean startsLocally;

  /** {@code subscriberKey} restricts the matching of a signal group to one subscriber, unless 0. */
  private record MatchRequest(Channel channel, SubscriberGroup group, long subscriberKey) {}

  public Correlator(MessageContext execution) {
    this.execution = execution;
  }

  /** Appends a message or signal to {@code channel} and returns its key. */
  public long publishMessage(Channel channel, BufferedMessage message) {
    new Retention(execution).purgeMessages(channel);
    publishedKey = execution.getTransaction().generateKey();

    long position = channel.getLog().getEndPosition();
    List<StartSubscription> starts = readStartSubscriptions(channel);
    execution.getEventStarts().loadDefinitions(starts);
    publishedStarts = Map.of();
    if (!starts.isEmpty() && !channel.isSignal()) {
      publishedStarts = new LinkedHashMap<>();
      for (StartSubscription start : starts) {
        publishedStarts.put(start.getProcessId(), start);
        SubscriberGroup group = channel.getGroup(start.getProcessId());
        if (group.getStartPosition() == 0) {
          group.setStartPosition(position);
        }
      }
      message.setStartProcessIds(List.copyOf(publishedStarts.keySet()));
    }
    channel.getLog().appendMessage(publishedKey, message);
    if (channel.isSignal()) {
      starts.forEach(
          start -> execution.getEventStarts().startOrDefer(start, channel, message, false));
    }
    new ExpiredMessages(execution, channel).onPublished(position);
    execution.getState().getBudget().chargeBytes(message.getVariables().size());
    for (int index = 0, count = channel.getGroups().loadAndCount(); index < count; index++) {
      SubscriberGroup group = channel.getGroups().getLoaded(index);
      group.setFanOutAgain(group.getFanOutAgain() || channel.isSignal());
      requests.add(new MatchRequest(channel, group, 0));
    }
    return publishedKey;
  }

  /**
   * Makes the TTL of {@code message} count from now, also for the waits and start events that have
   * skipped it. Returns false if it stays expired, because the key's state depends on that.
   */
  public boolean tryRestartTimeToLive(Channel channel, BufferedMessage message) {
    long nowMillis = execution.getTimeMillis();
    if (channel.getUnansweredMessages().isHeld(message)) {
      return true;
    }
    if (message.getExpiryMillis() <= nowMillis
        && !ExpiryReversal.isPossible(channel, message, nowMillis)) {
      return false;
    }
    long position = message.getPosition();
    channel.getLog().restartTimeToLive(position, position + 1, nowMillis);
    long expiryMillis = nowMillis + message.getTimeToLiveMillis();
    for (int index = 0, count = channel.getGroups().loadAndCount(); index < count; index++) {
      SubscriberGroup group = channel.getGroups().getLoaded(index);
      if (channel.getCursor(group).tryRaiseSkippedExpiry(position, expiryMillis)) {
        requestMatch(channel, group, 0);
      }
    }
    for (String processId : message.getStartProcessIds()) {
      SubscriberGroup group = channel.getGroup(processId);
      if (ExpiryReversal.hasStartSkipped(group, position)) {
        group.setStartPosition(position);
        requestMatch(channel, group, 0);
      }
    }
    return true;
  }

  /** Returns the key of the message that this transaction published, or 0. */
  public long getPublishedKey() {
    return publishedKey;
  }

  public void requireLocalStart() {
    startsLocally = true;
  }

  /** Returns whether a message published now would start an instance. */
  public boolean canStartInstance(Channel channel) {
    return readStartSubscriptions(channel).stream()
        .anyMatch(start -> !channel.getMailbox().isStartLocked(start.getProcessId()));
  }

  /**
   * Returns a lock in transition that decides whether a message published now starts an instance.
   * The answer to the publication would show that transition, so the publication must wait.
   */
  public @Nullable StartLock findLockInTransition(Mailbox mailbox, String name) {
    if (!mailbox.hasStartLocks()) {
      return null;
    }
    List<StartSubscription> starts = execution.getState().getDefinitions().getMessageStarts(name);
    if (starts.size() > 1) {
      mailbox.loadStartLocks();
    }
    for (StartSubscription start : starts) {
      StartLock lock = mailbox.findStartLock(start.getProcessId());
      if (lock != null && lock.isInTransition()) {
        return lock;
      }
    }
    return null;
  }

  /**
   * Registers a subscriber unless it is registered, and answers its open when that is due.
   *
   * @param isStartEstimated whether the wait's start was corrected for a difference of the clocks
   */
  public void addSubscriber(
      SubscriptionAddress address, OpenSubscription open, boolean isStartEstimated) {
    Channel channel = getChannel(address);
    SubscriberGroup group = channel.getGroup(address.getProcessId());
    Subscriber subscriber = channel.findSubscriber(address.getKey());
    if (subscriber == null) {
      InstanceRef instance = address.getInstance();
      boolean isEmbeddedHere = instance.getInstanceKey() == channel.getMailbox().getInstanceKey();
      subscriber =
          new Subscriber(
              address.getKey(),
              instance.getInstanceKey(),
              isEmbeddedHere ? "" : instance.getMailboxKey(),
              open.getCalledInstanceKey(),
              open.getWaitStartMillis());
      channel.addSubscriber(group, subscriber, isStartEstimated);
      if (channel.getName().equals(Channel.MAIN_KEY_NAME)) {
        // It gets no message, so it needs no position in a queue.
        channel.endSubscriber(group, subscriber);
      } else if (!channel.isSignal()
          && !Channel.isAnnouncement(channel.getName())
          && execution.getTransaction().getFeatureLevel() >= KeyOrder.MIN_FEATURE_LEVEL) {
        new Deliveries(execution, channel, group).sendBoundToCompetitor(subscriber);
      }
    } else if (!channel.isSignal() && !channel.hasEnded(group, subscriber)) {
      new Deliveries(execution, channel, group).sendBufferedFrom(subscriber);
    }
    if (channel.getName().equals(Channel.MAIN_KEY_NAME)) {
      new Deliveries(execution, channel, group).drainSubscriber(subscriber);
      return;
    }
    if (!channel.isSignal() && !channel.hasEnded(group, subscriber)) {
      group.addUndrainedKey(subscriber.getKey());
    } else if (Keys.getSlot(subscriber.getKey()) != execution.getTransaction().getSlot()) {
      new Deliveries(execution, channel, group).sendOpened(subscriber);
    }
    requestMatch(channel, address);
  }

  /**
   * Removes a subscriber. Of its pending delivery, the messages up to {@code lastAppliedKey} are
   * consumed, and the others are free for the next subscriber.
   */
  public void removeSubscriber(SubscriptionAddress address, long lastAppliedKey) {
    Channel channel = getChannel(address);
    Subscriber subscriber = channel.findSubscriber(address.getKey());
    if (subscriber != null) {
      SubscriberGroup group = channel.getGroup(address.getProcessId());
      new Deliveries(execution, channel, group).settleDelivery(subscriber, lastAppliedKey, true);
      PendingSignals.onRemoved(channel, subscriber);
      AnnouncedWaits.onRemoved(execution, channel);
      channel.removeSubscriber(group, subscriber);
      requestMatch(channel, address);
    }
  }

  /** Consumes the pending messages that a subscriber in another slot has applied. */
  public void onAccepted(SubscriptionAddress address, long lastAppliedKey) {
    Channel channel = getChannel(address);
    Subscriber subscriber = channel.findSubscriber(address.getKey());
    if (subscriber != null) {
      SubscriberGroup group = channel.getGroup(address.getProcessId());
      new Deliveries(execution, channel, group).settleDelivery(subscriber, lastAppliedKey, false);
      requestMatch(channel, address);
    }
  }

  /** Frees the unapplied messages of a buffered delivery, so that matching chooses again. */
  public void onReturned(SubscriptionAddress address, ReturnedDelivery returned) {
    Channel channel = getChannel(address);
    Subscriber subscriber = channel.findSubscriber(address.getKey());
    Deliveries deliveries =
        new Deliveries(execution, channel, channel.getGroup(address.getProcessId()));
    Delivery delivery = deliveries.findDelivery(address.getKey());
    if (subscriber != null
        && delivery != null
        && !delivery.getIsLive()
        && delivery.getSelectionKey() == returned.getSelectionKey()) {
      deliveries.settleDelivery(subscriber, returned.getLastAppliedMessageKey(), true);
      requestMatch(channel, address);
    }
  }

  /** Lets the group's new subscribers drain, because its pending delivery may wait for that. */
  public void onDeferred(SubscriptionAddress address) {
    updateDelivery(address, Deliveries::deferDelivery);
  }

  /** Offers a subscriber the buffered message that it has deferred. */
  public void onResumed(SubscriptionAddress address) {
    updateDelivery(address, Deliveries::repeatDelivery);
  }

  /**
   * Tells the group's undrained subscribers its bound, because its first message waits for another
   * key, whose message may in turn wait for that bound. It requests no match, so it cannot repeat.
   */
  public void broadcastBound(SubscriptionAddress address) {
    Channel channel = getChannel(address);
    if (channel.findSubscriber(address.getKey()) != null) {
      SubscriberGroup group = channel.getGroup(address.getProcessId());
      Deliveries deliveries = new Deliveries(execution, channel, group);
      for (long key : group.listUndrainedKeys()) {
        deliveries.sendBoundToCompetitor(channel.getSubscriber(key));
      }
    }
  }

  /** See {@link ParallelDeliveries}. */
  public void onTrialPassed(SubscriptionAddress address, long selectionKey) {
    Channel channel = getChannel(address);
    new Deliveries(execution, channel, channel.getGroup(address.getProcessId()))
        .getParallelDeliveries()
        .recordPassedTrial(selectionKey);
  }

  private void updateDelivery(
      SubscriptionAddress address, BiConsumer<Deliveries, Subscriber> update) {
    Channel channel = getChannel(address);
    Subscriber subscriber = channel.findSubscriber(address.getKey());
    if (subscriber != null) {
      update.accept(
          new Deliveries(execution, channel, channel.getGroup(address.getProcessId())), subscriber);
      requestMatch(channel, address);
    }
  }

  /**
   * Ends the pending delivery of a subscriber whose close is held. Passing live messages on shows
   * the instance's step, so its last undrained subscription, {@code nextKey}, must be registered.
   */
  public void onEnded(SubscriptionAddress address, long lastAppliedKey, long nextKey) {
    Channel channel = getChannel(address);
    Subscriber subscriber = channel.findSubscriber(address.getKey());
    SubscriberGroup group = channel.getGroup(address.getProcessId());
    Deliveries deliveries = new Deliveries(execution, channel, group);
    Delivery delivery = subscriber == null ? null : deliveries.findDelivery(address.getKey());
    if (subscriber != null
        && delivery != null
        && (!delivery.getIsLive() || group.isUndrained(nextKey))) {
      deliveries.settleDelivery(subscriber, lastAppliedKey, true);
      channel.endSubscriber(group, subscriber);
      // If a late open has recreated the subscriber, no close will follow.
      deliveries.sendOpened(subscriber);
      requestMatch(channel, address);
    }
  }

  /** Must follow all matching. Only matching ends a message's being live. */
  public void resolveLiveMessages() {
    for (int index = 0; index < matchedChannels.size(); index++) {
      LiveMessages.resolveMessages(execution, matchedChannels.get(index));
    }
  }

  public void continueMatching(Channel channel) {
    channel.editAttributes().setMatchScheduled(false);
    execution.getState().getBudget().reserveDelivery();
    for (SubscriberGroup group : channel.getGroups().takeUnmatched()) {
      requestMatch(channel, group, 0);
      if (group.hasUndrainedKeys()) {
        execution.getSiblingBacklogs().resumeOldest(channel, group);
      }
    }
    if (channel.getGroups().hasUnmatched()) {
      scheduleMatch(channel);
    }
  }

  /**
   * Serves one queued request, and the next ones while they defer starts, which leave no step to
   * run. Returns false if there was none.
   */
  public boolean matchNext() {
    if (requests.isEmpty()) {
      return false;
    }
    EventStarts starts = execution.getEventStarts();
    int deferredCount;
    do {
      deferredCount = starts.getDeferredCount();
      serveRequest(requests.remove());
    } while (starts.getDeferredCount() > deferredCount && !requests.isEmpty());
    return true;
  }

  private void serveRequest(MatchRequest request) {
    Channel channel = request.channel();
    SubscriberGroup group = request.group();
    if (!matchedChannels.contains(channel)) {
      matchedChannels.add(channel);
    }
    execution
        .getStartLockTransitions()
        .resumePredecessor(channel.getMailbox(), group.getProcessId());
    boolean isFinished =
        channel.isSignal()
            ? matchSignals(channel, group, request.subscriberKey())
            : matchMessages(channel, group);
    execution.getSiblingBacklogs().onMatched(channel, group);
    if (!isFinished) {
      channel.getGroups().markUnmatched(group);
      scheduleMatch(channel);
    }
  }

  private void scheduleMatch(Channel channel) {
    if (!channel.getAttributes().getMatchScheduled()) {
      channel.editAttributes().setMatchScheduled(true);
      execution.getDueTasks().scheduleMatch(channel);
    }
  }

  private boolean matchMessages(Channel channel, SubscriberGroup group) {
    if (channel.getGroups().isPaged()
        && group.getFirstSubscriberKey() != 0
        && !execution.getState().getBudget().allowsDelivery()) {
      // Reading the subscribers of all groups would exceed the budget many times.
      return false;
    }
    Deliveries deliveries = new Deliveries(execution, channel, group);
    while (group.getFirstSubscriberKey() != 0) {
      if (!requests.isEmpty() && isOlderMessageQueued(deliveries.peekLocalMessageKey())) {
        requests.add(new MatchRequest(channel, group, 0));
        return true;
      }
      Subscriber first = channel.getSubscriber(group.getFirstSubscriberKey());
      if (group.hasUndrainedKeys() && deliveries.isBufferEmpty(first)) {
        group
            .takeUndrainedKeys()
            .forEach(key -> deliveries.drainSubscriber(channel.getSubscriber(key)));
        execution.getSubscriptionBarrier().releaseSettledInstances();
        continue;
      }
      if (group.hasUnfinishedPass() && deliveries.isBufferEmpty(first)) {
        if (!execution.getState().getBudget().allowsDelivery()) {
          return false;
        }
        noteNextUndrained(channel, group);
        continue;
      }
      Deliveries.Outcome outcome = deliveries.deliverNext(first);
      // The budget may have ended the first search just before the second one found no message.
      boolean mayDrain =
          outcome == Deliveries.Outcome.WAITING
              && group.hasUndrainedKeys()
              && group.getCursor().getPendingSubscriberKey() == 0
              && deliveries.isBufferEmpty(first);
      if (outcome != Deliveries.Outcome.DELIVERED && !mayDrain) {
        return outcome == Deliveries.Outcome.WAITING;
      }
    }
    return group.hasSubscribers() || matchStartEvent(channel, group);
  }

  /** Advances the pass that drains the subscribers which the group's record could not list. */
  private static void noteNextUndrained(Channel channel, SubscriberGroup group) {
    if (group.getFanOutKey() == 0) {
      group.setFanOutKey(group.getFirstSubscriberKey());
      group.setFanOutAgain(false);
    }
    group.addUndrainedKey(group.getFanOutKey());
    group.setFanOutKey(channel.getSubscriber(group.getFanOutKey()).getNextKey());
  }

  /**
   * Lets an instance that waits for several names in this slot take its buffered messages in
   * publication order. The request with the oldest message never yields, so matching ends.
   */
  private boolean isOlderMessageQueued(long messageKey) {
    return messageKey != MessageLog.NO_MESSAGE
        && requests.stream()
            .limit(MAX_COMPARED_REQUESTS)
            .filter(other -> !other.channel().isSignal())
            .anyMatch(other ->
                new Deliveries(execution, other.channel(), other.group()).peekLocalMessageKey()
                    < messageKey);
  }

  private boolean matchSignals(Channel channel, SubscriberGroup group, long subscriberKey) {
    Deliveries deliveries = new Deliveries(execution, channel, group);
    if (subscriberKey != 0) {
      boolean isFinished = deliveries.deliverAll(subscriberKey);
      group.setFanOutAgain(group.getFanOutAgain() || !isFinished);
      return isFinished;
    }
    while (group.hasUnfinishedPass()) {
      long key = group.getFanOutKey();
      if (key == 0) {
        group.setFanOutKey(group.getFirstSubscriberKey());
        group.setFanOutAgain(false);
      } else if (!execution.getState().getBudget().allowsDelivery()
          || !deliveries.deliverAll(key)) {
        return false;
      } else if (group.getFanOutKey() == key) {
        group.setFanOutKey(channel.getSubscriber(key).getNextKey());
      }
    }
    return true;
  }

  private boolean matchStartEvent(Channel channel, SubscriberGroup group) {
    String processId = group.getProcessId();
    Mailbox mailbox = channel.getMailbox();
    if (group.getStartPosition() == 0) {
      return true;
    }
    StartLock lock = mailbox.findStartLock(processId);
    if (lock != null) {
      lock.addQueuedChannel(channel.getName());
      if (lock.isHeld()) {
        return true;
      }
    }
    MessageLog log = channel.getLog();
    BufferedMessage message = findStartMessage(channel, group);
    if (message == null) {
      return group.getStartPosition() == 0;
    }
    if (message.getKey() != publishedKey && !execution.getState().getBudget().allowsDelivery()) {
      return false;
    }
    StartSubscription start =
        message.getKey() == publishedKey
            ? publishedStarts.get(processId)
            : findStart(channel, processId);
    if (start == null) {
      execution.getSuspendedStarts().addEntry(execution, channel, processId, message);
      return true;
    }
    Channel older =
        execution.getStartLockTransitions().findOlderStart(channel, processId, message.getKey());
    if (older != null) {
      SubscriberGroup olderGroup = older.getGroup(processId);
      if (!olderGroup.hasSubscribers() && !older.getGroups().isUnmatched(olderGroup)) {
        requestMatch(older, olderGroup, 0);
      }
      // Unless the older message starts an instance, the succession repeats this matching.
      return true;
    }

    group.setStartPosition(message.getPosition() + 1);
    consumeStartMessage(channel, group, message);
    new ExpiredMessages(execution, channel).onConsumed(message.getPosition());
    startByMessage(start, channel, message);
    if (group.getStartPosition() == log.getEndPosition()) {
      group.setStartPosition(0);
    } else {
      requests.add(new MatchRequest(channel, group, 0));
    }
    return true;
  }

  /**
   * Returns the group's oldest message that can start an instance. Without one, the group's start
   * position is 0, unless the budget has ended the search.
   */
  public @Nullable BufferedMessage findStartMessage(Channel channel, SubscriberGroup group) {
    String processId = group.getProcessId();
    long startMillis =
        execution.getStartLockTransitions().getStartMillis(channel.getMailbox(), processId);
    MessageLog log = channel.getLog();
    long livePosition = channel.getLivePosition(group);
    MessageLog.SearchResult result =
        log.searchMessages(
            Math.max(group.getStartPosition(), group.getCursor().getPosition()),
            message ->
                message.getKey() == publishedKey
                    ? publishedStarts.containsKey(processId)
                    : (channel.getUnansweredMessages().expiresAfter(message, startMillis)
                            || (livePosition != 0 && message.getPosition() >= livePosition))
                        && message.getStartProcessIds().contains(processId));
    group.setStartPosition(result.position() < log.getEndPosition() ? result.position() : 0);
    return result.message();
  }

  /** Older messages that could not start an instance stay available to subscribers. */
  private static void consumeStartMessage(
      Channel channel, SubscriberGroup group, BufferedMessage message) {
    MessageLog log = channel.getLog();
    long firstPosition = log.searchMessages(group.getCursor().getPosition(), _ -> true).position();
    long skippedExpiryMillis =
        firstPosition < message.getPosition() ? log.getExpiryBoundMillis(message.getPosition()) : 0;
    channel.getCursor(group).consumeMessage(message.getPosition(), skippedExpiryMillis);
  }

  private void startByMessage(StartSubscription start, Channel channel, BufferedMessage message) {
    Mailbox mailbox = channel.getMailbox();
    boolean hasKey = !mailbox.getCorrelationKey().isEmpty();
    if (hasKey) {
      mailbox.lockStart(start.getProcessId(), message.getKey());
    }
    execution.getEventStarts().startOrDefer(start, channel, message, !hasKey && !startsLocally);
  }

  private @Nullable StartSubscription findStart(Channel channel, String processId) {
    return readStartSubscriptions(channel).stream()
        .filter(start -> start.getProcessId().equals(processId))
        .findFirst()
        .orElse(null);
  }

  private List<StartSubscription> readStartSubscriptions(Channel channel) {
    Definitions definitions = execution.getState().getDefinitions();
    return channel.isSignal()
        ? definitions.readStartSubscriptions(
            RecordKind.SIGNAL_START, channel.getMailbox().getCorrelationKey())
        : definitions.getMessageStarts(channel.getName());
  }

  public void requestMatch(Channel channel, SubscriberGroup group, long subscriberKey) {
    requests.add(new MatchRequest(channel, group, subscriberKey));
  }

  private void requestMatch(Channel channel, SubscriptionAddress address) {
    SubscriberGroup group = channel.getGroup(address.getProcessId());
    requestMatch(channel, group, address.getKey());
    execution.getSiblingBacklogs().resumeOldest(channel, group);
  }

  private Channel getChannel(SubscriptionAddress address) {
    return execution
        .getState()
        .getMailbox(address.getCorrelationKey())
        .getChannel(address.getName());
  }
}
