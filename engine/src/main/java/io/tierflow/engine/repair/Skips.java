package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidArgument;
import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.ConditionalGateway;
import io.tierflow.bpmn.model.EventBasedGateway;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.ParallelGateway;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Compensations;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.engine.state.instance.LoopCollection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes on the tokens of skipped elements as their completion would. The caller ends them. */
final class Skips {
  private final FlowContext execution;
  private final RepairBudget budget;
  private final Set<Element> scopes = new HashSet<>();
  private final Set<Element> completedItems = new HashSet<>();

  /**
   * The elements whose completions their parents have. One request can skip a scope and its child.
   */
  private final Set<Element> recordedElements = new HashSet<>();

  /** Of the model. Null until it is needed. */
  private @Nullable Boolean hasHandlers;

  Skips(FlowContext execution, RepairBudget budget) {
    this.execution = execution;
    this.budget = budget;
  }

  /** Such a scope continues when it is empty. Any other that loses its last token is terminated. */
  boolean hasSkippedChild(Element scope) {
    return scopes.contains(scope);
  }

  /** Returns whether {@code element} is an instance of a loop that counts it as completed. */
  boolean isCompletedItem(Element element) {
    return completedItems.contains(element);
  }

  void skipElement(Element element) throws Rejection {
    FlowNode node = element.getNode();
    if (!hasCertainSuccessor(element)) {
      throw createInvalidArgument(
          node + " has no certain successor, so it cannot be skipped. Move its token instead");
    }
    scopes.add(element.getParent());
    budget.chargeEntries(Math.max(1, node.getOutgoing().size()));
    if (node instanceof MultiInstanceBody body && element.getState() == ElementState.ACTIVE) {
      mergeOutputCollection(element, body);
    }
    recordCompletions(element);
    if (node.getFlowScope() instanceof MultiInstanceBody) {
      completeItem(element);
    } else if (node instanceof ThrowEvent event && event.getLinkTarget() != null) {
      execution.getInterpreter().activateElement(element.getParent(), event.getLinkTarget());
    } else {
      execution.getInterpreter().takeFlows(element, node.getOutgoing());
    }
  }

  /** Passes up what has completed within {@code skipped}. Skipped work needs no compensation. */
  private void recordCompletions(Element skipped) throws Rejection {
    List<Element> elements =
        skipped.hasLiveChildren() && canRecordCompletions(skipped)
            ? new ElementSearch(skipped).listLiveElements()
            : List.of(skipped);
    for (Element element : elements.reversed()) {
      if (!recordedElements.add(element)) {
        continue;
      }
      if (hasResult(element)) {
        Compensations.recordCompletion(element);
      } else {
        Compensations.tryRecordNestedCompletions(element);
      }
    }
  }

  private boolean canRecordCompletions(Element element) {
    if (hasHandlers == null) {
      hasHandlers =
          element.getDefinition().process().getElements().stream()
              .anyMatch(node -> node instanceof Activity activity && activity.isForCompensation());
    }
    return hasHandlers || Compensations.recordsAllCompletions(element);
  }

  static boolean hasResult(Element element) {
    return element.getState() == ElementState.COMPLETING
        || element.getState() == ElementState.LEAVING;
  }

  /**
   * Returns whether the result of {@code element} has yet to pass the output mappings of {@code
   * node}.
   */
  static boolean awaitsMappings(Element element, FlowNode node) {
    return element.getState() == ElementState.COMPLETING && !node.getOutputMappings().isEmpty();
  }

  private boolean hasCertainSuccessor(Element element) {
    FlowNode node = element.getNode();
    return switch (node) {
      case ExecutableProcess _, Listener _, EventBasedGateway _ -> false;
      case ConditionalGateway _ -> node.getOutgoing().size() <= 1;
      // Without its effect, the scope would continue in a way that the model does not have.
      case ThrowEvent event ->
          switch (event.getDefinition()) {
            case EventDefinition.Terminate _, EventDefinition.ErrorThrow _ -> false;
            case EventDefinition.EscalationThrow escalation ->
                hasResult(element)
                    || !execution
                        .getEvents()
                        .isEscalationInterrupting(element, escalation.escalationCode());
            default -> true;
          };
      case Activity _, CatchEvent _, ParallelGateway _ -> true;
    };
  }

  private void mergeOutputCollection(Element element, MultiInstanceBody body) throws Rejection {
    String name = body.getLoop().outputCollection();
    if (name != null) {
      List<JsonVariable> outputs =
          List.of(new JsonVariable(name, requireNonNull(element.getVariables().findLocal(name))));
      budget.chargeVariables(outputs);
      element.getParent().getVariables().mergeVariables(outputs);
    }
  }

  /** A variable that the item lacks can have the result of another item. */
  private static boolean readsOuterVariable(Element item) {
    MultiInstanceBody body = (MultiInstanceBody) item.getParent().getNode();
    return body.getLoop().listResultNames().stream()
        .anyMatch(name ->
            !item.getVariables().definesVariable(name)
                && ResultMigration.isDefinedOutside(item, name));
  }

  private void completeItem(Element item) {
    Element body = item.getParent();
    boolean hasSetVariables = hasResult(item) && !awaitsMappings(item, item.getNode());
    // With an incident, that result has not sufficed for the loop's expressions.
    boolean hasUsableResult = hasSetVariables && !item.hasIncident();
    // An earlier item may have met the completion condition.
    if (!item.isLive() || (!hasUsableResult && readsOuterVariable(item))) {
      return;
    }
    try {
      execution.getBehavior(body.getNode()).onChildCompleted(execution, body, item);
      completedItems.add(item);
    } catch (StepFailure missingResult) {
      // The loop's expressions need the skipped work, so the item counts as terminated. Its output
      // is collected before the completion condition is evaluated.
      if (!hasSetVariables
          && ((MultiInstanceBody) body.getNode()).getLoop().outputElement() != null) {
        new LoopCollection(body, RecordKind.LOOP_OUTPUT)
            .writeItem(item.getDetails().getLoopIndex(), JsonDocuments.encodeNull());
      }
    }
  }
}
