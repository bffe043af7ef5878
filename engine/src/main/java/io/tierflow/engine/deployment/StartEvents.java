package io.tierflow.engine.deployment;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.model.StartTrigger;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What starts a definition while it is the latest. It does not retain the compiled process. */
record StartEvents(Map<StartTrigger, Integer> eventIndexByTrigger, boolean hasTimer) {
  static final StartEvents NONE = new StartEvents(Map.of(), false);

  private static final Logger LOG = LoggerFactory.getLogger(StartEvents.class);

  static StartEvents evaluateEvents(ExecutableProcess process, long nowMillis) {
    Map<StartTrigger, Integer> eventIndexByTrigger = new LinkedHashMap<>();
    boolean hasTimer = false;
    for (StartEvent event : process.getStartEvents()) {
      hasTimer |= event.getDefinition() instanceof EventDefinition.Timer;
      try {
        StartTrigger trigger = StartTrigger.evaluateTrigger(event, nowMillis);
        if (trigger != null) {
          eventIndexByTrigger.put(trigger, event.getIndex());
        }
      } catch (EvaluationException e) {
        LOG.error("{} of {} has no valid name", event, process, e);
      }
    }
    return new StartEvents(eventIndexByTrigger, hasTimer);
  }
}
