package io.tierflow.engine.state.message;

import java.util.List;

/** Decides whether an expired message can become unexpired without a contradiction. */
public final class ExpiryReversal {
  private ExpiryReversal() {}

  /**
   * Returns whether the id of {@code message} was not reused, and no process that has passed it can
   * have taken it or a later message of the key.
   */
  public static boolean isPossible(Channel channel, BufferedMessage message) {
    if (isIdReused(channel.getLog(), message)) {
      return false;
    }
    for (int index = 0, count = channel.getGroups().loadAndCount(); index < count; index++) {
      SubscriberGroup group = channel.getGroups().getLoaded(index);
      if (group.getCursor().getPosition() > message.getPosition()
          && (!channel.getCursor(group).hasSkippedAllFrom(message.getPosition())
              || mayHaveLaterMessageOfAnotherName(channel, message))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isIdReused(MessageLog log, BufferedMessage message) {
    return !message.getMessageId().isEmpty()
        && log.findDuplicateCandidates(message).stream()
            .filter(other -> other.getPosition() > message.getPosition())
            .anyMatch(other -> other.getMessageId().equals(message.getMessageId()));
  }

  private static boolean mayHaveLaterMessageOfAnotherName(
      Channel channel, BufferedMessage message) {
    return channel.getMailbox().hasSpilledChannels()
        || channel.getMailbox().getInlineChannels().stream()
            .filter(other -> !other.getName().equals(channel.getName()))
            .anyMatch(other -> mayEndAfter(other.getLog(), message.getKey()));
  }

  /** Returns false if no retained message of {@code log} has a key above {@code messageKey}. */
  private static boolean mayEndAfter(MessageLog log, long messageKey) {
    if (log.isEmpty()) {
      return false;
    }
    List<BufferedMessage> tail = log.readPage(log.getTailPage());
    List<BufferedMessage> lastPage = tail.isEmpty() ? log.readPage(log.getTailPage() - 1) : tail;
    return lastPage.isEmpty() || lastPage.getLast().getKey() > messageKey;
  }
}
