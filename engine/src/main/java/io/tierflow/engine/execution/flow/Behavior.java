package io.tierflow.engine.execution.flow;

import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.state.instance.Element;

/**
 * What distinguishes one kind of BPMN element. The {@link Interpreter} handles mappings, boundary
 * events, termination and incidents for all of them.
 *
 * <p>A method that throws raises an incident and is called again when that is resolved, so it
 * evaluates everything that can fail before it changes anything.
 */
public interface Behavior {
  /** Begins the element's work. The default completes at once. */
  default void start(FlowContext execution, Element element) throws StepFailure {
    execution.getInterpreter().completeElement(element);
  }

  /** Called on an active element after a child was removed, or on its own request. */
  default void resumeElement(FlowContext execution, Element element) throws StepFailure {}

  /** Called when {@code child} has applied its output mappings, before it is removed. */
  default void onChildCompleted(FlowContext execution, Element element, Element child)
      throws StepFailure {}

  /** Passes the token on. The default takes all outgoing flows. */
  default void leaveElement(FlowContext execution, Element element) throws StepFailure {
    execution.getInterpreter().takeFlows(element, element.getNode().getOutgoing());
  }

  /** Deletes the behavior's own records when the element is removed, for whatever reason. */
  default void releaseRecords(FlowContext execution, Element element) {}
}
