package io.tierflow.engine.execution.start;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.hold.Holds;
import io.tierflow.engine.schema.HeldClose;
import io.tierflow.engine.schema.InstanceRef;
import io.tierflow.engine.schema.SubscriptionAddress;
import io.tierflow.engine.schema.Succession;
import io.tierflow.engine.state.instance.HeldCloses;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Mailbox;
import io.tierflow.engine.state.message.StartLock;
import io.tierflow.engine.state.message.SubscriberGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes each transition of a {@link StartLock} appear atomic, however many transactions it takes.
 * An instance whose end releases a lock stays unsettled until the successor that a buffered message
 * starts has settled, or none can start. Both are in the lock's slot. A successor that ends
 * unsettled continues the transition, so a chain of any length keeps one ended instance. See
 * journal/successions.md.
 */
public final class StartLockTransitions {
  private final MessageContext execution;

  /** The new holders, in this transaction, of locks for which publications are held. */
  private final List<Long> yieldingHolderKeys = new ArrayList<>(0);

  /** The process whose suspended starts this transaction resumes, or the empty string. */
  private String resumedProcessId = "";

  private long resumeMillis;

  public StartLockTransitions(MessageContext execution) {
    this.execution = execution;
  }

  /** Releases the lock of {@code instance}, which has ended, and lets a message take it. */
  public void releaseLock(Instance instance, String processId) {
    Mailbox mailbox = execution.getState().getMailbox(instance.getPlacementKey());
    StartLock lock = requireNonNull(mailbox.findStartLock(processId));
    lock.release(instance.getKey());
    lock.retainQueuedChannels(
        name -> mailbox.getChannel(name).getGroup(processId).getStartPosition() != 0);
    List<Channel> channels = listStartChannels(mailbox, processId);
    requestStarts(channels, processId);
    if (lock.getPredecessorKey() != 0) {
      loadPredecessor(lock).getClock().advanceTo(instance.getClock().getMillis());
    } else if (channels.isEmpty()) {
      finishTransition(mailbox, lock, 0);
    } else {
      lock.setPredecessorKey(instance.getKey());
      instance
          .editAttributes()
          .getSuccessionBuilder()
          .setCorrelationKey(mailbox.getCorrelationKey())
          .setProcessId(processId);
    }
  }

  /**
   * During a succession, returns the channel of the oldest start message, if that is older than
   * {@code messageKey}, or a channel whose search is unfinished. Other instances' subscribers take
   * their channel's messages, so these do not count.
   */
  public @Nullable Channel findOlderStart(Channel channel, String processId, long messageKey) {
    StartLock lock = channel.getMailbox().findStartLock(processId);
    if (lock == null || lock.getPredecessorKey() == 0) {
      return null;
    }
    Channel oldest = null;
    long oldestKey = messageKey;
    for (Channel other : listStartChannels(channel.getMailbox(), processId)) {
      SubscriberGroup group = other.getGroup(processId);
      if (other.equals(channel)
          || (group.hasSubscribers()
              && findHeldClose(loadPredecessor(lock), List.of(other)) == null)) {
        continue;
      }
      BufferedMessage message = execution.getCorrelator().findStartMessage(other, group);
      if (message == null && group.getStartPosition() != 0) {
        return other;
      }
      if (message != null && message.getKey() < oldestKey) {
        oldest = other;
        oldestKey = message.getKey();
      }
    }
    return oldest;
  }

  /**
   * Returns the time at which a start message must not have expired: the logical time of the
   * instance that has released the lock, the return of its start event, or else the present.
   */
  public long getStartMillis(Mailbox mailbox, String processId) {
    StartLock lock = mailbox.findStartLock(processId);
    if (lock != null && lock.getPredecessorKey() != 0) {
      return loadPredecessor(lock).getClock().getMillis();
    }
    return processId.equals(resumedProcessId) ? resumeMillis : execution.getTimeMillis();
  }

  /** {@code slotMillis} is the time at which a start event of the process has returned. */
  void setResumeMillis(String processId, long slotMillis) {
    resumedProcessId = processId;
    resumeMillis = Math.min(slotMillis, execution.getTimeMillis());
  }

  /** Lets {@link #advanceNext} see the ended instance, if any, that waits for this matching. */
  public void resumePredecessor(Mailbox mailbox, String processId) {
    StartLock lock = mailbox.findStartLock(processId);
    if (lock != null && !lock.isHeld()) {
      loadPredecessor(lock);
    }
  }

  /** Lets the buffered messages of a key start the process, the oldest first. */
  void resumeStarts(Mailbox mailbox, String processId) {
    NavigableMap<Long, Channel> channelsByMessageKey = new TreeMap<>();
    for (Channel channel : listStartChannels(mailbox, processId)) {
      BufferedMessage message =
          execution.getCorrelator().findStartMessage(channel, channel.getGroup(processId));
      if (message != null) {
        channelsByMessageKey.put(message.getKey(), channel);
      }
    }
    requestStarts(List.copyOf(channelsByMessageKey.values()), processId);
  }

  /** Returns whether {@code instance} holds a lock, but is not yet its visible holder. */
  boolean isStarting(Instance instance) {

    return instance.getAttributes().getHoldsStartLock()
        && (instance.isNew() || instance.getAttributes().getStartMessageKey() != 0)
        && getLock(instance).isInTransition();
  }

  /** Held publications precede the next input, which could begin another transition at once. */
  public boolean yieldsToPublications(Instance instance) {
    return !yieldingHolderKeys.isEmpty() && yieldingHolderKeys.contains(instance.getKey());
  }

  /** Ends the transitions of the locks whose new holders have settled. */
  public void releaseSettledStarts() {
    Instance holder;
    while ((holder = findSettledStart()) != null) {
      Mailbox mailbox = execution.getState().getMailbox(holder.getPlacementKey());
      finishTransition(mailbox, getLock(holder), holder.getKey());
    }
  }

  /** Must follow all matching. Returns false if no succession without a successor can advance. */
  public boolean advanceNext() {
    for (int index = 0; index < execution.getState().getLoadedInstanceCount(); index++) {
      Instance instance = execution.getState().getLoadedInstance(index);
      if (instance.getAttributes().hasSuccession() && tryAdvance(instance)) {
        return true;
      }
    }
    return false;
  }

  private boolean tryAdvance(Instance predecessor) {
    Succession succession = predecessor.getAttributes().getSuccession();
    String processId = succession.getProcessId();
    Mailbox mailbox = execution.getState().getMailbox(succession.getCorrelationKey());
    StartLock lock = requireNonNull(mailbox.findStartLock(processId));
    if (lock.isHeld()) {
      return false;
    }
    List<Channel> channels = listStartChannels(mailbox, processId);
    if (channels.stream()
        .anyMatch(channel -> channel.getGroups().isUnmatched(channel.getGroup(processId)))) {
      return false;
    }
    // The instance's own subscriber blocks a start. An earlier close may answer a live message.
    HeldClose close = findHeldClose(predecessor, channels);
    if (close != null) {
      execution.getSubscriptionBarrier().releaseClose(predecessor, close);
      return true;
    }
    // These channels have yielded to an older message, which has started nothing.
    List<Channel> yielded =
        channels.stream().filter(channel -> !channel.getGroup(processId).hasSubscribers()).toList();
    if (!yielded.isEmpty()) {
      requestStarts(yielded, processId);
      return true;
    }

    finishTransition(mailbox, lock, 0);
    return true;
  }

  /** A {@code holderKey} of 0 removes the lock. */
  private void finishTransition(Mailbox mailbox, StartLock lock, long holderKey) {
    if (lock.getPredecessorKey() != 0) {
      loadPredecessor(lock).editAttributes().clearSuccession();
    }
    for (String name : lock.getWaitingChannelNames()) {
      Channel channel = mailbox.getChannel(name);
      execution.getCorrelator().requestMatch(channel, channel.getGroup(lock.getProcessId()), 0);
    }
    Holds holds = execution.getServices().holds();
    long transitionKey = lock.getTransitionKey();
    execution.getTransaction().runAfterSuccess(() -> holds.onTransitionFinished(transitionKey));
    if (holds.getInputs().hasEarlierInput(transitionKey, null)) {
      yieldingHolderKeys.add(holderKey);
    }
    lock.finishTransition(holderKey);
    if (holderKey == 0) {
      mailbox.removeStartLock(lock);
      // The latest version may lack the start events of these channels, whose matching suspends
      // them.
      requestStarts(
          lock.getQueuedChannelNames().stream().map(mailbox::getChannel).toList(),
          lock.getProcessId());
    }
  }

  /** Returns the channels that may hold a message which can start the process. */
  private List<Channel> listStartChannels(Mailbox mailbox, String processId) {
    return execution
        .getState()
        .getDefinitions()
        .readLatest(processId)
        .getStartMessageNamesList()
        .stream()
        .map(mailbox::getChannel)
        .filter(channel -> channel.getGroup(processId).getStartPosition() != 0)
        .toList();
  }

  private Instance loadPredecessor(StartLock lock) {
    InstanceRef ref = InstanceRef.newBuilder().setInstanceKey(lock.getPredecessorKey()).build();
    return requireNonNull(execution.getState().findInstance(ref));
  }

  private StartLock getLock(Instance holder) {
    Mailbox mailbox = execution.getState().getMailbox(holder.getPlacementKey());
    return requireNonNull(mailbox.findStartLock(holder.getRoot().getMessageProcessId()));
  }

  private @Nullable Instance findSettledStart() {
    for (int index = 0; index < execution.getState().getLoadedInstanceCount(); index++) {
      Instance instance = execution.getState().getLoadedInstance(index);
      if (isStarting(instance) && execution.getSubscriptionBarrier().isSettled(instance)) {
        return instance;
      }
    }
    return null;
  }

  private void requestStarts(List<Channel> channels, String processId) {
    for (Channel channel : channels) {
      execution.getCorrelator().requestMatch(channel, channel.getGroup(processId), 0);
    }
  }

  /** Returns the instance's last held close on one of {@code channels}. */
  private static @Nullable HeldClose findHeldClose(Instance instance, List<Channel> channels) {
    return HeldCloses.listCloses(instance).reversed().stream()
        .filter(close ->
            channels.stream().anyMatch(channel -> isSubscribed(close.getSubscription(), channel)))
        .findFirst()
        .orElse(null);
  }

  private static boolean isSubscribed(SubscriptionAddress address, Channel channel) {
    return address.getName().equals(channel.getName())
        && address.getCorrelationKey().equals(channel.getMailbox().getCorrelationKey());
  }
}
