package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidState;
import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.CallActivity;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.LoopDefinition;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.engine.event.EventRecorder;
import io.tierflow.engine.execution.flow.Interpreter;
import io.tierflow.engine.execution.flow.ListenerVariables;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.EarlierValue;
import io.tierflow.engine.schema.MergedResult;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.engine.state.instance.VariableScope;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Puts the result of a migrated element where its target would have it. The source's output
 * mappings and loop have decided which variables are local.
 */
record ResultMigration(
    EventRecorder events, Element element, FlowNode sourceNode, RepairBudget budget) {
  /** Gives an instance of a loop the local variables that the target's loop reads. */
  void migrateLoopVariables() throws Rejection {
    LoopDefinition before = findLoop(sourceNode);
    if (before == null) {
      return;
    }
    LoopDefinition after = requireNonNull(findLoop(element.getNode()));
    String outputName = after.outputElementVariable();
    if (!Objects.equals(before.outputElementVariable(), outputName)) {
      removeOutputVariable(before);
    }
    migrateConditionVariables(before, after);
    Expression outputElement = after.outputElement();
    if (outputElement == null) {
      return;
    }
    for (String name : outputElement.getVariableNames()) {
      boolean isOutput = name.equals(outputName);
      if (after.readsResult(name)
          && !element.getVariables().definesVariable(name)
          && (isOutput || !(sourceNode instanceof FlowContainer))
          && !readsMergedResult(name, before)
          && isOutput) {
        element.getVariables().setLocal(name, JsonDocuments.encodeNull());
      }
    }
  }

  /**
   * The variables of a sub-process are read when the condition is evaluated, also in the target.
   */
  private void migrateConditionVariables(LoopDefinition before, LoopDefinition after)
      throws Rejection {
    Expression condition = after.completionCondition();
    if (condition == null
        || sourceNode instanceof FlowContainer
        || !Skips.hasResult(element)
        || awaitsMappings()
        || !Interpreter.isInParallelLoop(element)) {
      return;
    }
    MergedResult result = element.getDetails().getMergedResult();
    boolean isResultKnown = element.getDetails().hasMergedResult() && !result.getIsTruncated();
    for (String name : condition.getVariableNames()) {
      if (!after.readsResult(name)
          || before.readsResult(name)
          || element.getVariables().definesVariable(name)) {
        continue;
      }
      if (!isResultKnown && isDefinedOutside(element, name) && mayShareResults()) {
        throw createInvalidState(
            "the target's completion condition reads the variable '%s', of which %s has not kept its own value. Set it locally there"
                .formatted(name, element));
      }
      for (EarlierValue value : result.getVariablesList()) {
        if (value.getName().equals(name)) {
          byte[] json = value.getValue().toByteArray();
          budget.chargeVariables(List.of(new JsonVariable(name, json)));
          element.getVariables().setLocal(name, json);
        }
      }
    }
  }

  /** Returns whether another item can have merged a result after this one. */
  private boolean mayShareResults() {
    Element body = element.getParent();
    return Interpreter.isInParallelLoop(body.getParent())
        || body.getDetails().getLoop().getCompletedCount() > 0
        || body.listLiveChildren(ElementSearch.MAX_ELEMENT_COUNT).stream()
            .anyMatch(item -> !item.equals(element) && Skips.hasResult(item));
  }

  /** Merges the result that awaits output mappings which the target lacks. */
  void mergeUnmappedResult() throws Rejection {
    FlowNode targetNode = element.getNode();
    if (!awaitsMappings() || !targetNode.getOutputMappings().isEmpty()) {
      return;
    }
    if (!element.getDetails().hasResultNames()) {
      if (element.getDetails().getUnappliedResult().isEmpty()) {
        throw createInvalidState(
            "%s has a result from before the upgrade to feature level 5, and its target has no output mappings. Correct the mappings instead of removing them"
                .formatted(sourceNode));
      }
      return;
    }
    List<String> names = element.getDetails().getResultNames().getNamesList();
    element.editDetails().clearResultNames();
    if (targetNode instanceof CallActivity call && !call.propagatesAllChildVariables()) {
      return;
    }
    for (String name : names) {
      if (!declaresVariable(targetNode, name)) {
        List<JsonVariable> variable =
            List.of(new JsonVariable(name, requireNonNull(element.getVariables().findLocal(name))));
        budget.chargeVariables(variable);
        element
            .getParent()
            .getVisibleVariables()
            .mergeVariables(ListenerVariables.revertEndListeners(element, variable));
      }
    }
  }

  /** Returns whether {@code name} is local in each instance of {@code node}, as is its result. */
  private static boolean declaresVariable(FlowNode node, String name) {
    LoopDefinition loop = findLoop(node);
    return node.getInputMappings().assignsVariable(name)
        || (loop != null
            && (name.equals(loop.outputElementVariable()) || isItemVariable(loop, name)));
  }

  private static boolean isItemVariable(LoopDefinition loop, String name) {
    return name.equals(loop.inputElement()) || name.equals("loopCounter");
  }

  private boolean awaitsMappings() {
    return Skips.awaitsMappings(element, sourceNode);
  }

  /** The source's declaration would keep a result of that name from propagating. */
  private void removeOutputVariable(LoopDefinition before) throws Rejection {
    String name = before.outputElementVariable();
    if (name == null || isItemVariable(before, name)) {
      return;
    }
    VariableScope variables = element.getVariables();
    byte[] value = variables.findLocal(name);
    if (value != null && !Arrays.equals(value, JsonDocuments.encodeNull())) {
      throw createInvalidState(
          "%s has its output in the variable '%s', which the target's output element is not"
              .formatted(element, name));
    }
    variables.removeLocal(name);
    if (value != null) {
      events.recordVariableRemoval(element, name);
    }
  }

  /**
   * Returns whether the value of {@code name} in an enclosing scope is the one that this instance
   * must read. Throws if that can be the result of another instance.
   */
  private boolean readsMergedResult(String name, LoopDefinition before) throws Rejection {
    boolean isContainer = sourceNode instanceof FlowContainer;
    boolean hasMerged =
        isContainer
            ? element.getState() == ElementState.ACTIVE || Skips.hasResult(element)
            : Skips.hasResult(element) && !awaitsMappings();
    boolean hasDropped =
        sourceNode instanceof CallActivity call && !call.propagatesAllChildVariables();
    boolean isOutside = isDefinedOutside(element, name);
    // The target's output mappings could set the variable, but the element has passed them.
    hasDropped |=
        !isOutside
            && element.getState() == ElementState.LEAVING
            && !element.getNode().getOutputMappings().isEmpty();
    if (!hasMerged || !(hasDropped || isOutside)) {
      return false;
    }
    if (!isContainer && !hasDropped && !Interpreter.isInParallelLoop(element)) {
      return true;
    }
    if (!isContainer && before.readsResult(name)) {
      return false;
    }
    throw createInvalidState(
        "the target's loop reads the variable '%s', of which %s has not kept its own value"
            .formatted(name, element));
  }

  static boolean isDefinedOutside(Element element, String name) {
    Element scope = element.getParent();
    while (!scope.isProcess() && !scope.getVariables().definesVariable(name)) {
      scope = scope.getParent();
    }
    return scope.getVariables().definesVariable(name);
  }

  /** Returns the loop of which {@code node} is the inner activity, or null. */
  private static @Nullable LoopDefinition findLoop(FlowNode node) {
    return node.getFlowScope() instanceof MultiInstanceBody body
            && node.equals(body.getInnerActivity())
        ? body.getLoop()
        : null;
  }
}
