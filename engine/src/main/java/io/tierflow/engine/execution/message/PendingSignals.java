package io.tierflow.engine.execution.message;

import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.schema.PendingSignal;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Subscriber;
import io.tierflow.protocol.schema.Response;
import java.util.List;

/**
 * The published signals whose acknowledgement waits until each subscriber has applied them or has
 * ended, and the instances that they started are settled. The sender's next signal then finds the
 * waits that this one caused.
 */
public final class PendingSignals {
  /** Bounds the channel's record. */
  public static final int MAX_COUNT_PER_CHANNEL = 256;

  private PendingSignals() {}

  public static boolean containsKey(Channel channel, long signalKey) {
    return channel.getAttributes().getPendingSignalsList().stream()
        .anyMatch(pending -> pending.getKey() == signalKey);
  }

  static boolean containsOutboxId(Channel channel, long outboxId) {
    return channel.getAttributes().getPendingSignalsList().stream()
        .anyMatch(pending -> pending.getOutboxId() == outboxId);
  }

  public static boolean hasCapacity(Channel channel) {
    return channel.getAttributes().getPendingSignalsCount() < MAX_COUNT_PER_CHANNEL;
  }

  /** Must precede the signal's matching. */
  static void addSignal(Channel channel, long signalKey, long position, long outboxId) {
    channel
        .editAttributes()
        .addPendingSignalsBuilder()
        .setKey(signalKey)
        .setPosition(position)
        .setOutboxId(outboxId)
        .setRemainingSubscriberCount(channel.getSubscriberCount());
  }

  /** A subscriber that applying the signal has removed was counted by {@link #onRemoved}. */
  static void onApplied(Channel channel, Subscriber subscriber, long position) {
    if (channel.getAttributes().getPendingSignalsCount() > 0
        && channel.findSubscriber(subscriber.getKey()) != null) {
      countSubscriber(channel, position, position);
    }
  }

  static void onRemoved(Channel channel, Subscriber subscriber) {
    long firstPosition =
        Math.max(subscriber.getOpenPosition(), subscriber.getCursor().getPosition());
    countSubscriber(channel, firstPosition, Long.MAX_VALUE);
  }

  /** Acknowledges the signals that no subscriber has left to apply. Must follow all matching. */
  public static void settleSignals(MessageContext execution, Channel channel) {

    if (channel.getAttributes().getPendingSignalsCount() == 0) {
      return;
    }
    List<PendingSignal> signals = List.copyOf(channel.getAttributes().getPendingSignalsList());
    channel.editAttributes().clearPendingSignals();
    for (PendingSignal pending : signals) {
      if (pending.getRemainingSubscriberCount() > 0
          || execution.getPendingStarts().isPending(pending.getKey())) {
        channel.editAttributes().addPendingSignals(pending);
      } else if (pending.getOutboxId() != 0) {
        new SignalSender(execution).acknowledgeSignal(pending.getOutboxId());
      } else {
        HeldAnswers answers = execution.getServices().holds().getAnswers();
        Response response = Response.newBuilder().setKey(pending.getKey()).build();
        execution
            .getTransaction()
            .runAfterSuccess(() -> answers.releaseOutcome(pending.getKey(), response));
      }
    }
  }

  private static void countSubscriber(Channel channel, long firstPosition, long lastPosition) {

    for (int index = 0; index < channel.getAttributes().getPendingSignalsCount(); index++) {
      PendingSignal pending = channel.getAttributes().getPendingSignals(index);
      if (pending.getPosition() >= firstPosition && pending.getPosition() <= lastPosition) {
        int remainingCount = pending.getRemainingSubscriberCount() - 1;
        channel
            .editAttributes()
            .setPendingSignals(
                index, pending.toBuilder().setRemainingSubscriberCount(remainingCount));
      }
    }
  }
}
