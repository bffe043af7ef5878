package io.tierflow.bpmn.xml;

import static io.camunda.zeebe.model.bpmn.impl.BpmnModelConstants.ZEEBE_NS;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.w3c.dom.Attr;

/**
 * Refuses the standard elements and attributes that would change the execution and that the engine
 * does not read, and warns of those that cannot. Deployed resources are not checked again, so a
 * rule can be added at any time.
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
          "eventDefinitionRef",
          "humanPerformer",
          "inputDataItem",
          "loopDataInputRef",
          "loopDataOutputRef",
          "outputDataItem",
          "potentialOwner",
          "standardLoopCharacteristics",
          "transformation");

  /** The ids of the elements that follow an event-based gateway. */
  private final Set<String> gatewayEventIds = new HashSet<>();

  private final ModelReport report;

  private IgnoredSettings(ModelReport report) {
    this.report = report;
  }

  static void checkDefinitions(XmlElement definitions, ModelReport report) {
    IgnoredSettings settings = new IgnoredSettings(report);
    for (XmlElement flow : definitions.getAllInDocument("sequenceFlow")) {
      XmlElement source = flow.findById(flow.getAttribute("sourceRef"));
      if (source != null && source.getType().equals("eventBasedGateway")) {
        settings.gatewayEventIds.add(flow.getAttribute("targetRef"));
      }
    }
    settings.checkElement(definitions);
  }

  private void checkElement(XmlElement element) {
    String type = element.getType();
    if (type.equals("process") && !element.getAttribute("isExecutable").equals("true")) {
      if (element.getBoolean("isExecutable", false)) {
        report.addProblem(element, "isExecutable must be written as 'true'");
      }
      return;
    }
    if (UNSUPPORTED_TYPES.contains(type)
        || (type.equals("script") && !element.getText().isEmpty())) {
      report.addProblem(element, type + " is not supported");
    }
    if (type.equals("loopCardinality")) {
      report.addWarning(
          element, "loopCardinality has no effect; the inputCollection determines the instances");
    }
    checkAttributes(element);
    IgnoredExtensions.checkExtensions(element, gatewayEventIds.contains(element.getId()), report);
    for (XmlElement child : element.getChildren()) {
      checkElement(child);
    }
  }

  private void checkAttributes(XmlElement element) {
    for (Attr attribute : element.getAttributes()) {
      String name = attribute.getLocalName();
      if (ZEEBE_NS.equals(attribute.getNamespaceURI()) && !name.startsWith("modeler")) {
        report.addProblem(element, "the attribute zeebe:" + name + " is not supported");
      }
      Set<String> values = attribute.getNamespaceURI() == null ? SUPPORTED_VALUES.get(name) : null;
      if (values != null && !values.contains(attribute.getValue())) {
        report.addProblem(element, name + "='" + attribute.getValue() + "' is not supported");
      }
    }
    if (element.findAttribute("default") != null
        && !List.of("exclusiveGateway", "inclusiveGateway").contains(element.getType())) {
      // No other element may have a conditional flow, so BPMN takes its default flow too.
      report.addWarning(element, "its default flow has no effect; all outgoing flows are taken");
    }
  }
}
