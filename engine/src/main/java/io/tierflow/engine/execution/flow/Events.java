package io.tierflow.engine.execution.flow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.ReceiveTask;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.timer.TimerSchedule;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.execution.ErrorType;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.execution.timer.Timers;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.FailedEvent;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.engine.state.instance.InstanceClock;
import io.tierflow.engine.state.message.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Subscribes elements to catch events, and carries out an event that occurs. */
public final class Events {
  private final FlowContext execution;

  public Events(FlowContext execution) {
    this.execution = execution;
  }

  /** Makes {@code owner} wait for each of {@code events}. On failure it waits for none of them. */
  public void subscribeEvents(Element owner, List<? extends CatchEvent> events) throws StepFailure {
    try {
      for (int index = 0; index < events.size(); index++) {
        subscribeEvent(owner, events.get(index), events.get(index).getDefinition());
      }
    } catch (StepFailure failure) {
      unsubscribeEvents(owner, events::contains);
      throw failure;
    }
  }

  /** Makes {@code owner} wait for {@code definition}, which belongs to {@code event}. */
  public void subscribeEvent(Element owner, FlowNode event, EventDefinition definition)
      throws StepFailure {
    long nowMillis = execution.getCalendarMillis();

    switch (definition) {
      case EventDefinition.Message message -> {
        String correlationKey =
            evaluateCorrelationKey(owner, requireNonNull(message.correlationKey()));
        String name = evaluateName(owner, "message name", message.name());
        execution.getSubscriptions().openSubscription(owner, event, name, correlationKey);
      }
      case EventDefinition.Signal signal -> {
        String name = evaluateName(owner, "signal name", signal.name());
        execution.getSubscriptions().openSubscription(owner, event, Channel.SIGNAL_NAME, name);
      }
      case EventDefinition.Timer timer -> {
        TimerSchedule schedule =
            StepFailure.evaluateOrFail(
                () -> timer.timer().evaluateSchedule(owner.getVisibleVariables(), nowMillis));
        startTimer(owner, new Timers(execution.getTransaction()).createTimer(event, schedule));
      }
      // Errors and escalations are looked up in the model when they are thrown.
      default -> {}
    }
  }

  /** Evaluates an expression that must give a non-blank string of limited length. */
  public String evaluateName(Element element, String description, Expression expression)
      throws StepFailure {
    String name;
    try {
      name =
          expression.evaluateString(element.getVisibleVariables(), execution.getCalendarMillis());
    } catch (EvaluationException e) {
      throw new StepFailure(e);
    }
    StepFailure.checkName(description, name);
    if (name.isBlank()) {
      throw new StepFailure(
          ErrorType.EXTRACT_VALUE_ERROR,
          "Expected the %s of %s to be non-blank, but '%s' evaluated to a blank string"
              .formatted(description, element.getNode(), expression.getText()));
    }
    return name;
  }

  /**
   * Triggers the innermost error event that catches {@code code}, also across call activities.
   * Returns false if there is none.
   */
  public boolean throwError(Element source, String code, List<JsonVariable> variables) {
    return throwToCatcher(
        source,
        variables,
        event ->
            event.getDefinition() instanceof EventDefinition.ErrorCatch error
                ? rankCode(error.errorCode(), code)
                : 0);
  }

  /** Triggers the innermost escalation event that catches {@code code}, if there is one. */
  public void throwEscalation(Element source, String code) {
    throwToCatcher(source, List.of(), event -> rankEscalation(event, code));
  }

  /**
   * Returns whether an interrupting event would catch the escalation of {@code source}. If {@code
   * codeExpression} fails, returns whether one could.
   */
  public boolean isEscalationInterrupting(Element source, Expression codeExpression) {
    Function<CatchEvent, Integer> ranking;
    try {
      String code = evaluateName(source, "escalation code", codeExpression);
      ranking = event -> rankEscalation(event, code);
    } catch (StepFailure unknownCode) {
      ranking =
          event ->
              event.getDefinition() instanceof EventDefinition.EscalationCatch
                      && event.isInterrupting()
                  ? 1
                  : 0;
    }
    Catcher catcher = findCatcher(source, ranking);
    return catcher != null && catcher.event().isInterrupting();
  }

  private static int rankEscalation(CatchEvent event, String code) {
    return event.getDefinition() instanceof EventDefinition.EscalationCatch escalation
        ? rankCode(escalation.escalationCode(), code)
        : 0;
  }

  /** Ends the waits of {@code owner} for the events that {@code filter} selects. */
  public void unsubscribeEvents(Element owner, Predicate<FlowNode> filter) {
    if (owner.getDetails().getTimersCount() > 0) {
      ElementDetails.Builder record = owner.editDetails();
      List<TimerRecord> timers = List.copyOf(record.getTimersList());
      record.clearTimers();
      for (TimerRecord timer : timers) {
        if (filter.test(owner.getDefinition().getNode(timer.getEventIndex()))) {
          new TimerEntries(execution, owner.getInstance()).cancelTimer(owner, timer);
        } else {
          record.addTimers(timer);
        }
      }
      new TimerEntries(execution, owner.getInstance()).updateLateTimers(owner);
    }
    execution.getSubscriptions().detachSubscriptions(owner, filter);
  }

  /** Carries out a message or signal event as a step, which raises an incident if it fails. */
  public void receiveMessage(Element owner, FlowNode event, ByteString variables) {
    try {
      execution.getStepGuard().beginStep(execution.getState(), owner);
      triggerEvent(owner, event, Records.splitVariables(variables));
    } catch (StepFailure failure) {
      FailedEvent.Builder failed = FailedEvent.newBuilder().setEventIndex(event.getIndex());
      suspendEvent(owner, failed.setVariables(variables).build(), failure);
    }
    execution.getStepGuard().endStep();
  }

  /** Ends the wait of {@code owner} for one event, until a user resolves the incident. */
  public void failSubscription(Element owner, int eventIndex, String message) {
    FailedEvent failed =
        FailedEvent.newBuilder().setEventIndex(eventIndex).setIsSubscription(true).build();
    if (owner.isLive()) {
      suspendEvent(owner, failed, new StepFailure(ErrorType.UNKNOWN, message));
    }
  }

  /** Carries out the events that {@code owner} has kept for the resolution of its incident. */
  void retryFailedEvents(Element owner) {
    List<FailedEvent> failedEvents = List.copyOf(owner.getDetails().getFailedEventsList());
    owner.editDetails().clearFailedEvents();
    for (FailedEvent failed : failedEvents) {
      // An earlier event may have ended this one's wait.
      boolean isStartOfInterrupted =
          owner.getDetails().getInterrupted()
              && owner.getDefinition().getNode(failed.getEventIndex()) instanceof StartEvent;
      if (owner.isLive() && !isStartOfInterrupted) {
        retryEvent(owner, failed);
      }
    }
  }

  /** Carries out {@code event}, which the live element {@code owner} was waiting for. */
  void triggerEvent(Element owner, FlowNode event, List<JsonVariable> variables) {
    Interpreter interpreter = execution.getInterpreter();
    if (event.equals(owner.getNode())) {
      interpreter.completeElement(owner, variables);
    } else if (owner.getDetails().getFailedEventsCount() > 0 && isInterrupting(event)) {
      queueInterruption(owner, event, variables);
    } else if (event instanceof StartEvent start) {
      startEventSubProcess(owner, start, variables);
    } else {
      // A boundary event, or the catch event behind an event-based gateway.
      Element caught = interpreter.activateElement(owner.getParent(), event);
      TokenTimes.followStart(caught, owner);
      interpreter.completeElement(caught, variables);
      if (((CatchEvent) event).isInterrupting()) {
        TokenTimes.followScope(caught, owner);
        interpreter.terminateElement(owner);
      }
    }
  }

  /** Carries out the event of a timer that is not due, in a trial whose effects are discarded. */
  public void triggerTimerEarly(Element owner, CatchEvent event) {
    receiveMessage(owner, event, ByteString.EMPTY);
  }

  public void fireTimer(Element owner, int eventIndex, long dueMillis) {
    List<TimerRecord> timers = owner.getDetails().getTimersList();
    for (int index = 0; index < timers.size(); index++) {
      TimerRecord timer = timers.get(index);
      if (timer.getEventIndex() == eventIndex && timer.getDueMillis() == dueMillis) {
        owner.editDetails().removeTimers(index);
        new TimerEntries(execution, owner.getInstance()).updateLateTimers(owner);
        runTimerStep(owner, timer);
        return;
      }
    }
  }

  private String evaluateCorrelationKey(Element element, Expression expression) throws StepFailure {
    try {
      return StepFailure.checkName(
          "correlation key",
          expression.evaluateCorrelationKey(
              element.getVisibleVariables(), execution.getCalendarMillis()));
    } catch (EvaluationException e) {
      throw new StepFailure(e);
    }
  }

  private void runTimerStep(Element owner, TimerRecord timer) {
    try {
      execution.getStepGuard().beginStep(execution.getState(), owner);
      Timers calculator = new Timers(execution.getTransaction());
      FlowNode event = owner.getDefinition().getNode(timer.getEventIndex());
      execution.getSubscriptions().detachSubscriptions(owner, event::equals);
      TimerRecord postponed = calculator.tryPostpone(timer, event, owner.getVariables());
      if (postponed == null) {
        InstanceClock clock = owner.getInstance().getClock();
        long eventMillis = calculator.getWaitEndMillis(timer);
        if (timer.getWaitMillis() == 0) {
          clock.beginRepeatableStep(
              eventMillis, timer.getTokenDelayMillis(), owner, timer.getEventIndex());
        } else {
          clock.beginStep(eventMillis);
        }
      }
      if (owner.getState() == ElementState.ACTIVE) {
        startTimer(
            owner,
            postponed == null
                ? StepFailure.evaluateOrFail(
                    () -> calculator.advanceTimer(timer, event, owner.getVariables()))
                : postponed);
      }
      if (postponed == null) {
        triggerEvent(owner, event, List.of());
      }
    } catch (StepFailure failure) {
      FailedEvent.Builder failed = FailedEvent.newBuilder().setEventIndex(timer.getEventIndex());
      suspendEvent(owner, failed.setTimer(timer).build(), failure);
    }
    execution.getStepGuard().endStep();
  }

  private void retryEvent(Element owner, FailedEvent failed) {
    if (failed.hasTimer()) {
      runTimerStep(owner, failed.getTimer());
      return;
    }
    FlowNode event = owner.getDefinition().getNode(failed.getEventIndex());
    try {
      execution.getStepGuard().beginStep(execution.getState(), owner);
      if (event instanceof ExecutableProcess) {
        execution
            .getSubscriptions()
            .openSubscription(
                owner, event, Channel.MAIN_KEY_NAME, owner.getInstance().findMainKey());
      } else if ((failed.getIsSubscription() || !isInterrupting(event))
          && owner.getState() == ElementState.ACTIVE) {
        subscribeEvent(
            owner,
            event,
            event instanceof ReceiveTask task
                ? task.getMessage()
                : ((CatchEvent) event).getDefinition());
      }
      if (!failed.getIsSubscription()) {
        triggerEvent(owner, event, Records.splitVariables(failed.getVariables()));
      }
    } catch (StepFailure failure) {
      suspendEvent(owner, failed, failure);
    }
    execution.getStepGuard().endStep();
  }

  /**
   * Returns whether an element that keeps the failed event {@code kept} does not wait for {@code
   * other}.
   */
  private static boolean isEndedBy(FlowNode other, FlowNode kept) {
    return isInterrupting(kept)
        ? other instanceof StartEvent || !(kept instanceof StartEvent)
        : other.equals(kept);
  }

  /** Returns whether a failed event keeps {@code owner} from waiting for {@code event}. */
  public static boolean isSuspended(Element owner, FlowNode event) {
    for (FailedEvent failed : owner.getDetails().getFailedEventsList()) {
      FlowNode kept = owner.getDefinition().getNode(failed.getEventIndex());
      if (failed.getIsSubscription() ? event.equals(kept) : isEndedBy(event, kept)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isInterrupting(FlowNode event) {
    return !(event instanceof CatchEvent catchEvent) || catchEvent.isInterrupting();
  }

  /** An interruption must not end a failed event, so it follows that one on resolution. */
  private void queueInterruption(Element owner, FlowNode event, List<JsonVariable> variables) {
    FailedEvent.Builder queued = FailedEvent.newBuilder().setEventIndex(event.getIndex());
    keepEvent(owner, queued.setVariables(Records.joinVariables(variables)).build());
    execution.getJobs().deleteJob(owner);
    execution.getInterpreter().terminateChildren(owner);
  }

  /**
   * Ends the wait for the event, and those that it would have ended, so that later messages stay
   * buffered or reach other instances.
   */
  private void keepEvent(Element owner, FailedEvent kept) {
    FlowNode event = owner.getDefinition().getNode(kept.getEventIndex());
    unsubscribeEvents(
        owner, other -> kept.getIsSubscription() ? other.equals(event) : isEndedBy(other, event));
    owner.editDetails().addFailedEvents(kept);
  }

  private void suspendEvent(Element owner, FailedEvent failed, StepFailure failure) {
    keepEvent(owner, failed);
    if (owner.getDetails().getIncidentKey() == 0) {
      execution.getIncidents().raiseIncident(owner, failure.getType(), failure.getMessage());
    }
  }

  private void startTimer(Element owner, TimerRecord timer) {
    if (timer.getDueMillis() != TimerSchedule.NEVER) {
      long tokenMillis = TokenTimes.getMillis(owner);
      TimerRecord started =
          new Timers(execution.getTransaction()).recordStartDelay(owner, timer, tokenMillis);
      owner.editDetails().addTimers(started);
      TimerEntries entries = new TimerEntries(execution, owner.getInstance());
      entries.addTimer(owner, started);
      entries.updateLateTimers(owner);
      execution.getSubscriptionBarrier().onTimerStarted(owner.getInstance(), started);
      execution.getSubscriptions().announceWaits(owner, started);
      if (started.getDueMillis() - started.getStartDelayMillis() <= tokenMillis
          && owner.getInstance().getClock().hasFired(owner, timer.getEventIndex())) {
        // Signals wait for a repetition that takes no logical time, so no tick paces it.
        execution.getDueTasks().runTimerSoon(TimerEntries.createId(owner.getKey(), started));
      }
    }
  }

  private void startEventSubProcess(Element scope, StartEvent start, List<JsonVariable> variables) {
    // The event may have failed before a terminate event completed the scope.
    scope.setState(ElementState.ACTIVE);
    if (start.isInterrupting()) {
      scope.editDetails().setInterrupted(true);
      unsubscribeEvents(scope, StartEvent.class::isInstance);
      execution.getInterpreter().terminateChildren(scope);
    }
    Element subProcess =
        execution.getInterpreter().activateElement(scope, requireNonNull(start.getFlowScope()));
    TokenTimes.followStart(subProcess, scope);
    if (start.isInterrupting()) {
      TokenTimes.followScope(subProcess, scope);
    }
    subProcess
        .editDetails()
        .setStartEventIndex(start.getIndex())
        .setStartVariables(Records.joinVariables(variables));
  }

  private boolean throwToCatcher(
      Element source, List<JsonVariable> variables, Function<CatchEvent, Integer> ranking) {
    Catcher catcher = findCatcher(source, ranking);
    if (catcher != null) {
      triggerEvent(catcher.owner(), catcher.event(), variables);
    }
    return catcher != null;
  }

  private record Catcher(Element owner, CatchEvent event) {}

  /**
   * An event sub-process does not catch what it throws itself, which would restart it without end.
   * After an interrupting one has started, none of its siblings catches anything.
   */
  private static @Nullable Catcher findCatcher(
      Element source, Function<CatchEvent, Integer> ranking) {
    FlowNode throwingChild = null;
    for (Element scope = source; ; scope = scope.getParent()) {
      FlowNode node = scope.getNode();
      CatchEvent catcher = null;
      if (node instanceof FlowContainer container && !scope.getDetails().getInterrupted()) {
        List<StartEvent> starts = new ArrayList<>(getEventSubProcessStarts(container));
        if (throwingChild instanceof EventSubProcess thrower) {
          starts.remove(thrower.getStartEvent());
        }
        catcher = selectCatcher(starts, ranking);
      }
      if (catcher == null) {
        catcher = selectCatcher(node.getBoundaryEvents(), ranking);
      }
      if (catcher != null) {
        return new Catcher(scope, catcher);
      }
      if (scope.isRoot()) {
        return null;
      }
      throwingChild = node;
    }
  }

  public static List<StartEvent> getEventSubProcessStarts(FlowContainer container) {
    return container.getEventSubProcesses().isEmpty()
        ? List.of()
        : container.getEventSubProcesses().stream().map(EventSubProcess::getStartEvent).toList();
  }

  private static @Nullable CatchEvent selectCatcher(
      List<? extends CatchEvent> events, Function<CatchEvent, Integer> ranking) {
    return events.stream()
        .filter(event -> ranking.apply(event) > 0)
        .max(Comparator.comparing(ranking))
        .orElse(null);
  }

  /** Returns 2 for an event that names the code, 1 for one that catches all, and otherwise 0. */
  private static int rankCode(@Nullable String caughtCode, String thrownCode) {
    if (caughtCode == null) {
      return 1;
    }
    return caughtCode.equals(thrownCode) ? 2 : 0;
  }
}
