package io.tierflow.engine.element;

import io.tierflow.bpmn.model.Binding;
import io.tierflow.bpmn.model.CalledDefinition;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;

/** Evaluates the references of call activities and business rule tasks. */
final class CalledDefinitions {
  private CalledDefinitions() {}

  static BindingSelector evaluateSelector(
      FlowContext execution, Element element, Kind kind, CalledDefinition called)
      throws StepFailure {
    Events events = execution.getEvents();
    String id =
        events.evaluateName(
            element, kind == Kind.PROCESS ? "process id" : "decision id", called.id());
    String versionTag =
        called.bindingType() == Binding.Type.VERSION_TAG
            ? events.evaluateName(element, "version tag", called.versionTag())
            : "";
    return execution
        .getState()
        .getDefinitions()
        .getBindings()
        .createSelector(
            element.getDefinition(), kind, id, new Binding(called.bindingType(), versionTag));
  }
}
