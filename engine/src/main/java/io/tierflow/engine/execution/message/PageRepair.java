package io.tierflow.engine.execution.message;

import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.HiddenPages;
import io.tierflow.engine.state.message.SubscriberGroup;

/**
 * Delivers the messages of {@link HiddenPages}. One that a consumer has passed is published again,
 * because a subscription takes a message with a lower key than its last one for a duplicate.
 */
public final class PageRepair {
  private PageRepair() {}

  public static void continueRepair(MessageContext execution, Channel channel) {
    Correlator correlator = execution.getCorrelator();
    for (SubscriberGroup group : channel.getGroups().loadAll()) {
      correlator.requestMatch(channel, group, 0);
    }
    if (correlator.findLockInTransition(channel.getMailbox(), channel.getName()) == null) {
      BufferedMessage hidden = channel.getHiddenPages().takeNextMessage();
      if (hidden != null) {
        publishCopy(execution, channel, hidden);
      }
    }
    if (channel.getAttributes().getRepairPosition() != 0) {
      execution.getDueTasks().schedulePageRepair(channel);
    }
  }

  private static void publishCopy(
      MessageContext execution, Channel channel, BufferedMessage hidden) {
    long nowMillis = execution.getTimeMillis();
    long remainingMillis = Math.max(0, hidden.getExpiryMillis() - nowMillis);
    if (remainingMillis > 0 || isAwaited(channel, hidden)) {
      BufferedMessage copy =
          new BufferedMessage(
              nowMillis, remainingMillis, hidden.getMessageId(), hidden.getVariables());
      execution.getCorrelator().publishMessage(channel, copy);
    }
  }

  private static boolean isAwaited(Channel channel, BufferedMessage hidden) {
    return channel.getGroups().loadAll().stream()
        .filter(group -> group.getFirstSubscriberKey() != 0)
        .map(group -> channel.getSubscriber(group.getFirstSubscriberKey()))
        .anyMatch(first -> channel.isMatch(first, hidden));
  }
}
