package io.tierflow.engine.state.message;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.schema.LegacyTime;
import io.tierflow.engine.schema.PendingStartRecord;
import io.tierflow.engine.schema.StartGeneration;
import io.tierflow.engine.state.SlotRecords;
import java.util.Comparator;
import java.util.function.ToLongFunction;

/**
 * The <em>held</em> messages of a channel, whose publications are unanswered and whose TTLs have
 * therefore not begun. They are live, or wait for the instances that they started.
 *
 * <p>Each of the latter has a {@link PendingStartRecord}, and the channel stores only lower bounds
 * for them. It counts them in two generations, of which only the newer grows, so the bounds advance
 * even if some message is always unanswered.
 */
public final class UnansweredMessages {
  private static final int MAX_GENERATION_COUNT = 2;

  private final SlotRecords state;
  private final Channel channel;

  UnansweredMessages(SlotRecords state, Channel channel) {
    this.state = state;
    this.channel = channel;
  }

  public boolean isHeld(BufferedMessage message) {
    if (isHeldAsLive(message.getPosition())) {
      return true;
    }
    if (message.getTimeToLiveMillis() == 0 || !mayContainMessageBefore(message.getPosition() + 1)) {
      return false;
    }
    state.getBudget().chargeRead();
    PendingStartRecord record =
        state.readRecord(
            RecordKind.PENDING_START.createKey(message.getKey()), PendingStartRecord.parser());
    return record != null && record.hasUnansweredPosition();
  }

  /** Returns whether the TTL of {@code message}, held or not, lasts beyond {@code millis}. */
  public boolean expiresAfter(BufferedMessage message, long millis) {
    return message.getExpiryMillis() > millis
        || (getHeldExpiryMillis(message) > millis && isHeld(message));
  }

  /** Counts the start message {@code message}, and returns the id of its generation. */
  public long addStart(BufferedMessage message) {
    long position = message.getPosition();
    long publishMillis = message.getPublishTimeMillis();
    int count = channel.getAttributes().getUnansweredStartsCount();
    int index = count >= MAX_GENERATION_COUNT ? count - 1 : findIndex(position);
    StartGeneration.Builder generation =
        index < 0
            ? addGeneration(position, publishMillis)
            : channel.editAttributes().getUnansweredStartsBuilder(index);
    return generation
        .setMessageCount(generation.getMessageCount() + 1)
        .setFirstPosition(Math.min(generation.getFirstPosition(), position))
        .setFirstPublishMillis(Math.min(generation.getFirstPublishMillis(), publishMillis))
        .getId();
  }

  public void removeStart(PendingStartRecord record) {
    int index =
        findIndex(
            record.hasGenerationId() ? record.getGenerationId() : record.getUnansweredPosition());
    if (index < 0) {
      // Record version 3 counted at most 64 messages.
      return;
    }
    StartGeneration.Builder generation = channel.editAttributes().getUnansweredStartsBuilder(index);
    if (generation.setMessageCount(generation.getMessageCount() - 1).getMessageCount() == 0) {
      channel.editAttributes().removeUnansweredStarts(index);
    }
  }

  /**
   * Returns a time at or before the publication of each start message, or the maximum value if
   * there is none.
   */
  public long getFirstStartMillis() {
    return findMinimum(StartGeneration::getFirstPublishMillis);
  }

  boolean mayContainMessageBefore(long position) {
    return isHeldAsLive(position - 1) || findMinimum(StartGeneration::getFirstPosition) < position;
  }

  /**
   * Returns until when a cursor must remember that it has skipped {@code message}. That includes a
   * held message without a TTL, which a list still shows.
   */
  long getSkippedExpiryMillis(BufferedMessage message) {
    return mayContainMessageBefore(message.getPosition() + 1)
        ? Math.max(getHeldExpiryMillis(message), message.getPublishTimeMillis())
        : message.getExpiryMillis();
  }

  /** Gives each message that a record of version 3 names a generation of its own. */
  void migrateVersion3() {
    channel.getAttributes().getLegacyUnansweredStartsList().stream()
        .sorted(Comparator.comparingLong(LegacyTime::getId))
        .forEach(start -> addGeneration(start.getId(), start.getMillis()).setMessageCount(1));
    channel.editAttributes().clearLegacyUnansweredStarts();
  }

  public boolean isHeldAsLive(long position) {
    return channel.getFirstHeldPosition() != 0 && channel.getFirstHeldPosition() <= position;
  }

  /** Returns the earliest expiry that {@code message} has if it is held. */
  private long getHeldExpiryMillis(BufferedMessage message) {
    long ttlMillis = message.getTimeToLiveMillis();
    return ttlMillis == 0 ? 0 : state.getTransaction().getTimeMillis() + ttlMillis;
  }

  private StartGeneration.Builder addGeneration(long position, long publishMillis) {
    return channel
        .editAttributes()
        .addUnansweredStartsBuilder()
        .setId(position)
        .setFirstPosition(position)
        .setFirstPublishMillis(publishMillis);
  }

  private int findIndex(long generationId) {
    int index = channel.getAttributes().getUnansweredStartsCount() - 1;
    while (index >= 0
        && channel.getAttributes().getUnansweredStartsOrBuilder(index).getId() != generationId) {
      index--;
    }
    return index;
  }

  private long findMinimum(ToLongFunction<StartGeneration> getValue) {
    long minimum = Long.MAX_VALUE;
    for (int index = 0; index < channel.getAttributes().getUnansweredStartsCount(); index++) {
      minimum =
          Math.min(
              minimum, getValue.applyAsLong(channel.getAttributes().getUnansweredStarts(index)));
    }
    return minimum;
  }
}
