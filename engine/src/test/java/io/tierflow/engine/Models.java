package io.tierflow.engine;

import java.util.Arrays;
import java.util.stream.Collectors;

/** Builds BPMN documents. A task's id is its job type, and a message's id is its name. */
final class Models {
  static final String START = createNode("startEvent", "start");
  static final String END = createNode("endEvent", "end");
  static final String SIGNAL = "<signalEventDefinition signalRef='alert'/>";
  static final String ERROR = "<errorEventDefinition errorRef='E1'/>";
  static final String ESCALATION = "<escalationEventDefinition escalationRef='S1'/>";

  private static final String DOCUMENT =
      """
      <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' id='definitions'
          xmlns:zeebe='http://camunda.org/schema/zeebe/1.0' targetNamespace='test'>
      <process id='%s' isExecutable='true'>%s</process>
      <message id='scan' name='scan'>
        <extensionElements><zeebe:subscription correlationKey='=key'/></extensionElements>
      </message>
      <message id='stop' name='stop'>
        <extensionElements><zeebe:subscription correlationKey='=key'/></extensionElements>
      </message>
      <message id='order' name='order'/>
      <signal id='alert' name='alert'/>
      <error id='E1' errorCode='E1'/>
      <escalation id='S1' escalationCode='S1'/>
      </definitions>
      """;

  private Models() {}

  static String createProcess(String id, String... parts) {
    return DOCUMENT.formatted(id, String.join("\n", parts));
  }

  /**
   * Connects items with sequence flows. An item is an element's XML, the id of an element that is
   * defined elsewhere, or a condition, starting with "=", for the next flow.
   */
  static String connectItems(String... items) {
    StringBuilder xml = new StringBuilder();
    String previousId = null;
    String condition = "";
    for (String item : items) {
      if (item.startsWith("=")) {
        condition = "<conditionExpression>" + item.replace("<", "&lt;") + "</conditionExpression>";
        continue;
      }
      String id = item.startsWith("<") ? item.split("'", 3)[1] : item;
      xml.append(item.startsWith("<") ? item : "");
      if (previousId != null) {
        xml.append(
            "<sequenceFlow id='%s-%s' sourceRef='%s' targetRef='%s'>%s</sequenceFlow>"
                .formatted(previousId, id, previousId, id, condition));
      }
      previousId = id;
      condition = "";
    }
    return xml.toString();
  }

  /** {@code id} may be followed by a space and more attributes. */
  static String createNode(String type, String id, String... children) {
    String[] parts = (id + " ").split(" ", 2);
    return "<%s id='%s' %s>%s</%s>"
        .formatted(type, parts[0], parts[1], String.join("", children), type);
  }

  static String createExtensions(String... children) {
    return "<extensionElements>" + String.join("", children) + "</extensionElements>";
  }

  static String createTask(String id, String... extensions) {
    return createNode(
        "serviceTask",
        id,
        createExtensions(createJobType(id.split(" ", 2)[0]), String.join("", extensions)));
  }

  /**
   * A service task with the multi-instance characteristics {@code loop}. Its job type is its ID.
   */
  static String createLoopTask(String id, String loop, String... extensions) {
    return createNode(
        "serviceTask", id, createExtensions(createJobType(id), String.join("", extensions)), loop);
  }

  static String createJobType(String type) {
    return "<zeebe:taskDefinition type='" + type + "'/>";
  }

  /** Each listener has the form "eventType jobType". {@code kind} is "execution" or "task". */
  static String createListeners(String kind, String... listeners) {
    return Arrays.stream(listeners)
        .map(listener -> listener.split(" ", 2))
        .map(parts ->
            "<zeebe:%sListener eventType='%s' type='%s'/>".formatted(kind, parts[0], parts[1]))
        .collect(
            Collectors.joining(
                "", "<zeebe:" + kind + "Listeners>", "</zeebe:" + kind + "Listeners>"));
  }

  static String createScript(String id, String variable, String expression, String... children) {
    String script =
        "<zeebe:script expression='%s' resultVariable='%s'/>".formatted(expression, variable);
    return createNode("scriptTask", id, createExtensions(script), String.join("", children));
  }

  /** Each mapping has the form "input target=expression" or "output target=expression". */
  static String createMappings(String... mappings) {
    return Arrays.stream(mappings)
        .map(mapping -> mapping.split("[ =]", 3))
        .map(
            parts -> "<zeebe:%s target='%s' source='=%s'/>".formatted(parts[0], parts[1], parts[2]))
        .collect(Collectors.joining("", "<zeebe:ioMapping>", "</zeebe:ioMapping>"));
  }

  static String createMessage(String name) {
    return "<messageEventDefinition messageRef='" + name + "'/>";
  }

  /** {@code kind} is timeDuration, timeDate or timeCycle. */
  static String createTimer(String kind, String value) {
    return "<timerEventDefinition><%s>%s</%s></timerEventDefinition>".formatted(kind, value, kind);
  }

  static String createCatch(String id, String... children) {
    return createNode("intermediateCatchEvent", id, children);
  }

  static String createBoundary(
      String id, String activityId, boolean isInterrupting, String... children) {
    return createNode(
        "boundaryEvent",
        "%s attachedToRef='%s' cancelActivity='%s'".formatted(id, activityId, isInterrupting),
        children);
  }

  static String createEnd(String id, String... children) {
    return createNode("endEvent", id, children);
  }

  static String createSubProcess(String id, String... items) {
    return createNode(
        "subProcess",
        id,
        connectItems(createNode("startEvent", id + "Start"), items[0]),
        connectRest(items));
  }

  static String createEventSubProcess(
      String id, boolean isInterrupting, String definition, String activity) {
    String start =
        createNode("startEvent", id + "Start isInterrupting='" + isInterrupting + "'", definition);
    return createNode("subProcess", id + " triggeredByEvent='true'", connectItems(start, activity));
  }

  static String createLoop(boolean isSequential, String attributes, String condition) {
    return "<multiInstanceLoopCharacteristics isSequential='%s'>%s%s</multiInstanceLoopCharacteristics>"
        .formatted(
            isSequential,
            createExtensions(
                "<zeebe:loopCharacteristics inputCollection='=items' inputElement='item' "
                    + attributes
                    + "/>"),
            condition.isEmpty()
                ? ""
                : "<completionCondition>" + condition + "</completionCondition>");
  }

  /** Appends each scan's {@code value} to the list {@code seen}, until a value is negative. */
  static String createCollector(String processId) {
    String receive =
        createCatch(
            "receive",
            createExtensions(
                createMappings("output seen=append(seen, value)", "output last=value")),
            createMessage("scan"));
    return createProcess(
        processId,
        connectItems(START, receive, createNode("exclusiveGateway", "more"), "=last < 0", END),
        connectItems("more", "=last >= 0", "receive"));
  }

  private static String connectRest(String... items) {
    String[] rest = items.clone();
    rest[0] = items[0].split("'", 3)[1];
    return connectItems(rest);
  }
}
