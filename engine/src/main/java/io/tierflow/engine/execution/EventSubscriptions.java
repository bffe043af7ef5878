package io.tierflow.engine.execution;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.Instance;
import java.util.function.Predicate;

/** How a step begins and ends its waits for messages and signals. */
public interface EventSubscriptions {
  void openSubscription(Element owner, FlowNode event, String name, String correlationKey);

  /** Tells other keys that {@code timer} may begin waits at its due time. */
  void announceWaits(Element owner, TimerRecord timer);

  /** Ends the waits for the events that match {@code filter}. A later step may take one over. */
  void detachSubscriptions(Element owner, Predicate<FlowNode> filter);

  /** Loads the stored detached subscriptions, before {@code instance} takes its next step. */
  void restoreDetached(Instance instance);
}
