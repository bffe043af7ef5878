package io.tierflow.engine.execution.message;

import com.google.protobuf.ByteString;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.schema.BacklogHead;
import io.tierflow.engine.schema.BacklogHeads;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.engine.state.message.MessageLog;
import io.tierflow.engine.state.message.Subscriber;
import io.tierflow.engine.state.message.SubscriberGroup;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives an instance the buffered messages of one key in publication order, across names. A
 * channel's <em>head</em> is the next buffered message of a process, and the instance that gets it.
 * A delivery yields to each older head of a channel in which its instance waits too, even if a
 * competing instance gets that head. The oldest never yields, so none deadlocks. A key with spilled
 * channels stores its heads, so that a delivery need not read them.
 */
public final class SiblingBacklogs {
  /** The message key of a head whose search the budget has ended. It precedes all others. */
  private static final long UNKNOWN_MESSAGE = 0;

  /** Bounds the reads for one delivery. Beyond it, an instance counts as waiting in every queue. */
  private static final int MAX_VISITED_SUBSCRIBERS = 16;

  private final MessageContext execution;
  private @Nullable Map<KeyAndProcess, Heads> headsByProcess;

  private record KeyAndProcess(Mailbox mailbox, String processId) {}

  private record Heads(Map<String, BacklogHead> byName, BacklogHeads stored) {}

  public SiblingBacklogs(MessageContext execution) {
    this.execution = execution;
  }

  /**
   * Returns the key of the oldest message that another name has for {@code subscriber}'s instance.
   * Only an undrained subscriber yields, because its open is resent, which repeats the matching.
   */
  long findOldestKey(Channel channel, SubscriberGroup group, Subscriber subscriber) {
    Heads heads = group.hasUndrainedKeys() ? findHeads(channel, group) : null;
    BacklogHead head = heads == null ? null : findOldestHead(heads, channel, group, subscriber);
    return head == null ? MessageLog.NO_MESSAGE : head.getMessageKey();
  }

  /** Updates the group's head, and queues the matching of each instance's oldest other one. */
  void resumeOldest(Channel channel, SubscriberGroup group) {
    Heads heads = findHeads(channel, group);
    if (heads != null) {
      updateHead(heads, channel, group);
      requestOldest(heads, channel, group.getProcessId());
    }
  }

  /** Queues the matching of the head to which {@code subscriber} yields. */
  void yieldToOldest(Channel channel, SubscriberGroup group, Subscriber subscriber) {
    Heads heads = Objects.requireNonNull(findHeads(channel, group));
    updateHead(heads, channel, group);
    BacklogHead head = Objects.requireNonNull(findOldestHead(heads, channel, group, subscriber));
    requestHead(channel, group.getProcessId(), head);
  }

  /** Must follow each matching of a group. Only a change resumes others, so matching ends. */
  void onMatched(Channel channel, SubscriberGroup group) {
    Heads heads = findLoadedHeads(channel, group);
    if (heads != null && updateHead(heads, channel, group)) {
      requestOldest(heads, channel, group.getProcessId());
    }
  }

  /** Must follow all matching, and precede saving the channels. */
  public void saveHeads() {
    if (headsByProcess != null) {
      headsByProcess.forEach(this::saveHeads);
    }
  }

  private void saveHeads(KeyAndProcess id, Heads heads) {
    BacklogHeads.Builder record = BacklogHeads.newBuilder();
    if (id.mailbox().maySpillChannels()) {
      record.addAllHeads(heads.byName().values());
      for (Channel channel : id.mailbox().getInlineChannels()) {
        if (heads.byName().containsKey(channel.getName())) {
          channel.editAttributes().setHadStoredHead(true);
        }
      }
    }
    BacklogHeads updated = record.build();
    if (updated.equals(heads.stored())) {
      return;
    }
    if (updated.getHeadsCount() == 0) {
      execution.getTransaction().delete(createKey(id));
    } else {
      execution.getTransaction().put(createKey(id), updated.toByteString());
    }
  }

  private static @Nullable BacklogHead findOldestHead(
      Heads heads, Channel channel, SubscriberGroup group, Subscriber subscriber) {
    long instanceKey = subscriber.getProcessInstanceKey();
    List<BacklogHead> others =
        heads.byName().values().stream()
            .filter(head -> !head.getName().equals(channel.getName()))
            .sorted(Comparator.comparingLong(BacklogHead::getMessageKey))
            .toList();
    int visitedCount = 0;
    for (BacklogHead head : others) {
      if (head.getInstanceKey() == instanceKey || visitedCount >= MAX_VISITED_SUBSCRIBERS) {
        return head;
      }
      Channel other = channel.getMailbox().getChannel(head.getName());
      visitedCount++;
      long key = other.getGroup(group.getProcessId()).getFirstSubscriberKey();
      for (; key != 0; key = other.getSubscriber(key).getNextKey()) {
        if (++visitedCount > MAX_VISITED_SUBSCRIBERS
            || other.getSubscriber(key).getProcessInstanceKey() == instanceKey) {
          return head;
        }
      }
    }
    return null;
  }

  private void requestHead(Channel channel, String processId, BacklogHead head) {
    Channel other = channel.getMailbox().getChannel(head.getName());
    execution.getCorrelator().requestMatch(other, other.getGroup(processId), 0);
  }

  /** Queues the matching of each instance's oldest head. The caller matches {@code channel}. */
  private void requestOldest(Heads heads, Channel channel, String processId) {
    if (heads.byName().isEmpty()) {
      return;
    }
    Map<Long, BacklogHead> oldestByInstanceKey = new LinkedHashMap<>();
    for (BacklogHead head : heads.byName().values()) {

      oldestByInstanceKey.merge(
          head.getInstanceKey(),
          head,
          (first, second) -> second.getMessageKey() < first.getMessageKey() ? second : first);
    }
    for (BacklogHead head : oldestByInstanceKey.values()) {
      if (!head.getName().equals(channel.getName())) {
        requestHead(channel, processId, head);
      }
    }
  }

  private @Nullable Heads findLoadedHeads(Channel channel, SubscriberGroup group) {
    return headsByProcess == null || channel.isSignal()
        ? null
        : headsByProcess.get(new KeyAndProcess(channel.getMailbox(), group.getProcessId()));
  }

  /** Returns null if no other channel can have a head, and no record has to change. */
  private @Nullable Heads findHeads(Channel channel, SubscriberGroup group) {
    Heads heads = findLoadedHeads(channel, group);
    if (heads != null || channel.isSignal()) {
      return heads;
    }
    boolean mayBeStored = channel.getMailbox().maySpillChannels();
    boolean hasUndrainedSibling = false;
    for (Channel other : channel.getMailbox().getInlineChannels()) {
      mayBeStored |= other.getAttributes().getHadStoredHead();
      SubscriberGroup sibling =
          mayBeStored || other.equals(channel) ? null : other.findGroup(group.getProcessId());
      hasUndrainedSibling |= sibling != null && sibling.hasUndrainedKeys();
    }
    return mayBeStored || hasUndrainedSibling
        ? loadHeads(new KeyAndProcess(channel.getMailbox(), group.getProcessId()), mayBeStored)
        : null;
  }

  private Heads loadHeads(KeyAndProcess id, boolean mayBeStored) {
    BacklogHeads stored =
        mayBeStored ? execution.getState().readRecord(createKey(id), BacklogHeads.parser()) : null;
    Heads heads =
        new Heads(
            new LinkedHashMap<>(),
            Objects.requireNonNullElse(stored, BacklogHeads.getDefaultInstance()));
    heads.stored().getHeadsList().forEach(head -> heads.byName().put(head.getName(), head));
    for (Channel channel : id.mailbox().getInlineChannels()) {
      if (!channel.isSignal()) {
        updateHead(heads, channel, channel.findGroup(id.processId()));
      }
    }
    if (headsByProcess == null) {
      headsByProcess = new LinkedHashMap<>(2);
    }
    headsByProcess.put(id, heads);
    return heads;
  }

  /** Returns whether the head has changed. */
  private static boolean updateHead(Heads heads, Channel channel, @Nullable SubscriberGroup group) {
    BacklogHead head = group == null ? null : findHead(channel, group);
    return head == null
        ? heads.byName().remove(channel.getName()) != null
        : !head.equals(heads.byName().put(channel.getName(), head));
  }

  private static @Nullable BacklogHead findHead(Channel channel, SubscriberGroup group) {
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
            .setInstanceKey(next.getProcessInstanceKey())
            .setMessageKey(message == null ? UNKNOWN_MESSAGE : message.getKey())
            .build();
  }

  private static ByteString createKey(KeyAndProcess id) {
    return id.mailbox().startKey(RecordKind.BACKLOG_HEADS).addString(id.processId()).build();
  }
}
