package io.tierflow.engine.state.message;

import io.tierflow.protocol.Limits;
import java.util.List;

/** Decides whether an expired message can become unexpired without a contradiction. */
public final class ExpiryReversal {
  /** For this long after its expiry, a cursor tells a skipped message from a consumed one. */
  static final long RETENTION_MILLIS = Limits.REQUEST_RETENTION_MILLIS;

  private ExpiryReversal() {}

  /**
   * Returns whether the id of {@code message} was not reused, and no process that has skipped it
   * can have taken a later message of the key.
   */
  public static boolean isPossible(Channel channel, BufferedMessage message, long nowMillis) {
    if (message.getExpiryMillis() < nowMillis - RETENTION_MILLIS
        || isIdReused(channel.getLog(), message)) {
      return false;
    }
    long position = message.getPosition();
    boolean isSkipped = false;
    for (int index = 0, count = channel.getGroups().loadAndCount(); index < count; index++) {
      SubscriberGroup group = channel.getGroups().getLoaded(index);
      MessageCursor cursor = channel.getCursor(group);
      if (group.getCursor().getPosition() > position && !cursor.hasConsumed(position)) {
        // A start event takes no message from a skipped range.
        if (!cursor.hasSkippedAllFrom(position)
            || message.getStartProcessIds().contains(group.getProcessId())) {
          return false;
        }
        isSkipped = true;
      }
    }
    for (String processId : message.getStartProcessIds()) {
      isSkipped |= hasStartSkipped(channel.getGroup(processId), position);
    }
    return !isSkipped || !mayHaveLaterMessageOfAnotherName(channel, message);
  }

  /** Whether the start event of {@code group} has passed {@code position}, and its cursor not. */
  public static boolean hasStartSkipped(SubscriberGroup group, long position) {
    return group.getCursor().getPosition() <= position
        && (group.getStartPosition() == 0 || group.getStartPosition() > position);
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
