package io.tierflow.bpmn.xml;

import static io.camunda.zeebe.model.bpmn.impl.BpmnModelConstants.ZEEBE_NS;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.w3c.dom.Attr;

/**
 * Refuses the standard elements and attributes that would change the execution and that the engine
 * does not read. Deployed resources are not checked again, so a rule can be added at any time.
 */
final class IgnoredSettings {
  /** The only value of each attribute that the engine implements. */
  private static final Map<String, Set<String>> SUPPORTED_VALUES =
      Map.of(
          "startQuantity", Set.of("1"),
          "completionQuantity", Set.of("1"),
          "instantiate", Set.of("false", "0"),
          "eventGatewayType", Set.of("Exclusive"),
          "waitForCompletion", Set.of("true", "1"),
          "behavior", Set.of("All"),
          "oneBehaviorEventRef", Set.of(),
          "noneBehaviorEventRef", Set.of());

  private static final Set<String> UNSUPPORTED_TYPES =
      Set.of(
          "assignment",
          "complexBehaviorDefinition",
          "correlationSubscription",
          "humanPerformer",
          "inputDataItem",
          "loopDataInputRef",
          "loopDataOutputRef",
          "outputDataItem",
          "potentialOwner",
          "transformation");

  /** The ids of the elements that follow an event-based gateway. */
  private final Set<String> gatewayEventIds = new HashSet<>();

  private IgnoredSettings() {}

  static void checkDefinitions(XmlElement definitions) throws ModelException {
    IgnoredSettings settings = new IgnoredSettings();
    for (XmlElement flow : definitions.getAllInDocument("sequenceFlow")) {
      XmlElement source = flow.findById(flow.getAttribute("sourceRef"));
      if (source != null && source.getType().equals("eventBasedGateway")) {
        settings.gatewayEventIds.add(flow.getAttribute("targetRef"));
      }
    }
    settings.checkElement(definitions);
  }

  private void checkElement(XmlElement element) throws ModelException {
    String type = element.getType();
    if (type.equals("process") && !element.getAttribute("isExecutable").equals("true")) {
      if (element.getBoolean("isExecutable", false)) {
        throw element.createProblem("isExecutable must be written as 'true'");
      }
      return;
    }
    if (UNSUPPORTED_TYPES.contains(type)
        || (type.equals("script") && !element.getText().isEmpty())) {
      throw element.createProblem(type + " is not supported");
    }
    checkAttributes(element);
    IgnoredExtensions.checkExtensions(element, gatewayEventIds.contains(element.getId()));
    for (XmlElement child : element.getChildren()) {
      checkElement(child);
    }
  }

  private static void checkAttributes(XmlElement element) throws ModelException {
    for (Attr attribute : element.getAttributes()) {
      String name = attribute.getLocalName();
      if (ZEEBE_NS.equals(attribute.getNamespaceURI()) && !name.startsWith("modeler")) {
        throw element.createProblem("the attribute zeebe:" + name + " is not supported");
      }
      Set<String> values = attribute.getNamespaceURI() == null ? SUPPORTED_VALUES.get(name) : null;
      if (values != null && !values.contains(attribute.getValue())) {
        throw element.createProblem(name + "='" + attribute.getValue() + "' is not supported");
      }
    }
    if (element.findAttribute("default") != null
        && !List.of("exclusiveGateway", "inclusiveGateway").contains(element.getType())) {
      throw element.createProblem(
          "a default flow is supported only after an exclusive or inclusive gateway");
    }
  }
}
