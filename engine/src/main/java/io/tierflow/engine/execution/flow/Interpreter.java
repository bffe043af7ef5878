package io.tierflow.engine.execution.flow;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.expression.VariableMappings;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.schema.MergedResult;
import io.tierflow.engine.schema.ResultNames;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.engine.state.instance.VariableScope;
import io.tierflow.runtime.SmallMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves elements through their states, breadth-first in the order of each instance's {@link
 * StepQueue}. A step is determined by the element's state alone, so a stale entry has no effect.
 */
public final class Interpreter {
  private static final int MAX_MERGED_RESULT_BYTES = 4 << 10;

  /** Stops a model that multiplies its tokens without end. */
  private static final int MAX_ELEMENTS_PER_INSTANCE = 1_000_000;

  private final FlowContext execution;
  private final SmallMap<Instance, StepQueue> stepQueues = new SmallMap<>();

  /** The step queues that are not empty and that this transaction is to continue. */
  private final Deque<StepQueue> runnableStepQueues = new ArrayDeque<>(1);

  private final Removals removals;

  /** The element whose step is running. The elements that it activates get its token. */
  private @Nullable Element stepElement;

  public Interpreter(FlowContext execution) {
    this.execution = execution;
    this.removals = new Removals(execution);
  }

  public void scheduleElement(Element element) {
    resumeStepQueue(element.getInstance()).addElement(element);
  }

  /**
   * Returns whether {@code instance} has steps left that it would have taken with an unlimited work
   * budget. Its next timer or message must wait for them.
   */
  public boolean hasDeferredSteps(Instance instance) {
    StepQueue stepQueue = stepQueues.findValue(instance);
    return stepQueue == null ? StepQueue.hasStoredSteps(instance) : !stepQueue.isEmpty();
  }

  /** Returns whether a cancellation need not wait for the remaining steps of {@code instance}. */
  public boolean acceptsCancellation(Instance instance) {
    return StepQueue.isLongRunning(instance);
  }

  public Element activateElement(Element scope, FlowNode node) {
    // A scope without children has the time of the last one. A join has that of its own tokens.
    boolean isWaitingJoin = node instanceof InclusiveGateway && scope.equals(stepElement);
    long tokenMillis = stepElement == null || isWaitingJoin ? 0 : TokenTimes.getMillis(stepElement);
    Element element = scope.addChild(node);
    TokenTimes.raiseMillis(element, tokenMillis);
    execution.getEventRecorder().recordActivation(element);
    if (resumeStepQueue(scope.getInstance()).countActivation(scope, node)) {
      execution
          .getIncidents()
          .raiseIncident(
              element,
              ErrorType.UNKNOWN,
              ("Expected the cycle through %s to reach a wait state, but it has exceeded its work limit (cycle-work-limit)."
                      + " Correct its variables if it cannot end, and resolve the incident to continue it")
                  .formatted(node));
    }
    scheduleElement(element);
    return element;
  }

  /**
   * Ends the element's waits and schedules its completion. The incident of a failed event stays,
   * and suspends the completion, because that event came first.
   */
  public void completeElement(Element element) {
    if (element.getDetails().getFailedEventsCount() == 0) {
      releaseWaits(element);
    } else {
      stopWaiting(element);
    }
    element.setState(ElementState.COMPLETING);
    scheduleElement(element);
  }

  /** Completes the element with the variables of a job, message or called process. */
  public void completeElement(Element element, List<JsonVariable> variables) {
    applyResult(element, variables);
    completeElement(element);
  }

  /**
   * Keeps a result local if output mappings will select from it, and otherwise merges it. A result
   * for which a scope has no room stays with the element, whose completion raises an incident.
   */
  public void applyResult(Element element, List<JsonVariable> variables) {
    try {
      setResultVariables(element, variables);
    } catch (LimitExceededException e) {
      ByteString result = Records.joinVariables(variables);
      execution.getState().getBudget().chargeBytes(result.size());
      element.editDetails().setUnappliedResult(result);
    }
  }

  private void setResultVariables(Element element, List<JsonVariable> variables) {
    if (element.getNode().getOutputMappings().isEmpty()) {
      element.getVariables().mergeVariables(variables);
      keepLoopResult(element, variables);
    } else {
      ResultNames.Builder created = element.getDetails().getResultNames().toBuilder();
      for (JsonVariable variable : variables) {
        if (!element.getVariables().definesVariable(variable.name())
            || element.getNode().getInputMappings().assignsVariable(variable.name())) {
          created.addNames(variable.name());
        }
      }
      element.getVariables().setLocal(variables);
      if (execution.getTransaction().getFeatureLevel() >= 5) {
        element.editDetails().setResultNames(created);
      }
    }
  }

  /**
   * Keeps a local copy of what a loop's instance has merged. A concurrent instance may replace the
   * merged values before the output element and the completion condition have read them.
   */
  private static void keepLoopResult(Element element, List<JsonVariable> variables) {
    if (!(element.getNode().getFlowScope() instanceof MultiInstanceBody body)
        || !isInParallelLoop(element)) {
      return;
    }
    for (JsonVariable variable : variables) {
      if (body.getLoop().readsResult(variable.name())) {
        element.getVariables().setLocal(variable.name(), variable.value());
      }
    }
    if (body.getLoop().completionCondition() != null
        && element.getInstance().getState().getTransaction().getFeatureLevel() >= 5) {
      recordMergedResult(element.editDetails().getMergedResultBuilder(), variables);
    }
  }

  /** It is stored only if the item then waits, as with an incident of the completion condition. */
  private static void recordMergedResult(
      MergedResult.Builder result, List<JsonVariable> variables) {
    long byteCount = result.build().getSerializedSize();
    for (JsonVariable variable : variables) {
      byteCount += variable.name().length() + variable.value().length;
    }
    if (result.getIsTruncated() || byteCount > MAX_MERGED_RESULT_BYTES) {
      result.clearVariables().setIsTruncated(true);
      return;
    }
    for (JsonVariable variable : variables) {
      result
          .addVariablesBuilder()
          .setName(variable.name())
          .setValue(ByteString.copyFrom(variable.value()));
    }
  }

  public static boolean isInParallelLoop(Element element) {
    for (Element scope = element; !scope.isRoot(); scope = scope.getParent()) {
      if (scope.getNode() instanceof MultiInstanceBody body && !body.getLoop().sequential()) {
        return true;
      }
    }
    return false;
  }

  /** Terminates the element and its descendants, which stop reacting at once. */
  public void terminateElement(Element element) {
    endElement(element, false);
  }

  /** Terminates the scope's present children and tokens, which stop reacting at once. */
  public void terminateChildren(Element scope) {
    scope.markChildrenTerminated();
    scope.editDetails().clearJoinTokens();
    removals.scheduleRemoval(scope);
  }

  public void takeFlows(Element source, List<SequenceFlow> flows) {
    TokenTimes.recordDiversions(source, flows);
    for (int index = 0; index < flows.size(); index++) {
      SequenceFlow flow = flows.get(index);
      execution.getState().getBudget().chargeStep();
      Joins.passToken(execution, source, flow);
    }
  }

  /**
   * Evaluates the joins in {@code element} and its enclosing scopes again. An earlier release may
   * have stored tokens that the present rule lets pass, with no element left to resume their scope.
   */
  public void resumeJoins(Element element) {
    for (Element scope = element; ; scope = scope.getParent()) {
      if (scope.getDetails().getJoinTokensCount() > 0) {
        scheduleElement(scope);
      }
      if (scope.isRoot()) {
        return;
      }
    }
  }

  /** Makes {@link #runStepQueues} continue the steps of {@code instance}. */
  public StepQueue resumeStepQueue(Instance instance) {
    StepQueue stepQueue = stepQueues.findValue(instance);
    if (stepQueue == null) {
      stepQueue = new StepQueue(execution, instance);
      stepQueues.addEntry(instance, stepQueue);
    }

    if (!stepQueue.isRunnable) {
      stepQueue.isRunnable = true;
      runnableStepQueues.add(stepQueue);
    }
    return stepQueue;
  }

  /** The caller bounds the number of ended elements in {@code scope}. */
  public void finishRemoval(Element scope) {
    removals.finishRemoval(scope);
  }

  public void resumeRemoval(Element element) {
    removals.scheduleRemoval(element);
  }

  /**
   * Continues a step that version 0.1.0 deferred. If that was part of a termination, the nearest
   * live scope still waits for it.
   */
  public void resumeElement(Element element) {
    removals.scheduleRemoval(element);
    Element scope = element;
    while (!scope.isLive()) {
      if (scope.isRoot()) {
        return;
      }
      scope = scope.getParent();
    }
    scheduleElement(scope);
  }

  /** Takes steps until all step queues are empty or the budget is spent. */
  public void runStepQueues() {
    WorkBudget budget = execution.getState().getBudget();
    removals.runRemovals();
    while (!runnableStepQueues.isEmpty() && budget.allowsStep()) {
      StepQueue stepQueue = runnableStepQueues.getFirst();
      if (!stepQueue.isEmpty()) {
        long earlierWork = budget.getRepeatableWork();
        long earlierHash = budget.getWriteHash();
        budget.chargeStep();
        runStep(stepQueue.removeFirst());
        stepQueue.addStep(
            Math.ceilDiv(budget.getRepeatableWork() - earlierWork, WorkBudget.UNITS_PER_STEP),
            budget.getWriteHash() - earlierHash);
        // Removing early lets a following wait take a terminated one's subscription over.
        removals.runRemovals();
      }
      Instance instance = stepQueue.getInstance();
      if (stepQueue.isEmpty()
          && instance.hasLateTimers()
          && !new TimerEntries(execution, instance).tryPruneLateTimers()) {
        // This step has no effect, but keeps the instance unsettled until the pruning has ended.
        stepQueue.addElement(instance.getRoot());
      }
      if (stepQueue.isEmpty()) {
        stepQueue.isRunnable = false;
        stepQueue.endRun();
        runnableStepQueues.remove(stepQueue);
      }
    }
  }

  /** Stores the steps and removals that the budget did not cover. */
  public void saveRemainingWork() {
    for (int index = 0; index < stepQueues.getSize(); index++) {
      stepQueues.getValue(index).saveEntries();
    }
    removals.savePositions();
  }

  void releaseWaits(Element element) {
    stopWaiting(element);
    execution.getIncidents().deleteIncident(element);
    if (element.getDetails().getFailedEventsCount() > 0) {
      element.editDetails().clearFailedEvents();
    }
  }

  private void stopWaiting(Element element) {
    execution.getEvents().unsubscribeEvents(element, _ -> true);
    execution.getJobs().deleteJob(element);
  }

  Behavior getBehavior(Element element) {
    return execution.getBehavior(element.getNode());
  }

  private void runStep(@Nullable Element element) {
    if (element == null || !element.isLive() || element.hasIncident()) {
      return;
    }
    Behavior behavior = getBehavior(element);
    stepElement = element;
    try {
      execution.getStepGuard().beginStep(execution.getState(), element);
      switch (element.getState()) {
        case ACTIVATING -> runActivation(element, behavior);
        case STARTING -> {
          if (!element.hasLiveChildren()) {
            startElement(element, behavior);
          }
        }
        case COMPLETING, LEAVING -> runCompletion(element, behavior);
        default -> behavior.resumeElement(execution, element);
      }
    } catch (StepFailure failure) {
      execution.getIncidents().raiseIncident(element, failure.getType(), failure.getMessage());
    }
    stepElement = null;
    execution.getStepGuard().endStep();
  }

  private void runActivation(Element element, Behavior behavior) throws StepFailure {
    if (element.getInstance().getElementCount() > MAX_ELEMENTS_PER_INSTANCE) {
      throw new StepFailure(
          ErrorType.UNKNOWN,
          "Expected to activate %s, but the instance has more than %d active elements"
              .formatted(element, MAX_ELEMENTS_PER_INSTANCE));
    }
    FlowNode node = element.getNode();
    List<JsonVariable> inputs =
        evaluateMappings(element, node.getInputMappings(), VariableLookup.EMPTY);
    List<JsonVariable> shadowed = inputs.isEmpty() ? List.of() : new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      JsonVariable input = inputs.get(index);
      byte[] previous = element.getVariables().findLocal(input.name());
      if (previous != null) {
        shadowed.add(new JsonVariable(input.name(), previous));
      }
      element.getVariables().setLocal(input.name(), input.value());
    }
    if (tryStartListeners(element, Listener.Event.START)) {
      element.setState(ElementState.STARTING);
      return;
    }
    try {
      startElement(element, behavior);
    } catch (StepFailure failure) {
      // The retry must evaluate the input mappings against the variables that the user corrects.
      inputs.forEach(input -> element.getVariables().removeLocal(input.name()));
      element.getVariables().setLocal(shadowed);
      throw failure;
    }
  }

  private void startElement(Element element, Behavior behavior) throws StepFailure {
    ElementState previousState = element.getState();
    try {
      element.setState(ElementState.ACTIVE);
      execution.getEvents().subscribeEvents(element, element.getNode().getBoundaryEvents());
      behavior.start(execution, element);
    } catch (StepFailure failure) {
      releaseWaits(element);
      element.setState(previousState);
      throw failure;
    }
  }

  /**
   * Returns false if {@code owner} has no listener for {@code event}. Otherwise one listener at a
   * time is its only live child, and it takes its next step after the last.
   */
  public boolean tryStartListeners(Element owner, Listener.Event event) {
    Listener first = owner.getNode().findListener(event);
    if (first != null) {
      activateElement(owner, first);
    }
    return first != null;
  }

  /** Passes {@code variables} on from {@code element} as its output mappings would. */
  public static void mergeOutputs(Element element, List<JsonVariable> variables) {
    getOutputScope(element).mergeVariables(variables);
    keepLoopResult(element, variables);
  }

  /** The outputs of a loop's instance must reach its own output element. */
  private static VariableScope getOutputScope(Element element) {
    boolean isLoopInstance = element.getNode().getFlowScope() instanceof MultiInstanceBody;
    return (isLoopInstance || element.isRoot() ? element : element.getParent())
        .getVisibleVariables();
  }

  private void runCompletion(Element element, Behavior behavior) throws StepFailure {
    if (!element.getDetails().getUnappliedResult().isEmpty()) {
      setResultVariables(
          element, Records.splitVariables(element.getDetails().getUnappliedResult()));
      element.editDetails().clearUnappliedResult();
    }
    if (element.getState() == ElementState.COMPLETING) {
      VariableMappings mappings = element.getNode().getOutputMappings();
      if (!mappings.isEmpty()) {
        mergeOutputs(element, evaluateMappings(element, mappings, getOutputScope(element)));
      }
      element.setState(ElementState.LEAVING);
      tryStartListeners(element, Listener.Event.END);
    }
    if (element.getNode().findListener(Listener.Event.END) != null && element.hasLiveChildren()) {
      return;
    }
    if (!element.isRoot()) {
      TokenTimes.recordCompletion(element);
      if (!(element.getNode() instanceof Listener)) {
        getBehavior(element.getParent()).onChildCompleted(execution, element.getParent(), element);
      }
      behavior.leaveElement(execution, element);
      Compensations.recordCompletion(element);
    }
    endElement(element, true);
  }

  private List<JsonVariable> evaluateMappings(
      Element element, VariableMappings mappings, VariableLookup destination) throws StepFailure {
    try {
      return mappings.isEmpty()
          ? List.of()
          : mappings.evaluateMappings(
              element.getVariables(), destination, execution.getCalendarMillis());
    } catch (EvaluationException e) {
      throw new StepFailure(ErrorType.IO_MAPPING_ERROR, String.valueOf(e.getMessage()));
    }
  }

  /** Takes the element out of its scope. Only the removal of its descendants may be left. */
  private void endElement(Element element, boolean isCompleted) {
    execution.getEventRecorder().recordEnd(element, isCompleted);
    if (element.isRoot()) {
      execution.getLifecycle().endInstance(element, isCompleted);
      resumeStepQueue(element.getInstance()).clearEntries();
    } else {
      if (!isCompleted) {
        TokenTimes.recordDiversions(element, List.of());
      }
      scheduleElement(element.getParent());
    }
    if (element.findFirstChild() == null) {
      removals.removeElement(element);
    } else {
      releaseWaits(element);
      element.markEnded();
      removals.scheduleRemoval(element);
    }
  }
}
