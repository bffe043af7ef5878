package io.tierflow.engine.execution.message;

import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.schema.UnconfirmedConsumer;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.Subscriber;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The instances that have taken buffered messages of a channel, and are not known to have settled
 * since. An unsettled instance consumes such a message at once, so a list that shows the
 * consumption must wait for that instance. An entry that stays too long costs only that wait.
 */
public final class UnconfirmedConsumers {
  private UnconfirmedConsumers() {}

  /** Returns the keys of the instances that may have taken the message at {@code position}. */
  public static LongStream findInstanceKeys(Channel channel, long position) {
    return channel.getAttributes().getUnconfirmedConsumersList().stream()
        .filter(next -> position >= next.getStartPosition() && position < next.getEndPosition())
        .mapToLong(UnconfirmedConsumer::getInstanceKey);
  }

  static void addConsumer(Channel channel, Subscriber subscriber, long position) {
    long instanceKey = subscriber.getInstance().getInstanceKey();
    UnconfirmedConsumer.Builder added =
        UnconfirmedConsumer.newBuilder()
            .setInstanceKey(instanceKey)
            .setSubscriptionKey(subscriber.getKey())
            .setStartPosition(position)
            .setEndPosition(position + 1);

    for (int index = channel.getAttributes().getUnconfirmedConsumersCount() - 1;
        index >= 0;
        index--) {
      UnconfirmedConsumer older = channel.getAttributes().getUnconfirmedConsumers(index);
      if (older.getInstanceKey() == instanceKey) {
        added
            .setStartPosition(Math.min(position, older.getStartPosition()))
            .setEndPosition(Math.max(position + 1, older.getEndPosition()));
        channel.editAttributes().setUnconfirmedConsumers(index, added);
        return;
      }
    }
    channel.editAttributes().addUnconfirmedConsumers(added);
  }

  /** Notes that an instance has settled after its subscription took its last buffered message. */
  public static void confirmSubscription(Channel channel, long subscriptionKey) {
    removeMatching(channel, consumer -> consumer.getSubscriptionKey() == subscriptionKey);
  }

  /** Removes the settled instances of this transaction, and those whose messages are purged. */
  static void removeSettled(FlowContext execution, Channel channel) {
    if (channel.getAttributes().getUnconfirmedConsumersCount() == 0) {
      return;
    }
    long firstPosition = channel.getLog().getFirstPosition();
    removeMatching(channel, consumer -> consumer.getEndPosition() <= firstPosition);
    for (int index = 0; index < execution.getState().getLoadedInstanceCount(); index++) {
      Instance instance = execution.getState().getLoadedInstance(index);
      if (execution.getSubscriptionBarrier().isSettled(instance)) {
        removeMatching(channel, consumer -> consumer.getInstanceKey() == instance.getKey());
      }
    }
  }

  private static void removeMatching(Channel channel, Predicate<UnconfirmedConsumer> filter) {

    for (int index = channel.getAttributes().getUnconfirmedConsumersCount() - 1;
        index >= 0;
        index--) {
      if (filter.test(channel.getAttributes().getUnconfirmedConsumers(index))) {
        channel.editAttributes().removeUnconfirmedConsumers(index);
      }
    }
  }
}
