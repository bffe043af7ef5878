package io.tierflow.bpmn.model;

import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.Set;

/** Refuses the parts of an element that would change its behaviour and are not implemented. */
final class SupportedFeatures {
  private static final Set<String> SUPPORTED_EXTENSIONS =
      Set.of(
          "assignmentDefinition",
          "calledElement",
          "formDefinition",
          "ioMapping",
          "loopCharacteristics",
          "priorityDefinition",
          "properties",
          "script",
          "subscription",
          "taskDefinition",
          "taskHeaders",
          "taskSchedule",
          "userTask",
          "userTaskForm",
          "versionTag");

  /** Unsupported lists, which modelling tools leave behind empty. */
  private static final Set<String> LIST_EXTENSIONS =
      Set.of("executionListeners", "taskListeners", "linkedResources");

  private static final Set<String> UNSUPPORTED_CHILDREN =
      Set.of("standardLoopCharacteristics", "eventDefinitionRef");

  private SupportedFeatures() {}

  static void checkElement(XmlElement element) throws ModelException {
    for (XmlElement extension : element.getExtensions()) {
      String type = extension.getType();
      boolean emptyList =
          LIST_EXTENSIONS.contains(type) && element.getExtensionItems(type).isEmpty();
      if (!SUPPORTED_EXTENSIONS.contains(type) && !emptyList) {
        throw element.createProblem("zeebe:" + type + " is not supported");
      }
    }
    for (XmlElement child : element.getChildren()) {
      if (UNSUPPORTED_CHILDREN.contains(child.getType())) {
        throw element.createProblem(child.getType() + " is not supported");
      }
    }
  }
}
