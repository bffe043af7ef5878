package io.tierflow.engine.execution;

import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.state.BufferedMessage;
import io.tierflow.engine.state.Channel;
import io.tierflow.engine.state.SubscriberGroup;
import org.jspecify.annotations.Nullable;

/**
 * A message is <em>live</em> for a process that had a subscriber at its publication, until that
 * process consumes it or has no subscriber left. A live message matches every subscriber, whatever
 * its TTL, and its publication is not answered. Any other retained message is <em>buffered</em>.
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
    BufferedMessage first = null;
    for (SubscriberGroup group : channel.getGroups()) {
      BufferedMessage message =
          group.hasSubscribers() && !channel.isSignal() ? findUnconsumed(channel, group) : null;
      if (message != null && (first == null || message.getKey() < first.getKey())) {
        first = message;
      }
    }
    return first;
  }

  /**
   * Buffers the live messages of the processes that have lost their last subscriber, and answers
   * the publications that are no longer live. Must follow all matching.
   */
  static void resolveMessages(Execution execution, Channel channel) {
    for (SubscriberGroup group : channel.getGroups()) {
      BufferedMessage returned = group.hasSubscribers() ? null : findUnconsumed(channel, group);
      if (returned != null) {
        long endPosition = channel.getLog().getEndPosition();
        channel
            .getLog()
            .restartTimeToLive(returned.getPosition(), endPosition, execution.getTimeMillis());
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

  /** Returns a value above every key if no message is live. */
  public static long getFirstLiveKey(Channel channel) {
    BufferedMessage message = findFirstLive(channel);
    return message == null ? Deliveries.NO_MESSAGE : message.getKey();
  }

  /**
   * Returns the group's first unconsumed message among those published while it had subscribers.
   */
  private static @Nullable BufferedMessage findUnconsumed(Channel channel, SubscriberGroup group) {
    long cursorPosition = group.getCursor().getPosition();
    long livePosition =
        cursorPosition < channel.getLog().getEndPosition() ? channel.getLivePosition(group) : 0;
    return livePosition == 0
        ? null
        : channel.getLog().findMessage(Math.max(cursorPosition, livePosition));
  }
}
