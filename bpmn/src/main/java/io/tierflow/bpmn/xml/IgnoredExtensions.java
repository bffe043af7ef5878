package io.tierflow.bpmn.xml;

import static java.util.Map.entry;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.w3c.dom.Attr;

/**
 * Reports each {@code zeebe:} extension, item and attribute that its owner would not read: as a
 * warning if it only describes a job or user task that does not exist, and otherwise as a problem.
 */
final class IgnoredExtensions {
  private static final Set<String> JOB_EXTENSIONS =
      Set.of("taskDefinition", "taskHeaders", "ioMapping");

  /**
   * Camunda ignores these on an element without such a job or user task. A misplaced priority stays
   * refused, because its author expects another order of jobs.
   */
  private static final Set<String> DESCRIPTIVE_EXTENSIONS =
      Set.of(
          "taskDefinition",
          "taskHeaders",
          "assignmentDefinition",
          "taskSchedule",
          "formDefinition");

  private static final Set<String> USER_TASK_EXTENSIONS =
      Set.of(
          "userTask",
          "assignmentDefinition",
          "taskSchedule",
          "priorityDefinition",
          "formDefinition",
          "taskHeaders",
          "ioMapping");

  private static final Set<String> LISTENER_ATTRIBUTES = Set.of("eventType", "type", "retries");

  /** The attributes of each extension and of each item of a list. */
  private static final Map<String, Set<String>> ATTRIBUTE_NAMES =
      Map.ofEntries(
          entry("assignmentDefinition", Set.of("assignee", "candidateGroups", "candidateUsers")),
          entry(
              "calledDecision",
              Set.of("decisionId", "resultVariable", "bindingType", "versionTag")),
          entry(
              "calledElement",
              Set.of(
                  "processId",
                  "bindingType",
                  "versionTag",
                  "propagateAllParentVariables",
                  "propagateAllChildVariables")),
          entry(
              "formDefinition",
              Set.of("formKey", "formId", "externalReference", "bindingType", "versionTag")),
          entry("executionListener", LISTENER_ATTRIBUTES),
          entry("header", Set.of("key", "value")),
          entry("input", Set.of("source", "target")),
          entry(
              "loopCharacteristics",
              Set.of("inputCollection", "inputElement", "outputCollection", "outputElement")),
          entry("output", Set.of("source", "target")),
          entry("priorityDefinition", Set.of("priority")),
          entry("property", Set.of("name", "value")),
          entry("script", Set.of("expression", "resultVariable")),
          entry("subscription", Set.of("correlationKey")),
          entry("taskDefinition", Set.of("type", "retries")),
          entry("taskListener", LISTENER_ATTRIBUTES),
          entry("taskSchedule", Set.of("dueDate", "followUpDate")),
          entry("versionTag", Set.of("value")));

  private final XmlElement owner;
  private final boolean followsEventBasedGateway;
  private final ModelReport report;

  private IgnoredExtensions(
      XmlElement owner, boolean followsEventBasedGateway, ModelReport report) {
    this.report = report;
    this.owner = owner;
    this.followsEventBasedGateway = followsEventBasedGateway;
  }

  static void checkExtensions(
      XmlElement owner, boolean followsEventBasedGateway, ModelReport report) {
    IgnoredExtensions checker = new IgnoredExtensions(owner, followsEventBasedGateway, report);
    Set<String> types = new HashSet<>();
    for (XmlElement extension : owner.getExtensions()) {
      String type = extension.getType();
      if (!types.add(type) && !type.equals("userTaskForm") && !isEmptyList(extension)) {
        report.addProblem(owner, "has more than one zeebe:" + type);
      }
      checker.checkExtension(extension);
    }
  }

  private void checkExtension(XmlElement extension) {
    String type = extension.getType();
    if (isEmptyList(extension)) {
      return;
    }
    if (!isSupported(type)) {
      if (DESCRIPTIVE_EXTENSIONS.contains(type)) {
        report.addWarning(owner, "zeebe:" + type + " has no effect on this element");
      } else {
        report.addProblem(owner, "zeebe:" + type + " is not supported on this element");
      }
      return;
    }
    checkAttributes(extension);
    Map<String, String> headers = new HashMap<>();
    for (XmlElement item : extension.getExtensionChildren()) {
      checkAttributes(item);
      switch (type + "/" + item.getType()) {
        case "ioMapping/input", "ioMapping/output" -> checkMapping(item.getType());
        case "taskHeaders/header" -> checkHeader(item, headers);
        case "executionListeners/executionListener", "taskListeners/taskListener" ->
            checkListener(item);
        case "properties/property" -> checkProperty(item.getAttribute("name"));
        default ->
            report.addProblem(
                owner, "zeebe:" + item.getType() + " is not supported in zeebe:" + type);
      }
    }
  }

  private boolean isSupported(String type) {
    Set<String> supported = getSupportedExtensions();
    return switch (type) {
      case "properties" -> true;
      // Exactly the nodes and processes have mappings.
      case "executionListeners" -> supported.contains("ioMapping");
      case "taskListeners" ->
          supported.contains("userTask") && owner.findExtension("userTask") != null;
      case "taskHeaders" ->
          supported.contains(type) || !owner.getExtensionItems("executionListeners").isEmpty();
      default -> supported.contains(type);
    };
  }

  /** The library's validation refuses the other listeners that would never run. */
  private void checkListener(XmlElement listener) {
    if (followsEventBasedGateway && listener.getAttribute("eventType").equals("start")) {
      report.addProblem(
          owner,
          "a start listener is not supported behind an event-based gateway. Move it to the gateway");
    }
    for (XmlElement child : listener.getExtensionChildren()) {
      report.addProblem(
          owner, "zeebe:" + child.getType() + " is not supported in zeebe:" + listener.getType());
    }
  }

  private Set<String> getSupportedExtensions() {
    return switch (owner.getType()) {
      case "process" -> Set.of("ioMapping", "versionTag", "userTaskForm");
      case "message" -> Set.of("subscription");
      case "multiInstanceLoopCharacteristics" -> Set.of("loopCharacteristics");
      case "serviceTask", "sendTask" -> JOB_EXTENSIONS;
      case "businessRuleTask" ->
          owner.findExtension("calledDecision") == null
              ? JOB_EXTENSIONS
              : Set.of("calledDecision", "ioMapping");
      case "scriptTask" ->
          owner.findExtension("script") == null ? JOB_EXTENSIONS : Set.of("script", "ioMapping");
      case "userTask" -> USER_TASK_EXTENSIONS;
      case "callActivity" -> Set.of("calledElement", "ioMapping");
      case "intermediateThrowEvent", "endEvent" ->
          hasDefinition("message") ? JOB_EXTENSIONS : Set.of("ioMapping");
      case "startEvent" ->
          isNoneStartOfProcess() ? Set.of("formDefinition", "ioMapping") : Set.of("ioMapping");
      case "task",
          "manualTask",
          "receiveTask",
          "subProcess",
          "adHocSubProcess",
          "intermediateCatchEvent",
          "boundaryEvent",
          "exclusiveGateway",
          "inclusiveGateway",
          "parallelGateway",
          "eventBasedGateway" ->
          Set.of("ioMapping");
      default -> Set.of();
    };
  }

  /** An event that is entered by its trigger has no inputs, and one that never ends no outputs. */
  private void checkMapping(String direction) {
    boolean isInput = direction.equals("input");
    boolean isIgnored =
        switch (owner.getType()) {
          case "startEvent" -> isInput;
          case "boundaryEvent" -> isInput || hasDefinition("compensate");
          case "intermediateCatchEvent" -> isInput && followsEventBasedGateway;
          case "endEvent" -> !isInput && hasDefinition("error");
          case "process", "eventBasedGateway" -> !isInput;
          default -> false;
        };
    if (isIgnored) {
      report.addProblem(owner, "zeebe:" + direction + " is not supported on this element");
    }
  }

  private void checkHeader(XmlElement header, Map<String, String> valuesByKey) {
    String key = header.getAttribute("key");
    String value = header.getAttribute("value");
    if (key.isEmpty() && !value.isEmpty()) {
      report.addWarning(owner, "a zeebe:header without a key has no effect");
    }
    if (!key.isEmpty() && !valuesByKey.computeIfAbsent(key, _ -> value).equals(value)) {
      report.addProblem(owner, "the zeebe:header '" + key + "' has more than one value");
    }
  }

  /** Other properties are addressed to modelling tools and connectors. */
  private void checkProperty(String name) {
    if (name.startsWith("tierflow:")
        && !(name.equals("tierflow:mainCorrelationKey") && owner.getType().equals("process"))) {
      report.addProblem(owner, "the property '" + name + "' is not supported on this element");
    }
  }

  private void checkAttributes(XmlElement element) {
    for (Attr attribute : element.getAttributes()) {
      String name = attribute.getLocalName();
      if (attribute.getNamespaceURI() != null
          || attribute.getValue().isEmpty()
          || name.equals("id")) {
        continue;
      }
      String description = "the attribute " + name + " of zeebe:" + element.getType();
      if (!ATTRIBUTE_NAMES.getOrDefault(element.getType(), Set.of()).contains(name)) {
        report.addProblem(owner, description + " is not supported");
      }
      if (name.startsWith("propagateAll") && !attribute.getValue().matches("(?i)true|false|0|1")) {
        report.addProblem(owner, description + " must be true or false");
      }
    }
  }

  private boolean isNoneStartOfProcess() {
    return "process".equals(owner.dom().getParentNode().getLocalName())
        && owner.getChildren().stream()
            .noneMatch(child -> child.getType().endsWith("EventDefinition"));
  }

  private boolean hasDefinition(String kind) {
    return owner.findChild(kind + "EventDefinition") != null;
  }

  /** Modelling tools leave lists behind after their last item was removed. */
  private static boolean isEmptyList(XmlElement extension) {
    return extension.getExtensionChildren().isEmpty()
        && List.of(
                "executionListeners",
                "ioMapping",
                "linkedResources",
                "properties",
                "taskHeaders",
                "taskListeners")
            .contains(extension.getType());
  }
}
