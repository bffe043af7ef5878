package io.tierflow.engine.execution.start;

import static java.util.Objects.requireNonNull;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.message.LiveMessages;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.schema.ChannelRef;
import io.tierflow.engine.schema.PendingStartRecord;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.UnansweredMessages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts, for a message or signal, the instances that it started and that are not settled. Its
 * answer waits for them. An instance that settles in the starting transaction costs no record.
 */
public final class PendingStarts {

  private final MessageContext execution;
  private final List<LocalStart> uncountedStarts = new ArrayList<>(0);

  private @Nullable Map<Long, BufferedMessage> unansweredMessagesByKey;

  /** Until this transaction writes a record, the message that it published has none. */
  private boolean hasWrittenRecord;

  private record LocalStart(ChannelRef channel, long messageKey, Instance instance) {}

  public PendingStarts(MessageContext execution) {
    this.execution = execution;
  }

  /** Must follow {@link MessageContext#runUntilIdle}. */
  public boolean isPending(long messageKey) {
    countLocalStarts();
    return findRecord(messageKey) != null;
  }

  /** Notes that the TTL of {@code message} must not start before its instances have settled. */
  void recordUnanswered(BufferedMessage message) {
    if (message.getTimeToLiveMillis() > 0) {
      if (unansweredMessagesByKey == null) {
        unansweredMessagesByKey = new HashMap<>();
      }
      unansweredMessagesByKey.put(message.getKey(), message);
    }
  }

  void addLocalStart(ChannelRef channel, long messageKey, Instance instance) {
    uncountedStarts.add(new LocalStart(channel, messageKey, instance));
  }

  /** Counts an instance, or all deferred starts, until {@link #removeStart}. */
  void addStart(ChannelRef channel, long messageKey) {
    PendingStartRecord stored = findRecord(messageKey);
    PendingStartRecord.Builder record =
        stored == null ? PendingStartRecord.newBuilder().setChannel(channel) : stored.toBuilder();
    BufferedMessage message =
        unansweredMessagesByKey == null ? null : unansweredMessagesByKey.get(messageKey);
    if (message != null && !record.hasUnansweredPosition()) {
      UnansweredMessages unanswered =
          execution.getState().getChannel(channel).getUnansweredMessages();
      record
          .setUnansweredPosition(message.getPosition())
          .setGenerationId(unanswered.addStart(message));
    }
    putRecord(messageKey, record.setInstanceCount(record.getInstanceCount() + 1));
  }

  public void removeStart(long messageKey) {
    PendingStartRecord stored = requireNonNull(findRecord(messageKey));
    if (stored.getInstanceCount() > 1) {
      putRecord(messageKey, stored.toBuilder().setInstanceCount(stored.getInstanceCount() - 1));
      return;
    }
    execution.getTransaction().delete(RecordKind.PENDING_START.createKey(messageKey));
    // The end of the transaction answers the pending correlations and signals of a loaded channel.
    Channel channel = execution.getState().getChannel(stored.getChannel());
    if (stored.hasUnansweredPosition()) {
      long position = stored.getUnansweredPosition();
      LiveMessages.startTimeToLive(execution, channel.getLog(), position, position + 1);
      channel.getUnansweredMessages().removeStart(stored);
    }
    HeldAnswers answers = execution.getServices().holds().getAnswers();
    execution
        .getTransaction()
        .runAfterSuccess(() -> answers.releaseCondition(new HeldAnswers.StartsSettled(messageKey)));
  }

  /** Must follow {@link MessageContext#runUntilIdle}. */
  public void countLocalStarts() {
    for (int index = 0; index < uncountedStarts.size(); index++) {
      LocalStart start = uncountedStarts.get(index);
      if (!execution.getSubscriptionBarrier().isSettled(start.instance())) {
        start.instance().editAttributes().setStartMessageKey(start.messageKey());
        addStart(start.channel(), start.messageKey());
        extendHeldAnswers(start);
      }
    }
    uncountedStarts.clear();
  }

  /** A live message starts an instance if it loses its last subscriber, after its publication. */
  private void extendHeldAnswers(LocalStart start) {
    HeldAnswers answers = execution.getServices().holds().getAnswers();
    HeldAnswers.ChannelId channelId =
        new HeldAnswers.ChannelId(start.channel().getName(), start.channel().getCorrelationKey());
    execution
        .getTransaction()
        .runAfterSuccess(() ->
            answers.addCondition(
                new HeldAnswers.MessageResolved(channelId, start.messageKey()),
                new HeldAnswers.StartsSettled(start.messageKey())));
  }

  public void onInstanceSettled(Instance instance) {
    long messageKey = instance.getAttributes().getStartMessageKey();
    if (messageKey != 0) {
      instance.editAttributes().clearStartMessageKey();
      removeStart(messageKey);
    }
  }

  private @Nullable PendingStartRecord findRecord(long messageKey) {
    return !hasWrittenRecord && messageKey == execution.getCorrelator().getPublishedKey()
        ? null
        : execution
            .getState()
            .readRecord(
                RecordKind.PENDING_START.createKey(messageKey), PendingStartRecord.parser());
  }

  private void putRecord(long messageKey, PendingStartRecord.Builder record) {
    hasWrittenRecord = true;
    execution
        .getTransaction()
        .put(RecordKind.PENDING_START.createKey(messageKey), record.build().toByteString());
  }
}
