package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.ModelReport;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Resolves the references between the children of one container.
 *
 * <p>The design-time validators read the optional {@code incoming} and {@code outgoing} elements.
 * This class links by {@code sourceRef} and {@code targetRef}, so it checks the rules for flows
 * again.
 */
final class ScopeLinker {
  private record Child(XmlElement xml, BpmnElement element) {}

  private final FlowContainer container;
  private final Map<String, Child> childrenById = new LinkedHashMap<>();

  ScopeLinker(FlowContainer container) {
    this.container = container;
  }

  void addChild(XmlElement xml, BpmnElement element) {
    childrenById.put(element.getId(), new Child(xml, element));
    if (element instanceof Activity activity) {
      activity.forCompensation = xml.getBoolean("isForCompensation", false);
    }
  }

  /** Links the children; those of nested containers are linked already. */
  void linkChildren(ModelReport report) {
    container.children = selectChildren(FlowNode.class);
    container.startEvents = selectChildren(StartEvent.class);
    container.eventSubProcesses = selectChildren(EventSubProcess.class);
    container.noneStartEvent =
        container.startEvents.stream()
            .filter(event -> event.getDefinition() instanceof EventDefinition.None)
            .findFirst()
            .orElse(null);
    for (Child child : childrenById.values()) {
      if (child.element() instanceof SequenceFlow flow) {
        report.tryStep(() -> linkFlow(flow, child.xml()));
      }
    }
    for (Child child : childrenById.values()) {
      report.tryStep(() -> linkNode(child));
    }
    List<InclusiveGateway> gateways = selectChildren(InclusiveGateway.class);
    container.inclusiveJoins =
        gateways.stream().filter(gateway -> gateway.getIncoming().size() > 1).toList();
    if (!gateways.isEmpty() && !report.hasProblems()) {
      gateways.forEach(new Reachability(container)::linkGateway);
    }
  }

  private void linkNode(Child child) throws ModelException {
    switch (child.element()) {
      case BoundaryEvent event -> linkBoundaryEvent(event, child.xml());
      case ThrowEvent event -> linkThrowEvent(event, child.xml());
      case ConditionalGateway gateway -> linkDefaultFlow(gateway, child.xml());
      case EventBasedGateway gateway -> linkEvents(gateway, child.xml());
      case EventSubProcess subProcess -> linkCompensatedActivities(subProcess, child.xml());
      default -> {}
    }
  }

  private void linkFlow(SequenceFlow flow, XmlElement xml) throws ModelException {
    FlowNode source = resolveChild(xml, "sourceRef", FlowNode.class);
    FlowNode target = resolveChild(xml, "targetRef", FlowNode.class);
    if (source instanceof EndEvent || isDetached(source)) {
      throw xml.createProblem("cannot start at " + source);
    }
    if (target instanceof StartEvent || target instanceof BoundaryEvent || isDetached(target)) {
      throw xml.createProblem("cannot end at " + target);
    }
    if (flow.getCondition() != null && !(source instanceof ConditionalGateway)) {
      throw xml.createProblem(
          "a condition is supported only after an exclusive or inclusive gateway");
    }
    flow.source = source;
    flow.target = target;
    source.outgoing = appendItem(source.outgoing, flow);
    target.incoming = appendItem(target.incoming, flow);
  }

  private static boolean isDetached(FlowNode node) {
    return node instanceof EventSubProcess
        || (node instanceof Activity activity && activity.isForCompensation());
  }

  private void linkBoundaryEvent(BoundaryEvent event, XmlElement xml) throws ModelException {
    Activity activity = resolveChild(xml, "attachedToRef", Activity.class);
    if (isDetached(activity)) {
      throw xml.createProblem("cannot be attached to " + activity);
    }
    event.attachedTo = activity;
    if (!(event.getDefinition() instanceof EventDefinition.Compensation)) {
      activity.boundaryEvents = appendItem(activity.boundaryEvents, event);
      return;
    }
    Activity handler = resolveChild(findAssociation(xml), "targetRef", Activity.class);
    if (!handler.isForCompensation() || handler instanceof EventSubProcess) {
      throw xml.createProblem(
          "its handler, " + handler + ", must be an activity with isForCompensation");
    }
    if (activity.compensationHandler != null) {
      throw xml.createProblem(activity + " has more than one compensation boundary event");
    }
    activity.compensationHandler = handler;
  }

  /** Modelling tools put an association in any scope, so the whole document is searched. */
  private static XmlElement findAssociation(XmlElement event) throws ModelException {
    for (XmlElement association : event.getAllInDocument("association")) {
      if (event.equals(association.findReference("sourceRef"))
          && !association.getReference("targetRef").getType().equals("textAnnotation")) {
        return association;
      }
    }
    throw event.createProblem("must have an association to a compensation handler");
  }

  private void linkThrowEvent(ThrowEvent event, XmlElement xml) throws ModelException {
    if (event.getDefinition() instanceof EventDefinition.Link link) {
      event.linkTarget =
          selectChildren(IntermediateCatchEvent.class).stream()
              .filter(candidate -> candidate.getDefinition().equals(link))
              .findFirst()
              .orElseThrow(() ->
                  xml.createProblem("has no link catch event '" + link.name() + "' in its scope"));
    }
    linkCompensatedActivity(event, xml, container instanceof EventSubProcess);
  }

  /** An event in an event sub-process may name an activity of the enclosing scope. */
  private void linkCompensatedActivities(EventSubProcess subProcess, XmlElement xml)
      throws ModelException {
    for (FlowNode node : subProcess.getChildren()) {
      if (node instanceof ThrowEvent event && event.compensatedActivity == null) {
        linkCompensatedActivity(event, requireNonNull(xml.findById(event.getId())), false);
      }
    }
  }

  private void linkCompensatedActivity(
      ThrowEvent event, XmlElement xml, boolean mayBeInEnclosingScope) throws ModelException {
    XmlElement definition = xml.findChild("compensateEventDefinition");
    XmlElement activity = definition == null ? null : definition.findReference("activityRef");
    if (definition != null
        && activity != null
        && (!mayBeInEnclosingScope || childrenById.containsKey(activity.getId()))) {
      event.compensatedActivity = resolveChild(definition, "activityRef", Activity.class);
    }
  }

  private void linkDefaultFlow(ConditionalGateway gateway, XmlElement xml) throws ModelException {
    if (xml.findAttribute("default") != null) {
      gateway.defaultFlow = resolveChild(xml, "default", SequenceFlow.class);
      if (!gateway.outgoing.contains(gateway.defaultFlow)) {
        throw xml.createProblem("its default flow must start at this gateway");
      }
    }
  }

  private static void linkEvents(EventBasedGateway gateway, XmlElement xml) throws ModelException {
    for (SequenceFlow flow : gateway.outgoing) {
      if (!(flow.getTarget() instanceof IntermediateCatchEvent event)
          || event.getDefinition() instanceof EventDefinition.Link) {
        throw xml.createProblem("must lead only to message, timer or signal catch events");
      }
      gateway.events = appendItem(gateway.events, event);
    }
  }

  private <T> T resolveChild(XmlElement xml, String attribute, Class<T> type)
      throws ModelException {
    String id = xml.getReference(attribute).getId();
    Child child = childrenById.get(id);
    if (child == null || !type.isInstance(child.element())) {
      throw xml.createProblem(
          attribute
              + " '"
              + id
              + "' must be a child of "
              + container
              + " of type "
              + type.getSimpleName());
    }
    return type.cast(child.element());
  }

  private <T> List<T> selectChildren(Class<T> type) {
    return childrenById.values().stream()
        .map(Child::element)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  private static <T> List<T> appendItem(List<T> items, T item) {
    List<T> extended = new ArrayList<>(items);
    extended.add(item);
    return List.copyOf(extended);
  }
}
