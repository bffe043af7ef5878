package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.CallActivity;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.DecisionTask;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.EventSubProcess;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.FormLink;
import io.tierflow.bpmn.model.Gateway;
import io.tierflow.bpmn.model.InclusiveGateway;
import io.tierflow.bpmn.model.JobTask;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.LoopDefinition;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.PassThroughTask;
import io.tierflow.bpmn.model.ReceiveTask;
import io.tierflow.bpmn.model.ScriptTask;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.bpmn.model.UserTask;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Compensations;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.execution.flow.UserTasks;
import io.tierflow.engine.execution.timer.TimerEntries;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.schema.DeadlockedJoin;
import io.tierflow.engine.schema.ElementDetails;
import io.tierflow.engine.schema.FailedEvent;
import io.tierflow.engine.schema.IncidentRecord;
import io.tierflow.engine.schema.IndexCount;
import io.tierflow.engine.schema.TimerRecord;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.engine.state.instance.ElementState;
import io.tierflow.engine.state.instance.HeldRecords;
import io.tierflow.engine.state.instance.Subscription;
import io.tierflow.protocol.schema.UserTaskProperties;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Translates every stored reference of one element to its model. Keys stay as they are, so leases,
 * subscribers and the commands that are on their way remain valid.
 */
final class ElementMigration {
  final Element element;
  final FlowNode sourceNode;
  final FlowNode targetNode;
  private final FlowContext execution;
  private final ElementMapping mapping;
  private final Definition source;
  private final Map<FlowNode, FlowNode> targetsByEvent;

  private final RepairBudget budget;

  /** Read before any is written, since a read searches the instance's written records. */
  private final ByteString incidentRecord;

  private final ByteString userTaskRecord;

  /** Must precede the migration of any element of the process. */
  ElementMigration(
      FlowContext execution, Element element, ElementMapping mapping, RepairBudget budget)
      throws Rejection {
    this.budget = budget;
    this.execution = execution;
    this.element = element;
    this.mapping = mapping;
    source = element.getDefinition();
    sourceNode = element.getNode();
    targetNode = mapping.mapActiveNode(sourceNode);
    checkFlowScope();
    checkLoop();
    targetsByEvent = mapping.mapEvents(sourceNode, targetNode);
    incidentRecord = element.hasIncident() ? readRecord(createIncidentKey()) : ByteString.EMPTY;
    userTaskRecord =
        element.getDetails().getUserTask() ? readRecord(createUserTaskKey()) : ByteString.EMPTY;
  }

  void migrateState(Definition target) throws Rejection {
    execution.getState().getBudget().chargeStep();
    if (element.getDetails().getTimersCount() > 0 || !element.listSubscriptionKeys().isEmpty()) {
      execution.getEvents().unsubscribeEvents(element, event -> !targetsByEvent.containsKey(event));
    }
    String headersJson = element.getDetails().hasJob() ? element.getJobHeadersJson() : null;
    element.migrateTo(target, targetNode);
    if (headersJson != null && !headersJson.equals(element.getJobHeadersJson())) {
      element.editDetails().getJobBuilder().setHeadersJson(headersJson);
    }
    for (long key : element.listSubscriptionKeys()) {
      Subscription subscription = requireNonNull(element.getInstance().findSubscription(key));
      subscription.setOwner(element.getKey(), mapEventIndex(subscription.getEventIndex()));
    }
    migrateTimers();
    migrateFailedEvents();
    migrateCompensations();
    if (element.getDetails().getRepetitionsCount() > 0) {
      element.editDetails().clearRepetitions();
    }
    migrateIncident(target);
    migrateStateOfKind(target);
  }

  /** It has no default, so a new kind of element does not compile without a decision here. */
  private void migrateStateOfKind(Definition target) throws Rejection {
    ResultMigration result =
        new ResultMigration(execution.getEventRecorder(), element, sourceNode, budget);
    result.migrateLoopVariables();
    switch (targetNode) {
      case FlowContainer container -> {
        migrateJoins();
        migrateStartEvent(container);
      }
      case UserTask _ -> {
        migrateUserTask(target);
        result.mergeUnmappedResult();
      }
      case JobTask _, ReceiveTask _, ScriptTask _, DecisionTask _, CallActivity _, CatchEvent _ ->
          result.mergeUnmappedResult();
      case ThrowEvent event -> {
        if (event.getDefinition() instanceof EventDefinition.MessageJob) {
          result.mergeUnmappedResult();
        }
      }
      // These get no result, and have only the state that all kinds share.
      case MultiInstanceBody _, PassThroughTask _, Gateway _, Listener _ -> {}
    }
  }

  /** An element that has not started opens all its waits when its incident is resolved. */
  void openNewWaits() throws Rejection, StepFailure {
    for (Map.Entry<FlowNode, FlowNode> mapped : targetsByEvent.entrySet()) {
      if (TimerMigration.changesSchedule(mapped.getKey(), mapped.getValue())) {
        boolean canWait =
            element.getState() == ElementState.ACTIVE && canWaitFor((CatchEvent) mapped.getValue());
        new TimerMigration(execution, element).replaceCycle(mapped.getValue(), canWait);
      }
    }
    for (CatchEvent event : ElementMapping.listEvents(targetNode)) {
      if (element.getState() == ElementState.ACTIVE
          && !targetsByEvent.containsValue(event)
          && canWaitFor(event)) {
        budget.chargeEntries(1);
        execution.getEvents().subscribeEvent(element, event, event.getDefinition());
      }
    }
  }

  private boolean canWaitFor(CatchEvent event) {
    if (Events.isSuspended(element, event)) {
      return false;
    }
    return !(event instanceof StartEvent)
        || (!element.getDetails().getInterrupted()
            && element.listLiveChildren(1).stream()
                .noneMatch(child -> child.getNode() instanceof StartEvent));
  }

  private void checkFlowScope() throws Rejection {
    if (element.isProcess()) {
      return;
    }
    FlowNode parentNode = element.getParent().getNode();
    // A compensation handler runs inside its throw event, and not inside its flow scope.
    boolean isKept =
        (parentNode instanceof ThrowEvent && sourceNode instanceof Activity)
            ? ((Activity) targetNode).isForCompensation()
            : mapping.mapActiveNode(parentNode).equals(targetNode.getFlowScope());
    if (!isKept) {
      throw ElementMapping.createScopeChange(sourceNode, targetNode);
    }
  }

  /** A started loop has stored the items and the outputs that its source asked for. */
  private void checkLoop() throws Rejection {
    if (sourceNode instanceof MultiInstanceBody body && element.getDetails().hasLoop()) {
      LoopDefinition before = body.getLoop();
      LoopDefinition after = ((MultiInstanceBody) targetNode).getLoop();
      if (before.sequential() != after.sequential()
          || !Objects.equals(before.inputElement(), after.inputElement())
          || (before.outputElement() == null) != (after.outputElement() == null)) {
        throw createInvalidState(
            "the active %s and its target differ in being sequential, in the input element, or in having an output element"
                .formatted(sourceNode));
      }
    }
  }

  private int mapEventIndex(int sourceIndex) throws Rejection {
    FlowNode event = source.getNode(sourceIndex);
    FlowNode mapped = targetsByEvent.get(event);
    if (mapped == null) {
      throw createInvalidState(
          "%s has occurred and waits for the resolution of an incident, but has no mapping"
              .formatted(event));
    }
    return mapped.getIndex();
  }

  /** The key of a timer's index entry has its event's index, which two timers may exchange. */
  private void migrateTimers() throws Rejection {
    TimerEntries entries = new TimerEntries(execution, element.getInstance());
    List<TimerRecord> movedTimers = new ArrayList<>(0);
    for (int position = 0; position < element.getDetails().getTimersCount(); position++) {
      TimerRecord timer = element.getDetails().getTimers(position);
      int eventIndex = mapEventIndex(timer.getEventIndex());
      if (eventIndex != timer.getEventIndex()) {
        entries.cancelTimer(element, timer);
        movedTimers.add(timer.toBuilder().setEventIndex(eventIndex).clearHasPendingTrial().build());
        element.editDetails().setTimers(position, movedTimers.getLast());
      }
    }
    movedTimers.forEach(timer -> entries.addTimer(element, timer));
    if (element.getDetails().getTimersCount() > 0) {
      element.getInstance().markAnnouncementsOutdated();
    }
  }

  /** A container that waits for its incident or its listeners has yet to run its start event. */
  private void migrateStartEvent(FlowContainer container) throws Rejection {
    if (element.getState() != ElementState.ACTIVATING
        && element.getState() != ElementState.STARTING) {
      return;
    }
    int sourceIndex = element.getDetails().getStartEventIndex();
    FlowNode start =
        container instanceof EventSubProcess subProcess
            ? subProcess.getStartEvent()
            : sourceIndex == 0
                ? container.getNoneStartEvent()
                : mapping.mapActiveNode(source.getNode(sourceIndex));
    if (start == null || !container.equals(start.getFlowScope())) {
      throw createInvalidState(
          "%s has not started, and its target lacks its start event".formatted(sourceNode));
    }
    element.editDetails().setStartEventIndex(start.getIndex());
  }

  private void migrateFailedEvents() throws Rejection {
    for (int position = 0; position < element.getDetails().getFailedEventsCount(); position++) {
      FailedEvent.Builder failed = element.editDetails().getFailedEventsBuilder(position);
      failed.setEventIndex(mapEventIndex(failed.getEventIndex()));
      if (failed.hasTimer()) {
        failed.getTimerBuilder().setEventIndex(failed.getEventIndex());
      }
    }
  }

  private void migrateJoins() throws Rejection {
    if (element.getDetails().getDeadlockedJoinsCount() > 0) {
      List<DeadlockedJoin> joins = List.copyOf(element.getDetails().getDeadlockedJoinsList());
      element.editDetails().clearDeadlockedJoins();
      for (DeadlockedJoin join : joins) {
        if (mapping.findTarget(source.getNode(join.getGatewayIndex()))
            instanceof InclusiveGateway gateway) {
          element
              .editDetails()
              .addDeadlockedJoins(join.toBuilder().setGatewayIndex(gateway.getIndex()));
        }
      }
    }
    if (element.getDetails().getJoinDiversionsCount() > 0) {
      // Without them, a wait behind a join can only begin earlier, and keeps its messages.
      element.editDetails().clearJoinDiversions();
    }
    if (element.getDetails().getJoinTokensCount() == 0) {
      return;
    }
    Set<SequenceFlow> flows = new LinkedHashSet<>();
    for (IndexCount.Builder tokens : element.editDetails().getJoinTokensBuilderList()) {
      SequenceFlow flow =
          mapping.mapJoinFlow(
              (SequenceFlow) source.process().getElement(tokens.getIndex()), targetNode);
      if (!flows.add(flow) || flows.containsAll(flow.getTarget().getIncoming())) {
        throw createInvalidState(
            "the mapping merges the waiting tokens of several flows or gateways at "
                + flow.getTarget());
      }
      tokens.setIndex(flow.getIndex());
    }
    // In the target, an inclusive gateway may await no further token.
    execution.getInterpreter().scheduleElement(element);
  }

  private void migrateCompensations() {
    if (element.getDetails().getCompensationsCount() == 0) {
      return;
    }
    Map<Integer, Integer> countsByIndex = new LinkedHashMap<>();
    for (IndexCount completions : element.getDetails().getCompensationsList()) {
      Activity mapped =
          mapping.findCompensatedActivity((Activity) source.getNode(completions.getIndex()));
      if (mapped != null
          && (mapped.getCompensationHandler() != null
              || Compensations.recordsAllCompletions(element))) {
        countsByIndex.merge(mapped.getIndex(), completions.getCount(), Integer::sum);
      }
    }
    ElementDetails.Builder details = element.editDetails().clearCompensations();
    countsByIndex.forEach(
        (index, count) -> details.addCompensationsBuilder().setIndex(index).setCount(count));
  }

  private void migrateIncident(Definition target) {
    if (element.hasIncident()) {
      IncidentRecord.Builder record =
          Records.parseRecord(IncidentRecord.parser(), incidentRecord).toBuilder();
      record.getViewBuilder().setDefinition(target.metadata()).setElementId(targetNode.getId());
      execution
          .getListedRecords()
          .putRecord(element.getInstance(), createIncidentKey(), record.build().toByteString());
    }
  }

  private void migrateUserTask(Definition target) {
    if (!element.getDetails().getUserTask()) {
      return;
    }
    UserTaskView.Builder view =
        Records.parseRecord(UserTaskView.parser(), userTaskRecord).toBuilder();
    FormLink sourceLink = source.process().getFormsByElementId().get(sourceNode.getId());
    // A record without properties has no form key, even if it has a form.
    if (view.getFormKey() == 0
        && (view.hasProperties() || sourceLink == null)
        && !Objects.equals(
            sourceLink, target.process().getFormsByElementId().get(targetNode.getId()))
        && execution.getTransaction().getFeatureLevel() >= 5) {
      view.setIgnoresFormLink(true);
    }
    if (!view.hasProperties()) {
      view.setProperties(
          requireNonNull(
              UserTasks.restoreProperties(
                  execution.getState(), element.getInstance(), element.getKey())));
    }
    view.setDefinition(target.metadata()).setElementId(targetNode.getId());
    setNames(view.getPropertiesBuilder(), target);
    if (element.getDetails().hasTaskTransition()) {
      setNames(element.editDetails().getTaskTransitionBuilder().getPropertiesBuilder(), target);
    }
    execution
        .getListedRecords()
        .putRecord(element.getInstance(), createUserTaskKey(), view.build().toByteString());
  }

  private void setNames(UserTaskProperties.Builder properties, Definition target) {
    properties.setName(targetNode.getName()).setProcessName(target.process().getName());
  }

  private ByteString createIncidentKey() {
    return RecordKind.INCIDENT.createKey(element.getDetails().getIncidentKey());
  }

  private ByteString createUserTaskKey() {
    return RecordKind.USER_TASK.createKey(element.getKey());
  }

  private ByteString readRecord(ByteString key) {
    return HeldRecords.readRecord(element.getInstance(), key);
  }
}
