package io.tierflow.engine.execution.message;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.MessageLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Counts the messages that expire before any process has consumed them. A channel stores the
 * position from which its messages are neither consumed nor counted, and only while there are such
 * messages, so a message that is consumed at once costs nothing.
 */
final class ExpiredMessages implements MessageLog.PurgeListener {
  private final TransactionContext execution;
  private final Channel channel;

  ExpiredMessages(TransactionContext execution, Channel channel) {
    this.execution = execution;
    this.channel = channel;
  }

  void onPublished(long position) {
    if (channel.getUnconsumedPosition() == 0 && !channel.isSignal()) {
      channel.setUnconsumedPosition(position);
    }
  }

  /** A consumer passes over expired messages. */
  void onConsumed(long position) {
    long startPosition = channel.getUnconsumedPosition();
    if (startPosition != 0 && position >= startPosition) {
      if (position > startPosition) {
        countUntil(message -> message.getPosition() >= position);
      }
      moveToPosition(position + 1, 0);
    }
  }

  /** A message behind one with a longer TTL can be purged before the position reaches it. */
  @Override
  public void onPurged(List<BufferedMessage> messages) {
    long startPosition = channel.getUnconsumedPosition();
    if (startPosition != 0) {
      reportCount(messages.stream().filter(next -> next.getPosition() >= startPosition).count());
    }
  }

  /** Counts the messages that have expired, and returns when to call again, or 0. */
  long countExpired() {
    if (channel.getUnconsumedPosition() == 0 || isDelivering()) {
      return 0;
    }
    long nowMillis = execution.getTimeMillis();
    if (channel.getAttributes().getUnconsumedExpiryMillis() <= nowMillis) {
      if (!channel.getLog().getPages().hasReadCapacity()) {
        return nowMillis;
      }
      MessageLog.SearchResult result = countUntil(message -> message.getExpiryMillis() > nowMillis);
      moveToPosition(
          result.position(),
          result.message() == null ? nowMillis : result.message().getExpiryMillis());
    }
    return channel.getAttributes().getUnconsumedExpiryMillis();
  }

  /** Live and reserved messages do not expire. */
  private boolean isDelivering() {
    return channel.getAttributes().getMatchScheduled() || channel.getGroups().isAnyDelivering();
  }

  private MessageLog.SearchResult countUntil(Predicate<BufferedMessage> isEnd) {
    List<BufferedMessage> passed = new ArrayList<>();
    MessageLog.SearchResult result =
        channel
            .getLog()
            .searchMessages(
                channel.getUnconsumedPosition(),
                message -> isEnd.test(message) || !passed.add(message));
    long nowMillis = execution.getTimeMillis();
    reportCount(passed.stream().filter(message -> message.getExpiryMillis() <= nowMillis).count());
    return result;
  }

  private void moveToPosition(long position, long expiryMillis) {
    boolean isAtEnd = position >= channel.getLog().getEndPosition();
    channel.setUnconsumedPosition(isAtEnd ? 0 : position);
    long firstExpiryMillis = isAtEnd ? 0 : expiryMillis;
    if (channel.getAttributes().getUnconsumedExpiryMillis() != firstExpiryMillis) {
      channel.editAttributes().setUnconsumedExpiryMillis(firstExpiryMillis);
    }
  }

  private void reportCount(long messageCount) {
    if (messageCount > 0) {
      EngineHost host = execution.getServices().host();
      execution
          .getTransaction()
          .runAfterSuccess(() -> host.countExpiredMessages(channel.getName(), messageCount));
    }
  }
}
