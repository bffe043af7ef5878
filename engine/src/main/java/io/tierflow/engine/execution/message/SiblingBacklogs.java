package io.tierflow.engine.execution.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.schema.BacklogHead;
import io.tierflow.engine.schema.BacklogHeads;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.engine.state.message.MessageLog;
import io.tierflow.engine.state.message.Subscriber;
import io.tierflow.engine.state.message.SubscriberGroup;
import io.tierflow.engine.state.message.SubscriberGroups;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a root instance and its called instances the buffered messages of one key in publication
 * order, across names and process ids. A <em>head</em> is the next buffered message of a process in
 * a channel, and the instance that gets it. A delivery yields to each older head of a queue in
 * which its instance waits too, even if a competing instance gets that head. The oldest never
 * yields, so none deadlocks. A key with spilled channels stores its heads, so that a delivery need
 * not read them.
 */
public final class SiblingBacklogs {
  /** The message key of a head whose search the budget has ended. It precedes all others. */
  private static final long UNKNOWN_MESSAGE = 0;

  /** Bounds the reads for one delivery. Beyond it, an instance counts as waiting in every queue. */
  private static final int MAX_VISITED_SUBSCRIBERS = 16;

  /**
   * Below this level, each process id has its own heads, and a called instance counts as a root.
   */
  private static final int MIN_SHARED_FEATURE_LEVEL = 5;

  private final MessageContext execution;
  private @Nullable Map<HeadsId, Heads> headsById;

  /** {@code processId} is empty for the heads of all processes. */
  private record HeadsId(Mailbox mailbox, String processId) {}

  private record QueueId(String name, String processId) {
    QueueId(Channel channel, SubscriberGroup group) {
      this(channel.getName(), group.getProcessId());
    }
  }

  private static final class Heads {
    final Map<QueueId, BacklogHead> byQueue = new LinkedHashMap<>();

    /** The processes whose heads in the inline channels are up to date. */
    final Set<String> loadedProcessIds = new HashSet<>(2);

    final BacklogHeads stored;

    /** Only a called instance relates the heads of two processes. Stays set after its removal. */
    boolean hasCalledInstance;

    Heads(BacklogHeads stored) {
      this.stored = stored;
    }
  }

  public SiblingBacklogs(MessageContext execution) {
    this.execution = execution;
  }

  /**
   * Returns the key of the oldest message that another queue has for {@code subscriber}'s instance.
   * Only an undrained subscriber yields, because its open is resent, which repeats the matching.
   */
  long findOldestKey(Channel channel, SubscriberGroup group, Subscriber subscriber) {
    Heads heads = group.hasUndrainedKeys() ? findHeads(channel, group) : null;
    QueueId oldest = heads == null ? null : findOldestQueue(heads, channel, group, subscriber);
    return heads == null || oldest == null
        ? MessageLog.NO_MESSAGE
        : Objects.requireNonNull(heads.byQueue.get(oldest)).getMessageKey();
  }

  /** Updates the group's head, and queues the matching of each instance's oldest other one. */
  void resumeOldest(Channel channel, SubscriberGroup group) {
    Heads heads = findHeads(channel, group);
    if (heads != null) {
      updateHead(heads, channel, group.getProcessId());
      requestOldest(heads, channel, group);
    }
  }

  /** Queues the matching of the head to which {@code subscriber} yields. */
  void yieldToOldest(Channel channel, SubscriberGroup group, Subscriber subscriber) {
    Heads heads = Objects.requireNonNull(findHeads(channel, group));
    updateHead(heads, channel, group.getProcessId());
    requestHead(
        channel, Objects.requireNonNull(findOldestQueue(heads, channel, group, subscriber)));
  }

  /** Must follow each matching of a group. Only a change resumes others, so matching ends. */
  void onMatched(Channel channel, SubscriberGroup group) {
    Heads heads = findLoadedHeads(channel, group);
    if (heads != null && updateHead(heads, channel, group.getProcessId())) {
      requestOldest(heads, channel, group);
    }
  }

  /** Must follow all matching, and precede saving the channels. */
  public void saveHeads() {
    if (headsById != null) {
      headsById.forEach(this::saveHeads);
    }
  }

  private void saveHeads(HeadsId id, Heads heads) {
    BacklogHeads.Builder record = BacklogHeads.newBuilder();
    if (id.mailbox().maySpillChannels()
        || (heads.hasCalledInstance && hasPagedGroups(id.mailbox()))) {
      record.addAllHeads(heads.byQueue.values());
      Set<String> names =
          heads.byQueue.keySet().stream().map(QueueId::name).collect(Collectors.toSet());
      for (Channel channel : id.mailbox().getInlineChannels()) {
        if (names.contains(channel.getName())) {
          channel.editAttributes().setHadStoredHead(true);
        }
      }
    }
    BacklogHeads updated = record.build();
    if (updated.equals(heads.stored)) {
      return;
    }
    if (updated.getHeadsCount() == 0) {
      execution.getTransaction().delete(createKey(id));
    } else {
      execution.getTransaction().put(createKey(id), updated.toByteString());
    }
  }

  private @Nullable QueueId findOldestQueue(
      Heads heads, Channel channel, SubscriberGroup group, Subscriber subscriber) {
    long instanceKey = getInstanceKey(subscriber);
    QueueId own = new QueueId(channel, group);
    List<Map.Entry<QueueId, BacklogHead>> others =
        heads.byQueue.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(own))
            .filter(entry ->
                entry.getKey().processId().equals(own.processId())
                    || entry.getValue().getIsCalled()
                    || subscriber.isCalled())
            .sorted(Comparator.comparingLong(entry -> entry.getValue().getMessageKey()))
            .toList();
    int visitedCount = 0;
    for (Map.Entry<QueueId, BacklogHead> entry : others) {
      QueueId queue = entry.getKey();
      if (entry.getValue().getInstanceKey() == instanceKey
          || visitedCount >= MAX_VISITED_SUBSCRIBERS) {
        return queue;
      }
      Channel other = channel.getMailbox().getChannel(queue.name());
      visitedCount++;
      long key = other.getGroup(queue.processId()).getFirstSubscriberKey();
      for (; key != 0; key = other.getSubscriber(key).getNextKey()) {
        if (++visitedCount > MAX_VISITED_SUBSCRIBERS
            || getInstanceKey(other.getSubscriber(key)) == instanceKey) {
          return queue;
        }
      }
    }
    return null;
  }

  private void requestHead(Channel channel, QueueId queue) {
    Channel other = channel.getMailbox().getChannel(queue.name());
    execution.getCorrelator().requestMatch(other, other.getGroup(queue.processId()), 0);
  }

  /** Queues the matching of each instance's oldest head. The caller matches {@code group}. */
  private void requestOldest(Heads heads, Channel channel, SubscriberGroup group) {
    if (heads.byQueue.isEmpty()) {
      return;
    }
    Map<Long, Map.Entry<QueueId, BacklogHead>> oldestByInstanceKey = new LinkedHashMap<>();
    for (Map.Entry<QueueId, BacklogHead> entry : heads.byQueue.entrySet()) {
      if (heads.hasCalledInstance || entry.getKey().processId().equals(group.getProcessId())) {
        oldestByInstanceKey.merge(
            entry.getValue().getInstanceKey(),
            entry,
            (first, second) ->
                second.getValue().getMessageKey() < first.getValue().getMessageKey()
                    ? second
                    : first);
      }
    }
    QueueId own = new QueueId(channel, group);
    for (Map.Entry<QueueId, BacklogHead> entry : oldestByInstanceKey.values()) {
      if (!entry.getKey().equals(own)) {
        requestHead(channel, entry.getKey());
      }
    }
  }

  private @Nullable Heads findLoadedHeads(Channel channel, SubscriberGroup group) {
    return headsById == null || channel.isSignal() ? null : headsById.get(createId(channel, group));
  }

  /** Returns null if no other queue can have a head, and no record has to change. */
  private @Nullable Heads findHeads(Channel channel, SubscriberGroup group) {
    Heads heads = findLoadedHeads(channel, group);
    if (channel.isSignal()
        || (heads != null && heads.loadedProcessIds.contains(group.getProcessId()))) {
      return heads;
    }
    Mailbox mailbox = channel.getMailbox();
    boolean mayBeStored = mailbox.maySpillChannels();
    for (Channel other : mailbox.getInlineChannels()) {
      mayBeStored |= other.getAttributes().getHadStoredHead();
    }
    BacklogHead head = isShared() && hasPagedGroups(mailbox) ? findHead(channel, group) : null;
    boolean hasCalledHead = head != null && head.getIsCalled();
    List<SubscriberGroup> siblings = listUndrainedSiblings(channel, group, hasCalledHead);
    if (heads == null && !mayBeStored && !hasCalledHead && siblings.isEmpty()) {
      return null;
    }
    if (mayBeStored && isShared()) {
      execution.getTransaction().prefetchKey(createKey(new HeadsId(mailbox, group.getProcessId())));
    }
    Heads loaded = heads == null ? loadHeads(createId(channel, group), mayBeStored) : heads;
    boolean readsStored = mayBeStored;
    WorkBudget budget = execution.getState().getBudget();
    budget.runRepeatedReads(() -> {
      loadProcess(loaded, mailbox, group.getProcessId(), readsStored);
      for (SubscriberGroup sibling : siblings) {
        loadProcess(loaded, mailbox, sibling.getProcessId(), readsStored);
      }
    });
    return loaded;
  }

  /** Returns the other groups of the inline channels that have undrained subscribers. */
  private List<SubscriberGroup> listUndrainedSiblings(
      Channel channel, SubscriberGroup group, boolean hasCalledHead) {
    List<SubscriberGroup> siblings = new ArrayList<>(0);
    for (Channel other : channel.getMailbox().getInlineChannels()) {
      if (other.isSignal()) {
        continue;
      }
      SubscriberGroups groups = other.getGroups();
      // Reading all pages for each process would be quadratic. So only a called instance with a
      // head does, and stores the heads for its callers.
      boolean listsAll = isShared() && (!groups.isPaged() || hasCalledHead);
      for (int index = 0, count = listsAll ? groups.loadAndCount() : 1; index < count; index++) {
        SubscriberGroup sibling =
            listsAll ? groups.getLoaded(index) : other.findGroup(group.getProcessId());
        if (sibling != null && !sibling.equals(group) && sibling.hasUndrainedKeys()) {
          siblings.add(sibling);
        }
      }
    }
    return siblings;
  }

  private static boolean hasPagedGroups(Mailbox mailbox) {
    for (Channel channel : mailbox.getInlineChannels()) {
      if (channel.getGroups().isPaged()) {
        return true;
      }
    }
    return false;
  }

  private Heads loadHeads(HeadsId id, boolean mayBeStored) {
    BacklogHeads stored = mayBeStored ? readHeads(id) : null;
    Heads heads = new Heads(Objects.requireNonNullElse(stored, BacklogHeads.getDefaultInstance()));
    for (BacklogHead head : heads.stored.getHeadsList()) {
      String processId = isShared() ? head.getProcessId() : id.processId();
      heads.byQueue.put(new QueueId(head.getName(), processId), head);
      heads.hasCalledInstance |= head.getIsCalled();
    }
    if (headsById == null) {
      headsById = new LinkedHashMap<>(2);
    }
    headsById.put(id, heads);
    return heads;
  }

  /** Also moves the heads that the process has stored below the shared level. */
  private void loadProcess(Heads heads, Mailbox mailbox, String processId, boolean mayBeStored) {
    if (!heads.loadedProcessIds.add(processId)) {
      return;
    }
    HeadsId ownId = new HeadsId(mailbox, processId);
    BacklogHeads own = mayBeStored && isShared() && !processId.isEmpty() ? readHeads(ownId) : null;
    if (own != null) {
      execution.getTransaction().delete(createKey(ownId));
      for (BacklogHead head : own.getHeadsList()) {
        heads.byQueue.putIfAbsent(
            new QueueId(head.getName(), processId),
            head.toBuilder().setProcessId(processId).build());
      }
    }
    for (Channel channel : mailbox.getInlineChannels()) {
      if (!channel.isSignal()) {
        updateHead(heads, channel, processId);
      }
    }
  }

  /** Returns whether the head has changed. */
  private boolean updateHead(Heads heads, Channel channel, String processId) {
    SubscriberGroup group = channel.findGroup(processId);
    BacklogHead head = group == null ? null : findHead(channel, group);
    QueueId queue = new QueueId(channel.getName(), processId);
    if (head == null) {
      return heads.byQueue.remove(queue) != null;
    }
    heads.hasCalledInstance |= head.getIsCalled();
    return !head.equals(heads.byQueue.put(queue, head));
  }

  private @Nullable BacklogHead findHead(Channel channel, SubscriberGroup group) {
    long pendingKey = group.getCursor().getPendingSubscriberKey();
    long nextKey = pendingKey == 0 ? group.getFirstSubscriberKey() : pendingKey;
    if (nextKey == 0) {
      return null;
    }
    Subscriber next = channel.getSubscriber(nextKey);
    MessageLog.SearchResult result = channel.getCursor(group).searchFirst(next);
    BufferedMessage message = result.message();
    return result.position() >= next.getOpenPosition()
        ? null
        : BacklogHead.newBuilder()
            .setName(channel.getName())
            .setInstanceKey(getInstanceKey(next))
            .setMessageKey(message == null ? UNKNOWN_MESSAGE : message.getKey())
            .setProcessId(isShared() ? group.getProcessId() : "")
            .setIsCalled(isShared() && next.isCalled())
            .build();
  }

  private long getInstanceKey(Subscriber subscriber) {
    return isShared() ? subscriber.getRootInstanceKey() : subscriber.getProcessInstanceKey();
  }

  private boolean isShared() {
    return execution.getTransaction().getFeatureLevel() >= MIN_SHARED_FEATURE_LEVEL;
  }

  private HeadsId createId(Channel channel, SubscriberGroup group) {
    return new HeadsId(channel.getMailbox(), isShared() ? "" : group.getProcessId());
  }

  private @Nullable BacklogHeads readHeads(HeadsId id) {
    return execution.getState().readRecord(createKey(id), BacklogHeads.parser());
  }

  private static ByteString createKey(HeadsId id) {
    return id.mailbox().startKey(RecordKind.BACKLOG_HEADS).addString(id.processId()).build();
  }
}
