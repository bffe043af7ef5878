package io.tierflow.engine.execution.message;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.execution.TransactionContext;
import io.tierflow.engine.hold.EarlyAnswerKeys;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.schema.ChannelRef;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.SubscriberGroups;

/**
 * Answers a publication as soon as the instance in another slot reports that it has applied the
 * message, which saves the third of three commits in series. Both facts that the answer states are
 * committed by then: the publication, before its delivery left, and the step, before its report
 * did. If the channel's own commit is lost, the next leader repeats the delivery and gets the same
 * report. See journal/early-answers.md.
 *
 * <ol>
 *   <li>Only the publication's own transaction allows it, and stores that, if the message is live
 *       for no other process and can start none. The answer then depends on nothing else.
 *   <li>It takes effect when that transaction has committed. A deposed leader could otherwise get
 *       the report for another message, to which its successor has given the same key.
 *   <li>A leader that inherits the permission counts the TTL from the publication, as it does for
 *       an instance in the channel's slot whose answer was lost with the previous leader.
 *   <li>A delayed delivery withdraws the permission, so that no failover shortens its TTL.
 * </ol>
 */
public final class EarlyAnswers {
  private static final int MIN_FEATURE_LEVEL = 4;

  private EarlyAnswers() {}

  /** Applies rule 1 to {@code message}, which this transaction published. Follows all matching. */
  static void allowEarlyAnswer(
      TransactionContext execution, Channel channel, BufferedMessage message) {
    if (execution.getTransaction().getFeatureLevel() < MIN_FEATURE_LEVEL
        || channel.getFirstHeldPosition() != message.getPosition()
        || !message.getStartProcessIds().isEmpty()
        || !isLiveForOneProcess(channel.getGroups())) {
      return;
    }
    channel.setEarlyAnswerKey(message.getKey());
    EarlyAnswerKeys keys = execution.getServices().holds().getEarlyAnswerKeys();
    EngineHost host = execution.getServices().host();
    long dueMillis = host.getMonotonicMillis() + DeliveryDelayEstimator.MIN_DELAY_MILLIS;
    execution
        .getTransaction()
        .runAfterSuccess(() -> {
          long key = message.getKey();
          keys.addKey(key, channel.getRef(), dueMillis);
          host.runAfterCommit(() -> keys.markCommitted(key));
        });
  }

  /** Notes that a command from another slot has reported the message as applied. Applies rule 2. */
  static void onApplied(TransactionContext execution, Channel channel, long messageKey) {
    if (channel.getEarlyAnswerKey() == messageKey
        && execution.getServices().holds().getEarlyAnswerKeys().isCommitted(messageKey)) {
      HeldAnswers answers = execution.getServices().holds().getAnswers();
      HeldAnswers.Condition resolved =
          new HeldAnswers.MessageResolved(LiveMessages.getChannelId(channel), messageKey);
      execution.getTransaction().runAfterSuccess(() -> answers.answerEarly(resolved));
    }
  }

  /** Ends the permission for {@code messageKey}, unless it has ended. */
  public static void withdrawPermission(
      TransactionContext execution, ChannelRef ref, long messageKey) {
    withdrawPermission(execution, execution.getState().getChannel(ref), messageKey);
  }

  static void withdrawPermission(TransactionContext execution, Channel channel, long messageKey) {
    if (channel.getEarlyAnswerKey() == messageKey) {
      channel.setEarlyAnswerKey(0);
    }
    EarlyAnswerKeys keys = execution.getServices().holds().getEarlyAnswerKeys();
    execution.getTransaction().runAfterSuccess(() -> keys.removeKey(messageKey));
  }

  /** A publication has loaded all groups. */
  private static boolean isLiveForOneProcess(SubscriberGroups groups) {
    int count = 0;
    for (int index = 0; index < groups.getLoadedCount(); index++) {
      long position = groups.getUnconsumedLivePosition(groups.getLoaded(index));
      count += position == SubscriberGroups.NO_POSITION ? 0 : 1;
    }
    return count == 1;
  }
}
