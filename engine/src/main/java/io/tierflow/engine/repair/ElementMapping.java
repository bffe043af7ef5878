package io.tierflow.engine.repair;

import static io.tierflow.engine.repair.AtomicChange.createInvalidArgument;
import static io.tierflow.engine.repair.AtomicChange.createInvalidState;
import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.model.Activity;
import io.tierflow.bpmn.model.BoundaryEvent;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventBasedGateway;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.FlowContainer;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.Listener;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.model.SequenceFlow;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.bpmn.model.UserTask;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.definition.Definitions;
import io.tierflow.engine.execution.flow.Events;
import io.tierflow.engine.query.Rejection;
import io.tierflow.protocol.schema.MigrationPlan;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A migration plan between two definitions, and the rules that depend only on their models. */
public final class ElementMapping {
  private final Definition target;
  private final boolean mapsEqualIds;
  private final Map<String, String> targetIdsBySourceId = new HashMap<>();

  /** The instances of one node share these. */
  private final Map<FlowNode, Map<FlowNode, FlowNode>> eventTargetsByNode = new HashMap<>();

  ElementMapping(Definition source, Definition target, MigrationPlan plan) throws Rejection {
    this.target = target;
    this.mapsEqualIds = plan.getMapsEqualIds();
    for (MigrationPlan.Mapping mapping : plan.getMappingsList()) {
      if (source.process().findElement(mapping.getSourceId()) == null) {
        throw createInvalidArgument(
            "the source, " + describeMissingElement(source, mapping.getSourceId()));
      }
      targetIdsBySourceId.put(mapping.getSourceId(), mapping.getTargetId());
    }
  }

  /** Returns the target of {@code plan}, if it exists and has the elements that the plan names. */
  public static Definition getTarget(
      Definitions definitions, MigrationPlan plan, String sourceProcessId) throws Rejection {
    String processId =
        plan.getTargetProcessId().isEmpty() ? sourceProcessId : plan.getTargetProcessId();
    String selector = "the process id '" + processId + "'";
    Definition target;
    if (plan.getTargetDefinitionKey() != 0) {
      target = definitions.findUndeletedByKey(plan.getTargetDefinitionKey());
      selector = "the key '" + plan.getTargetDefinitionKey() + "'";
    } else if (plan.getTargetVersion() != 0) {
      target = definitions.findByVersion(processId, plan.getTargetVersion());
      selector += " and the version " + plan.getTargetVersion();
    } else {
      target = definitions.findLatest(processId);
    }
    if (target == null) {
      throw new Rejection(Response.Status.NOT_FOUND, "no process definition has " + selector);
    }
    for (MigrationPlan.Mapping mapping : plan.getMappingsList()) {
      if (!mapping.getTargetId().isEmpty()
          && target.process().findElement(mapping.getTargetId()) == null) {
        throw createInvalidArgument(
            "the target, " + describeMissingElement(target, mapping.getTargetId()));
      }
    }
    return target;
  }

  static String describeMissingElement(Definition definition, String elementId) {
    return "version %d of process '%s' has no element '%s'"
        .formatted(definition.metadata().getVersion(), definition.getProcessId(), elementId);
  }

  /** Returns the target of the active node {@code source}, which must be able to keep its state. */
  FlowNode mapActiveNode(FlowNode source) throws Rejection {
    BpmnElement mapped = findActiveTarget(source);
    if (mapped == null) {
      throw createInvalidState(
          source instanceof Listener
              ? "a listener of "
                  + source.getFlowScope()
                  + " is running, and the target has none in its position"
              : "the active " + source + " has no mapping");
    }
    if (!haveSameType(source, mapped)) {
      throw createInvalidState(
          "the mapping of the active %s to %s changes its type or implementation"
              .formatted(source, mapped));
    }
    return (FlowNode) mapped;
  }

  /**
   * Returns the targets of the events for which {@code source} can wait, and of {@code source}
   * itself. An event that only has an equal id is unmapped if {@code mapped} cannot keep its wait.
   */
  Map<FlowNode, FlowNode> mapEvents(FlowNode source, FlowNode mapped) throws Rejection {
    Map<FlowNode, FlowNode> targetsByEvent = eventTargetsByNode.get(source);
    if (targetsByEvent == null) {
      targetsByEvent = computeEventTargets(source, mapped);
      eventTargetsByNode.put(source, targetsByEvent);
    }
    return targetsByEvent;
  }

  private Map<FlowNode, FlowNode> computeEventTargets(FlowNode source, FlowNode mapped)
      throws Rejection {
    Map<FlowNode, FlowNode> targetsByEvent = new LinkedHashMap<>();
    targetsByEvent.put(source, mapped);
    List<CatchEvent> targetEvents = listEvents(mapped);
    for (CatchEvent event : listEvents(source)) {
      BpmnElement candidate = findTarget(event);
      if (candidate == null) {
        continue;
      }
      boolean isExplicit = targetIdsBySourceId.containsKey(event.getId());
      String obstacle = null;
      if (!haveSameType(event, candidate)) {
        obstacle = "changes its type";
      } else if (!targetEvents.contains((CatchEvent) candidate)) {
        obstacle = "detaches it from the active " + source;
      } else if (isExplicit
          ? targetsByEvent.containsValue((CatchEvent) candidate)
          : targetIdsBySourceId.containsValue(event.getId())) {
        obstacle = "is not the only one to that event";
      }
      if (obstacle == null) {
        targetsByEvent.put(event, (CatchEvent) candidate);
      } else if (isExplicit) {
        throw createInvalidState(
            "the mapping of %s to %s %s".formatted(event, candidate, obstacle));
      }
    }
    return targetsByEvent;
  }

  /** Returns the target of {@code flow}, on which a token waits in an instance of {@code scope}. */
  SequenceFlow mapJoinFlow(SequenceFlow flow, FlowNode scope) throws Rejection {
    FlowNode gateway = mapActiveNode(flow.getTarget());
    if (!(findTarget(flow) instanceof SequenceFlow mapped) || !mapped.getTarget().equals(gateway)) {
      throw createInvalidState(
          "a token waits on %s, which is not mapped to an incoming flow of %s"
              .formatted(flow, gateway));
    }
    if (!scope.equals(gateway.getFlowScope())) {
      throw createScopeChange(flow.getTarget(), gateway);
    }
    if (gateway.getIncoming().size() < flow.getTarget().getIncoming().size()) {
      throw createInvalidState(
          "tokens wait at %s, and its target %s has fewer incoming flows"
              .formatted(flow.getTarget(), gateway));
    }
    return mapped;
  }

  /** Returns the activity as whose completion one of {@code source} counts, or null. */
  @Nullable Activity findCompensatedActivity(Activity source) {
    BpmnElement mapped = findTarget(source);
    for (FlowNode sibling :
        source.getCompensationHandler() != null
                && source.getFlowScope() instanceof FlowContainer scope
            ? scope.getChildren()
            : List.<FlowNode>of()) {
      if (mapped == null
          && sibling instanceof BoundaryEvent event
          && event.getDefinition() instanceof EventDefinition.Compensation
          && event.getAttachedTo().equals(source)
          && findTarget(event) instanceof BoundaryEvent mappedEvent) {
        mapped = mappedEvent.getAttachedTo();
      }
    }
    return mapped instanceof Activity activity ? activity : null;
  }

  @Nullable BpmnElement findTarget(BpmnElement source) {
    if (source instanceof ExecutableProcess) {
      return target.process();
    }
    if (source instanceof Listener listener) {
      return findTargetListener(listener);
    }
    return findTargetById(
        source,
        targetIdsBySourceId.getOrDefault(source.getId(), mapsEqualIds ? source.getId() : ""));
  }

  /**
   * An active activity needs a target. If the one with its id adds a compensation handler, the
   * removal of its mapping therefore only gives up its earlier completions.
   */
  private @Nullable BpmnElement findActiveTarget(FlowNode source) {
    BpmnElement mapped = findTarget(source);
    return mapped == null
            && mapsEqualIds
            && addsHandler(
                source.getFlowScope() instanceof MultiInstanceBody body ? body : source,
                target.process().findElement(source.getId()))
        ? findTargetById(source, source.getId())
        : mapped;
  }

  static boolean addsHandler(@Nullable BpmnElement source, @Nullable BpmnElement mapped) {
    return source instanceof Activity activity
        && activity.getCompensationHandler() == null
        && mapped instanceof Activity mappedActivity
        && mappedActivity.getCompensationHandler() != null;
  }

  private @Nullable BpmnElement findTargetById(BpmnElement source, String targetId) {
    BpmnElement mapped = target.process().findElement(targetId);
    // The inner activity of a loop has the id of its body.
    return source.getFlowScope() instanceof MultiInstanceBody
            && mapped instanceof MultiInstanceBody body
        ? body.getInnerActivity()
        : mapped;
  }

  /** A listener has no id, so it maps to the one with its event and position. */
  private @Nullable Listener findTargetListener(Listener source) {
    FlowNode owner = requireNonNull(source.getFlowScope());
    Listener mapped =
        findActiveTarget(owner) instanceof FlowNode node
            ? node.findListener(source.getEvent())
            : null;
    for (Listener earlier = owner.findListener(source.getEvent());
        earlier != null && mapped != null && !earlier.equals(source);
        earlier = earlier.getNext()) {
      mapped = mapped.getNext();
    }
    return mapped;
  }

  static Rejection createScopeChange(FlowNode source, FlowNode mapped) {
    return createInvalidState(
        "the mapping of the active %s to %s changes its flow scope".formatted(source, mapped));
  }

  /** Returns the events, other than itself, for which an active {@code node} waits. */
  static List<CatchEvent> listEvents(FlowNode node) {
    List<CatchEvent> events = new ArrayList<>(node.getBoundaryEvents());
    if (node instanceof FlowContainer container) {
      events.addAll(Events.getEventSubProcessStarts(container));
    } else if (node instanceof EventBasedGateway gateway) {
      events.addAll(gateway.getEvents());
    }
    return events;
  }

  private static boolean haveSameType(FlowNode source, BpmnElement mapped) {
    return source.getClass() == mapped.getClass()
        && source.getTypeName().equals(mapped.getTypeName())
        && switch (source) {
          case CatchEvent event ->
              event.getDefinition().getClass() == ((CatchEvent) mapped).getDefinition().getClass();
          case ThrowEvent event ->
              event.getDefinition().getClass() == ((ThrowEvent) mapped).getDefinition().getClass();
          case UserTask task -> task.isJobBased() == ((UserTask) mapped).isJobBased();
          default -> true;
        };
  }
}
