package io.tierflow.engine.state.message;

import io.tierflow.engine.schema.SkippedRange;
import io.tierflow.engine.state.message.MessageLog.SearchResult;

/**
 * The messages of a channel that one consumer has not consumed: some skipped ranges, and the open
 * range from the cursor's position on. A search splits off what did not match, so that its result
 * is the first message of a range, and a later search does not read those messages again.
 */
public final class MessageCursor {

  private final Channel channel;
  private final ConsumerCursor record;

  MessageCursor(Channel channel, ConsumerCursor record) {
    this.channel = channel;
    this.record = record;
  }

  /** Returns the subscriber whose delivery is in the outbox, or 0. */
  public long getPendingSubscriberKey() {
    return record.getPendingSubscriberKey();
  }

  public void setPendingSubscriberKey(long key) {
    record.pendingSubscriberKey = key;
  }

  /** Valid until {@link ExpiryReversal#RETENTION_MILLIS} after the message has expired. */
  public boolean hasConsumed(long position) {
    return position < record.getPosition()
        && !channel.getRangePages().containsPosition(record.skippedRanges, position);
  }

  /** Searches for the oldest unconsumed message that matches {@code subscriber}. */
  public SearchResult searchFirst(Subscriber subscriber) {
    int index = 0;
    while (index < record.skippedRanges.size()) {
      SkippedRange range = record.skippedRanges.get(index++);
      long end = range.getEndPosition();
      if (end > subscriber.getOpenPosition()
          || range.getMaxExpiryMillis() > subscriber.getWaitStartMillis()) {
        if (range.getPageId() != 0) {
          channel.getRangePages().loadPage(record, --index);
          continue;
        }
        SearchResult result =
            searchRange(subscriber, range.getStartPosition(), end, range.getMaxExpiryMillis());
        if (result.position() < end) {
          return result;
        }
        index = findRangeIndex(end);
      }
    }
    MessageLog log = channel.getLog();
    long position = record.getPosition();
    return position >= subscriber.getOpenPosition()
        ? log.searchMessages(position, _ -> true)
        : searchRange(
            subscriber,
            position,
            log.getEndPosition(),
            log.getExpiryBoundMillis(subscriber.getOpenPosition()));
  }

  /** Searches for the next match behind {@code position} in the same range. Consumes nothing. */
  public SearchResult searchNext(Subscriber subscriber, long position) {
    int index = findRangeIndex(position);
    long end =
        index < record.skippedRanges.size()
            ? record.skippedRanges.get(index).getEndPosition()
            : channel.getLog().getEndPosition();
    return searchLog(subscriber, position + 1, end);
  }

  /**
   * Consumes the message at {@code position}. {@code skippedExpiryMillis} bounds the expiry of the
   * messages before it in its range, and is 0 if there are none.
   */
  public void consumeMessage(long position, long skippedExpiryMillis) {
    splitRange(position, position + 1, skippedExpiryMillis);
  }

  /** Notes the later expiry of the message at {@code position}. Returns false unless skipped. */
  public boolean tryRaiseSkippedExpiry(long position, long expiryMillis) {
    int index = findContainingRangeIndex(position);
    if (index < 0) {
      return false;
    }
    SkippedRange range = record.skippedRanges.get(index);
    long maxMillis = Math.max(range.getMaxExpiryMillis(), expiryMillis);
    record.skippedRanges.set(index, range.toBuilder().setMaxExpiryMillis(maxMillis).build());
    return true;
  }

  /** Returns whether one skipped range holds {@code position} and all later messages. */
  boolean hasSkippedAllFrom(long position) {
    int index = findContainingRangeIndex(position);
    return index >= 0
        && record.skippedRanges.get(index).getEndPosition() == record.getPosition()
        && channel.getLog().findMessage(record.getPosition()) == null;
  }

  /** Returns the index of the skipped range that holds {@code position}, or -1. */
  private int findContainingRangeIndex(long position) {
    int index = findRangeIndex(position);
    return index < record.skippedRanges.size()
            && record.skippedRanges.get(index).getStartPosition() <= position
        ? index
        : -1;
  }

  private SearchResult searchRange(
      Subscriber subscriber, long start, long end, long maxExpiryMillis) {
    long firstCandidate =
        maxExpiryMillis > subscriber.getWaitStartMillis()
            ? start
            : Math.clamp(subscriber.getOpenPosition(), start, end);
    SearchResult result = searchLog(subscriber, firstCandidate, end);
    if (result.position() > start) {
      long expiryMillis = firstCandidate > start ? maxExpiryMillis : result.skippedExpiryMillis();
      splitRange(result.position(), result.position(), expiryMillis);
    }
    return result;
  }

  private SearchResult searchLog(Subscriber subscriber, long start, long end) {
    if (start >= end) {
      return new SearchResult(null, end, 0);
    }
    SearchResult result =
        channel
            .getLog()
            .searchMessages(
                start, next -> next.getPosition() >= end || channel.isMatch(subscriber, next));
    return result.position() < end
        ? result
        : new SearchResult(null, end, result.skippedExpiryMillis());
  }

  /**
   * Makes the range that holds {@code nextStart - 1} start at {@code nextStart}. Its messages
   * before {@code skippedEnd} become a skipped range, unless {@code skippedExpiryMillis} is 0.
   */
  private void splitRange(long skippedEnd, long nextStart, long skippedExpiryMillis) {
    int index = findRangeIndex(nextStart - 1);
    boolean isOpenRange = index == record.skippedRanges.size();
    long start =
        isOpenRange ? record.getPosition() : record.skippedRanges.get(index).getStartPosition();
    if (nextStart <= start) {
      return;
    }
    if (isOpenRange) {
      record.position = nextStart;
    } else if (nextStart < record.skippedRanges.get(index).getEndPosition()) {
      SkippedRange range = record.skippedRanges.get(index);
      record.skippedRanges.set(index, range.toBuilder().setStartPosition(nextStart).build());
    } else {
      record.skippedRanges.remove(index);
    }
    // A signal's cursor has one subscriber, for which a skipped signal never matches.
    if (skippedExpiryMillis != 0 && skippedEnd > start && !channel.isSignal()) {
      insertRange(index, start, skippedEnd, skippedExpiryMillis);
    }
  }

  private void insertRange(int index, long start, long end, long expiryMillis) {
    boolean isAdjacent =
        index > 0
            && record.skippedRanges.get(index - 1).getPageId() == 0
            && record.skippedRanges.get(index - 1).getEndPosition() == start;
    SkippedRange.Builder range =
        isAdjacent
            ? record.skippedRanges.remove(index - 1).toBuilder()
            : SkippedRange.newBuilder().setStartPosition(start);
    range
        .setEndPosition(end)
        .setMaxExpiryMillis(Math.max(range.getMaxExpiryMillis(), expiryMillis));
    record.skippedRanges.add(isAdjacent ? index - 1 : index, range.build());
  }

  /**
   * Returns the first skipped range that ends after {@code position}, or else their count. Loads
   * the page that spans {@code position}.
   */
  private int findRangeIndex(long position) {
    int index = 0;
    while (index < record.skippedRanges.size()
        && record.skippedRanges.get(index).getEndPosition() <= position) {
      index++;
    }
    if (index < record.skippedRanges.size()
        && record.skippedRanges.get(index).getPageId() != 0
        && record.skippedRanges.get(index).getStartPosition() <= position) {
      channel.getRangePages().loadPage(record, index);
      return findRangeIndex(position);
    }
    return index;
  }
}
