package io.tierflow.engine.execution.message;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.execution.MessageContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.hold.HeldInputs;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.message.Channel;
import io.tierflow.engine.state.message.SubscriberGroup;
import io.tierflow.protocol.Keys;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets a message without a TTL follow the overdue timer of an instance that another key has placed.
 * While the timer runs, it subscribes to an <em>announcement channel</em> for each name and key
 * that its step would wait for with the present variables. Those subscribers queue by due time, and
 * their closes are held until the step's own waits are registered. See
 * journal/bugs/message-without-ttl-misses-overdue-timer.md.
 */
public final class AnnouncedWaits {
  private static final int MIN_FEATURE_LEVEL = 5;

  record Wait(String channelName, String correlationKey) {}

  private AnnouncedWaits() {}

  /** Omits the instance's placement key, whose slot sees the timer itself. */
  static Set<Wait> listWaits(MessageContext execution, Element owner, CatchEvent timerEvent) {
    if (timerEvent.getNextMessages().isEmpty()
        || execution.getTransaction().getFeatureLevel() < MIN_FEATURE_LEVEL) {
      return Set.of();
    }
    Element scope = timerEvent instanceof StartEvent ? owner : owner.getParent();
    VariableLookup variables = scope.getVisibleVariables();
    long nowMillis = execution.getCalendarMillis();
    Set<Wait> waits = new LinkedHashSet<>(2);
    for (EventDefinition.Message message : timerEvent.getNextMessages()) {
      try {
        String key =
            requireNonNull(message.correlationKey()).evaluateCorrelationKey(variables, nowMillis);
        if (!key.isEmpty() && !key.equals(owner.getInstance().getPlacementKey())) {
          String name = message.name().evaluateString(variables, nowMillis);
          waits.add(
              new Wait(
                  Channel.ANNOUNCEMENT_PREFIX + StepFailure.checkName("message name", name),
                  StepFailure.checkName("correlation key", key)));
        }
      } catch (EvaluationException | StepFailure _) {
        // The step may set the variable, and otherwise raises the incident itself.
      }
    }
    return waits;
  }

  /** Returns the key under which publications wait for the announcement channel's first timer. */
  public static long getHoldKey(int slot, Channel channel) {
    int hash =
        31 * channel.getName().hashCode() + channel.getMailbox().getCorrelationKey().hashCode();
    // No instance has such a counter.
    long halfCount = Keys.FIRST_COUNTER / 2;
    return Keys.createKey(slot, halfCount + Math.floorMod(hash, halfCount));
  }

  /** Returns the due time of the announcement channel's first timer, or the maximum value. */
  public static long getFirstDueMillis(Channel channel) {
    SubscriberGroup group = channel.getGroup("");
    return group.getFirstSubscriberKey() == 0
        ? Long.MAX_VALUE
        : channel.getSubscriber(group.getFirstSubscriberKey()).getWaitStartMillis();
  }

  static void onRemoved(MessageContext execution, Channel channel) {
    if (Channel.isAnnouncement(channel.getName())) {
      HeldInputs inputs = execution.getServices().holds().getInputs();
      long holdKey = getHoldKey(execution.getTransaction().getSlot(), channel);
      execution.getTransaction().runAfterSuccess(() -> inputs.resumeInputs(holdKey));
    }
  }
}
