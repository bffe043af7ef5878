package io.tierflow.engine.execution.message;

import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.MessageLog;
import io.tierflow.engine.state.message.StartLock;
import io.tierflow.engine.state.message.SubscriberGroup;
import org.jspecify.annotations.Nullable;

/**
 * A message is <em>live</em> for a process that had a subscriber at its publication, until that
 * process consumes it or has no subscriber left, and no start of that process is undecided. A live
 * message matches every subscriber, whatever its TTL, and its publication is not answered. Any
 * other retained message is <em>buffered</em>.
 */
public final class LiveMessages {
  private LiveMessages() {}

  /** Returns whether the message with {@code messageKey} is live for some process. */
  public static boolean isLive(Channel channel, long messageKey) {
    return messageKey >= getFirstLiveKey(channel);
  }

  public static HeldAnswers.ChannelId getChannelId(Channel channel) {
    return new HeldAnswers.ChannelId(channel.getName(), channel.getMailbox().getCorrelationKey());
  }

  /** Returns the oldest live message. Every later one is live too. */
  static @Nullable BufferedMessage findFirstLive(Channel channel) {
    return channel.getLog().findMessage(channel.getGroups().getFirstLivePosition());
  }

  /**
   * Buffers the live messages of the processes that have lost their last subscriber, and answers
   * the publications that are no longer live. Must follow all matching.
   */
  static void resolveMessages(TransactionContext execution, Channel channel) {
    for (int index = 0; index < channel.getGroups().getLoadedCount(); index++) {
      SubscriberGroup group = channel.getGroups().getLoaded(index);
      if (group.hasLostSubscriber()) {
        group.setAwaitingStart(tryAwaitStart(execution, channel, group));
        if (!group.isAwaitingStart() && !group.hasSubscribers()) {
          bufferReturnedMessages(execution, channel, group);
        }
      }
    }
    HeldAnswers answers = execution.getServices().holds().getAnswers();
    HeldAnswers.ChannelId channelId = getChannelId(channel);
    if (answers.hasLiveMessages(channelId)) {
      long firstLiveKey = getFirstLiveKey(channel);
      execution
          .getTransaction()
          .runAfterSuccess(() -> answers.releaseMessages(channelId, firstLiveKey));
    }
  }

  /** Starts the TTLs of the held messages that are no longer live. Must follow all matching. */
  static void releaseHeldMessages(TransactionContext execution, Channel channel) {
    long heldPosition = channel.getFirstHeldPosition();
    if (heldPosition == 0) {
      return;
    }
    MessageLog log = channel.getLog();
    long livePosition = Math.min(channel.getGroups().getFirstLivePosition(), log.getEndPosition());
    if (livePosition <= heldPosition) {
      return;
    }
    startTimeToLive(execution, log, heldPosition, livePosition);
    boolean isAnyLive = log.findMessage(livePosition) != null;
    channel.setFirstHeldPosition(isAnyLive ? livePosition : 0);
  }

  /**
   * Starts the TTLs from position {@code start} to {@code end} exclusive. After a delay shorter
   * than an outage they count from the publication, which saves rewriting pages.
   */
  public static void startTimeToLive(
      TransactionContext execution, MessageLog log, long start, long end) {
    BufferedMessage first = log.findMessage(start);
    long nowMillis = execution.getTimeMillis();
    if (first != null
        && nowMillis - first.getPublishTimeMillis() >= SlotCommandTimes.TOLERANCE_MILLIS) {
      log.restartTimeToLive(start, end, nowMillis);
    }
  }

  /** Returns a value above every key if no message is live. */
  public static long getFirstLiveKey(Channel channel) {
    BufferedMessage message = findFirstLive(channel);
    return message == null ? MessageLog.NO_MESSAGE : message.getKey();
  }

  /** Returns true, and makes sure that matching resumes, if a start of the process is undecided. */
  private static boolean tryAwaitStart(
      TransactionContext execution, Channel channel, SubscriberGroup group) {
    StartLock lock = channel.getMailbox().findStartLock(group.getProcessId());
    if (lock == null) {
      return group.getStartPosition() != 0 && channel.getGroups().isUnmatched(group);
    }
    // A start channel takes no publication during a transition, so it cannot wait for ever.
    boolean isUndecided =
        lock.isInTransition()
            && execution
                .getState()
                .getDefinitions()
                .readLatest(group.getProcessId())
                .getStartMessageNamesList()
                .contains(channel.getName());
    if (isUndecided) {
      lock.addWaitingChannel(channel.getName());
    }
    return isUndecided;
  }

  private static void bufferReturnedMessages(
      TransactionContext execution, Channel channel, SubscriberGroup group) {
    MessageLog log = channel.getLog();
    BufferedMessage first = log.findMessage(channel.getGroups().getUnconsumedLivePosition(group));
    if (first != null) {
      log.restartTimeToLive(first.getPosition(), log.getEndPosition(), execution.getTimeMillis());
    }
  }
}
