package io.tierflow.bpmn;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.ModelReport;
import io.tierflow.bpmn.xml.XmlElement;

/** Checks the names of message and signal start events, which deployment evaluates. */
final class StartEventNames {
  private StartEventNames() {}

  /** Refuses a name that no client can send. The first release accepted such names. */
  static void checkNames(ExecutableProcess process, XmlElement definitions, ModelReport report) {
    for (StartEvent event : process.getStartEvents()) {
      XmlElement xml = definitions.findById(event.getId());
      if (xml != null && report.hasProblem(xml)) {
        continue;
      }
      switch (event.getDefinition()) {
        case EventDefinition.Message message ->
            report.tryStep(() -> checkName(event, message.name()));
        case EventDefinition.Signal signal -> report.tryStep(() -> checkName(event, signal.name()));
        default -> {}
      }
    }
  }

  private static void checkName(StartEvent event, Expression name) throws ModelException {
    try {
      name.evaluateCorrelationKey(VariableLookup.EMPTY, 0);
    } catch (EvaluationException e) {
      throw new ModelException("the name of " + event + " is invalid: " + e.getMessage());
    }
  }
}
