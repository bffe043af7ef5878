package io.tierflow.engine.element;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.CallActivity;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.flow.ListenerVariables;
import io.tierflow.engine.execution.flow.TokenTimes;
import io.tierflow.engine.schema.PassedDigest;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.VariableSelection;
import io.tierflow.protocol.Bindings;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.schema.BindingSelector;
import io.tierflow.protocol.schema.ResourceDefinition.Kind;
import java.util.List;

/** A call activity. The called instance is its only child, in the same element tree. */
record CallActivityBehavior(CallActivity activity) implements Behavior {
  /** Every event of a called instance reads the chain of its ancestors. */
  private static final int MAX_CALL_DEPTH = 100;

  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    BindingSelector selector =
        CalledDefinitions.evaluateSelector(
            execution, element, Kind.PROCESS, activity.getCalledProcess());
    String processId = selector.getId();
    Definition called = execution.getState().getDefinitions().findProcess(selector);
    if (called == null) {
      throw createFailure(
          processId, "to be deployed" + Bindings.describeCondition(selector) + ", but it is not");
    }
    if (called.process().getNoneStartEvent() == null) {
      throw createFailure(processId, "to have a none start event, but it has none");
    }
    if (computeCallDepth(element) >= MAX_CALL_DEPTH) {
      throw createFailure(processId, "to be called at a depth of at most " + MAX_CALL_DEPTH);
    }
    List<JsonVariable> variables =
        (activity.propagatesAllParentVariables()
                ? element.getVariables().selectVisible(List.of())
                : element.getVariables().selectLocal())
            .loadAll(VariableSelection.MAX_PASSED_BYTES);
    List<String> resultNames = listLocalResultNames();
    if (element.getDetails().getPassedDigestsCount() > 0) {
      // An earlier attempt of this step has failed.
      element.editDetails().clearPassedDigests();
    }
    for (JsonVariable variable : variables) {
      if (resultNames.contains(variable.name())) {
        element.editDetails().addPassedDigests(createDigest(variable));
      }
    }
    Element process = element.addCalledProcess(called);
    TokenTimes.raiseMillis(process, TokenTimes.getMillis(element));
    execution.getEventRecorder().recordActivation(process);
    process.getVariables().setLocal(variables);
    execution.getInterpreter().scheduleElement(process);
  }

  @Override
  public void onChildCompleted(FlowContext execution, Element element, Element child) {
    if (returnsAllVariables()) {
      List<JsonVariable> result =
          child.getVariables().selectLocal().loadAll(VariableSelection.MAX_PASSED_BYTES);
      // Output mappings name what they take, so they may read the variables of end listeners.
      boolean hasMappings = !activity.getOutputMappings().isEmpty();
      execution
          .getInterpreter()
          .applyResult(
              element,
              hasMappings ? result : ListenerVariables.revertEndListeners(element, result));
      return;
    }
    List<String> names = listLocalResultNames();
    if (!names.isEmpty()) {
      // An unchanged copy is no result, and must not hide a newer value of the caller.
      List<PassedDigest> passedDigests = element.getDetails().getPassedDigestsList();
      List<JsonVariable> result =
          child.getVariables().selectVisible(names).loadAll(VariableSelection.MAX_PASSED_BYTES);
      element
          .getVariables()
          .setLocal(
              ListenerVariables.revertEndListeners(element, result).stream()
                  .filter(variable -> !passedDigests.contains(createDigest(variable)))
                  .toList());
    }
  }

  @Override
  public void resumeElement(FlowContext execution, Element element) {
    if (!element.hasLiveChildren()) {
      execution.getInterpreter().completeElement(element);
    }
  }

  private boolean returnsAllVariables() {
    return activity.propagatesAllChildVariables() || !activity.getOutputMappings().isEmpty();
  }

  /**
   * Returns the variables of the called process that stay local, because only a loop reads them.
   */
  private List<String> listLocalResultNames() {
    return !returnsAllVariables() && activity.getFlowScope() instanceof MultiInstanceBody body
        ? body.getLoop().listResultNames()
        : List.of();
  }

  private static PassedDigest createDigest(JsonVariable variable) {
    return PassedDigest.newBuilder()
        .setName(variable.name())
        .setDigest(computeDigest(variable))
        .build();
  }

  private static ByteString computeDigest(JsonVariable variable) {
    return Deployments.computeDigest(ByteString.copyFrom(variable.value()));
  }

  private static int computeCallDepth(Element element) {
    Element process = element.getProcess();
    return process.isRoot() ? 0 : 1 + computeCallDepth(process.getParent());
  }

  private static StepFailure createFailure(String processId, String expectation) {
    return new StepFailure(
        ErrorType.CALLED_ELEMENT_ERROR,
        "Expected the process with BPMN process id '" + processId + "' " + expectation);
  }
}
