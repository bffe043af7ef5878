package io.tierflow.bpmn.index;

import fastparse.Parsed;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.camunda.feel.impl.parser.FeelParser;
import org.camunda.feel.syntaxtree.Exp;
import org.camunda.feel.syntaxtree.Ref;
import org.jspecify.annotations.Nullable;
import scala.Product;
import scala.collection.IterableOnce;

/**
 * Derives the table of a process that was deployed at feature level 1, which stored none.
 *
 * <p>This class is a disk format: its result must never change, whatever the compiler supports or
 * corrects. It therefore shares no code with the compiler. {@code Level1IndexTableTest} compares it
 * with tables that the level 1 release computed, which also guards an upgrade of the FEEL parser.
 */
public final class Level1IndexTable {
  private static final Set<String> ELEMENT_TYPES =
      Set.of(
          "boundaryEvent",
          "businessRuleTask",
          "callActivity",
          "endEvent",
          "eventBasedGateway",
          "exclusiveGateway",
          "inclusiveGateway",
          "intermediateCatchEvent",
          "intermediateThrowEvent",
          "manualTask",
          "parallelGateway",
          "receiveTask",
          "scriptTask",
          "sendTask",
          "sequenceFlow",
          "serviceTask",
          "startEvent",
          "subProcess",
          "task",
          "userTask");

  private static final Map<String, List<String>> USER_TASK_ATTRIBUTES =
      Map.of(
          "assignmentDefinition", List.of("assignee", "candidateGroups", "candidateUsers"),
          "taskSchedule", List.of("dueDate", "followUpDate"),
          "priorityDefinition", List.of("priority"),
          "formDefinition", List.of("formKey", "formId", "externalReference"));

  private final List<String> elementIds = new ArrayList<>();
  private final SortedSet<String> variableNames = new TreeSet<>();
  private final Set<String> parsedTexts = new HashSet<>();

  private Level1IndexTable() {}

  /** {@code process} is an element of a resource that level 1 accepted. */
  public static IndexTable deriveTable(XmlElement process) throws ModelException {
    Level1IndexTable table = new Level1IndexTable();
    table.addElement(process);
    for (XmlElement property : process.getExtensionItems("properties")) {
      if (property.getAttribute("name").equals("tierflow:mainCorrelationKey")) {
        table.addAttributes(property, List.of("value"));
      }
    }
    return new IndexTable(
        process.getId(), List.copyOf(table.elementIds), List.copyOf(table.variableNames));
  }

  private void addElement(XmlElement element) throws ModelException {
    XmlElement loop = element.findChild("multiInstanceLoopCharacteristics");
    if (loop != null) {
      elementIds.add(element.getId());
      addAttributes(
          loop.findExtension("loopCharacteristics"), List.of("inputCollection", "outputElement"));
      addText(loop.findChild("completionCondition"));
    }
    elementIds.add(element.getId());
    addMappings(element);
    switch (element.getType()) {
      case "process", "subProcess" -> {
        for (XmlElement child : element.getChildren()) {
          if (ELEMENT_TYPES.contains(child.getType())) {
            addElement(child);
          }
        }
      }
      case "sequenceFlow" -> addCondition(element);
      case "serviceTask", "sendTask", "businessRuleTask" -> addJob(element);
      case "scriptTask" -> addScriptTask(element);
      case "receiveTask" -> addMessage(element, true);
      case "callActivity" ->
          addAttributes(element.findExtension("calledElement"), List.of("processId"));
      case "userTask" ->
          USER_TASK_ATTRIBUTES.forEach(
              (extension, names) -> addAttributes(element.findExtension(extension), names));
      case "startEvent" -> addCatchEvent(element, isInEventSubProcess(element));
      case "intermediateCatchEvent", "boundaryEvent" -> addCatchEvent(element, true);
      case "intermediateThrowEvent", "endEvent" -> addThrowEvent(element);
      default -> {}
    }
  }

  private void addMappings(XmlElement element) {
    for (XmlElement mapping : element.getExtensionItems("ioMapping")) {
      boolean isOutput = mapping.getType().equals("output");
      if (isOutput || mapping.getType().equals("input")) {
        addAttributes(mapping, List.of("source"));
      }
      String target = mapping.getAttribute("target").strip();
      if (isOutput && target.contains(".")) {
        variableNames.add(target.substring(0, target.indexOf('.')));
      }
    }
  }

  private void addCondition(XmlElement flow) throws ModelException {
    XmlElement condition = flow.findChild("conditionExpression");
    if (condition != null
        && !flow.getReference("sourceRef").getAttribute("default").equals(flow.getId())) {
      addText(condition);
    }
  }

  private void addScriptTask(XmlElement task) {
    XmlElement script = task.findExtension("script");
    if (script == null) {
      addJob(task);
    } else {
      addAttributes(script, List.of("expression"));
    }
  }

  private void addJob(XmlElement element) {
    addAttributes(element.findExtension("taskDefinition"), List.of("type", "retries"));
  }

  private void addMessage(XmlElement owner, boolean hasCorrelationKey) throws ModelException {
    XmlElement message = owner.getReference("messageRef");
    addAttributes(message, List.of("name"));
    if (hasCorrelationKey) {
      addAttributes(message.findExtension("subscription"), List.of("correlationKey"));
    }
  }

  private void addCatchEvent(XmlElement event, boolean hasCorrelationKey) throws ModelException {
    for (XmlElement definition : event.getChildren()) {
      switch (definition.getType()) {
        case "messageEventDefinition" -> addMessage(definition, hasCorrelationKey);
        case "signalEventDefinition" ->
            addAttributes(definition.getReference("signalRef"), List.of("name"));
        case "timerEventDefinition" ->
            definition.getChildren().stream()
                .filter(child -> child.getType().startsWith("time"))
                .findFirst()
                .ifPresent(this::addText);
        default -> {}
      }
    }
  }

  private void addThrowEvent(XmlElement event) throws ModelException {
    for (XmlElement definition : event.getChildren()) {
      switch (definition.getType()) {
        case "messageEventDefinition" -> addJob(event);
        case "signalEventDefinition" ->
            addAttributes(definition.getReference("signalRef"), List.of("name"));
        case "errorEventDefinition" ->
            addAttributes(definition.getReference("errorRef"), List.of("errorCode"));
        case "escalationEventDefinition" ->
            addAttributes(definition.getReference("escalationRef"), List.of("escalationCode"));
        default -> {}
      }
    }
  }

  private static boolean isInEventSubProcess(XmlElement event) {
    XmlElement parent = new XmlElement((org.w3c.dom.Element) event.dom().getParentNode());
    return parent.getType().equals("subProcess") && parent.getBoolean("triggeredByEvent", false);
  }

  private void addAttributes(@Nullable XmlElement holder, List<String> attributeNames) {
    if (holder != null) {
      attributeNames.forEach(name -> addExpression(holder.getAttribute(name)));
    }
  }

  private void addText(@Nullable XmlElement holder) {
    if (holder != null) {
      addExpression(holder.getText());
    }
  }

  /** Level 1 bounded the cost of parsing each text when it accepted the resource. */
  private void addExpression(String text) {
    if (text.startsWith("=") && parsedTexts.add(text)) {
      addReferences(((Parsed.Success<Exp>) FeelParser.parseExpression(text.substring(1))).value());
    }
  }

  /** Adds the first name of every reference, including names that the expression binds itself. */
  private void addReferences(Object node) {
    switch (node) {
      case Ref reference -> variableNames.add(reference.names().head());
      case IterableOnce<?> collection -> addAllReferences(collection.iterator());
      case Product product -> addAllReferences(product.productIterator());
      default -> {}
    }
  }

  private void addAllReferences(scala.collection.Iterator<?> nodes) {
    while (nodes.hasNext()) {
      addReferences(nodes.next());
    }
  }
}
