package io.tierflow.engine.reference;

import io.tierflow.engine.reference.Node.Flow;
import io.tierflow.engine.reference.Node.Kind;
import io.tierflow.engine.reference.Node.Mapping;
import io.tierflow.engine.reference.Node.Sum;
import io.tierflow.engine.reference.Node.Trigger;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a generated model as BPMN. All jobs have one type, and all messages one key. */
public final class ModelWriter {
  public static final String JOB_TYPE = "job";
  public static final String CORRELATION_KEY = "k";

  private final StringBuilder rootElements = new StringBuilder();

  private ModelWriter() {}

  public static String writeDocument(Node process) {
    ModelWriter writer = new ModelWriter();
    writer.addProcess(process);
    for (String code : ModelGenerator.CODES) {
      writer.rootElements.append(
          "<error id='error%1$s' errorCode='%1$s'/><escalation id='escalation%1$s' escalationCode='%1$s'/>"
              .formatted(code));
    }
    return """
    <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' targetNamespace='test'
        xmlns:zeebe='http://camunda.org/schema/zeebe/1.0'>
    %s</definitions>
    """
        .formatted(writer.rootElements);
  }

  private void addProcess(Node process) {
    String children = formatChildren(process);
    rootElements.append(
        "<process id='%s' isExecutable='true'>%n%s</process>%n".formatted(process.id, children));
  }

  private String formatChildren(Node container) {
    StringBuilder nodes = new StringBuilder();
    StringBuilder associations = new StringBuilder();
    for (Node node : container.children) {
      if (node.kind != Kind.BOUNDARY) {
        nodes.append(formatNode(node, container));
      }
      node.boundaryEvents.forEach(event -> nodes.append(formatNode(event, node)));
      node.outgoing.forEach(flow -> nodes.append(formatFlow(flow)));
      if (node.compensationHandler != null) {
        nodes.append(
            "<boundaryEvent id='undo_%1$s' attachedToRef='%1$s'><compensateEventDefinition/></boundaryEvent>%n"
                .formatted(node.id));
        associations.append(
            "<association id='link_%1$s' sourceRef='undo_%1$s' targetRef='%2$s'/>%n"
                .formatted(node.id, node.compensationHandler.id));
      }
    }
    return nodes.append(associations).toString();
  }

  /** {@code owner} is the node's container, or the activity of a boundary event. */
  private String formatNode(Node outer, Node owner) {
    Node node = outer.kind == Kind.LOOP ? outer.inner : outer;
    String attributes =
        switch (node.kind) {
          case START ->
              owner.trigger == null
                  ? ""
                  : "isInterrupting='" + owner.trigger.isInterrupting() + "'";
          case BOUNDARY ->
              "attachedToRef='%s' cancelActivity='%s'"
                  .formatted(owner.id, node.trigger.isInterrupting());
          case EXCLUSIVE, INCLUSIVE ->
              node.outgoing.size() > 1 ? "default='" + node.outgoing.getFirst().getId() + "'" : "";
          case EVENT_SUB_PROCESS -> "triggeredByEvent='true'";
          default -> outer.isForCompensation ? "isForCompensation='true'" : "";
        };
    return "<%1$s id='%2$s' %3$s><extensionElements>%4$s<zeebe:ioMapping>%5$s</zeebe:ioMapping></extensionElements>%6$s%7$s</%1$s>%n"
        .formatted(
            getTag(node.kind),
            node.id,
            attributes,
            formatExtension(node),
            formatMappings("input", node.inputs) + formatMappings("output", node.outputs),
            outer.kind == Kind.LOOP ? formatLoop(outer) : "",
            formatContent(node, owner));
  }

  private static String getTag(Kind kind) {
    return switch (kind) {
      case START -> "startEvent";
      case END, TERMINATE_END, ERROR_END -> "endEvent";
      case ESCALATION_THROW, COMPENSATION_THROW -> "intermediateThrowEvent";
      case MESSAGE_CATCH -> "intermediateCatchEvent";
      case BOUNDARY -> "boundaryEvent";
      case EXCLUSIVE -> "exclusiveGateway";
      case PARALLEL -> "parallelGateway";
      case INCLUSIVE -> "inclusiveGateway";
      case JOB -> "serviceTask";
      case SCRIPT -> "scriptTask";
      case SUB_PROCESS, EVENT_SUB_PROCESS -> "subProcess";
      case CALL -> "callActivity";
      case PROCESS, LOOP -> throw new IllegalArgumentException(kind + " is not a flow node");
    };
  }

  private String formatExtension(Node node) {
    return switch (node.kind) {
      case JOB -> "<zeebe:taskDefinition type='" + JOB_TYPE + "'/>";
      case SCRIPT ->
          "<zeebe:script expression='%s' resultVariable='%s'/>"
              .formatted(formatSum(node.script.source()), node.script.target());
      case CALL -> {
        addProcess(node.inner);
        yield "<zeebe:calledElement processId='%s' propagateAllChildVariables='%s'/>"
            .formatted(node.inner.id, node.propagatesChildVariables);
      }
      default -> "";
    };
  }

  private String formatContent(Node node, Node owner) {
    return switch (node.kind) {
      case START -> owner.trigger == null ? "" : formatTrigger(owner);
      case MESSAGE_CATCH, BOUNDARY -> formatTrigger(node);
      case TERMINATE_END -> "<terminateEventDefinition/>";
      case ERROR_END -> formatCode("error", node.thrownCode);
      case ESCALATION_THROW -> formatCode("escalation", node.thrownCode);
      case COMPENSATION_THROW ->
          node.compensatedActivity == null
              ? "<compensateEventDefinition/>"
              : "<compensateEventDefinition activityRef='" + node.compensatedActivity.id + "'/>";
      case SUB_PROCESS, EVENT_SUB_PROCESS -> "\n" + formatChildren(node);
      default -> "";
    };
  }

  private String formatTrigger(Node node) {
    Trigger trigger = node.trigger;
    return switch (trigger.type()) {
      case ERROR -> formatCode("error", trigger.code());
      case ESCALATION -> formatCode("escalation", trigger.code());
      case MESSAGE -> {
        rootElements.append(
            "<message id='message_%1$s' name='%1$s'><extensionElements><zeebe:subscription correlationKey='=\"%2$s\"'/></extensionElements></message>%n"
                .formatted(node.id, CORRELATION_KEY));
        yield "<messageEventDefinition messageRef='message_" + node.id + "'/>";
      }
    };
  }

  private static String formatCode(String type, String code) {
    return "<%sEventDefinition %s/>"
        .formatted(type, code == null ? "" : "%1$sRef='%1$s%2$s'".formatted(type, code));
  }

  private static String formatLoop(Node loop) {
    String condition =
        switch (loop.completion) {
          case NEVER -> "";
          case HALF_COMPLETED -> "=numberOfCompletedInstances * 2 >= numberOfInstances";
          case ONE_ACTIVE -> "=numberOfActiveInstances = 1";
          case ODD_OUTPUT -> formatOddTest("result");
        };
    return """
    <multiInstanceLoopCharacteristics isSequential='%s'><extensionElements>\
    <zeebe:loopCharacteristics inputCollection='=%s' inputElement='item' outputCollection='%s' outputElement='=result'/>\
    </extensionElements><completionCondition>%s</completionCondition></multiInstanceLoopCharacteristics>\
    """
        .formatted(
            loop.isSequential,
            IntStream.range(0, loop.itemCount).boxed().toList(),
            loop.getOutputCollection(),
            condition);
  }

  private static String formatFlow(Flow flow) {
    return "<sequenceFlow id='%s' sourceRef='%s' targetRef='%s'>%s</sequenceFlow>%n"
        .formatted(
            flow.getId(),
            flow.source().id,
            flow.target().id,
            flow.oddVariable() == null
                ? ""
                : "<conditionExpression>"
                    + formatOddTest(flow.oddVariable())
                    + "</conditionExpression>");
  }

  private static String formatMappings(String direction, List<Mapping> mappings) {
    return mappings.stream()
        .map(mapping ->
            "<zeebe:%s source='%s' target='%s'/>"
                .formatted(direction, formatSum(mapping.source()), mapping.target()))
        .collect(Collectors.joining());
  }

  private static String formatSum(Sum sum) {
    return "=" + (sum.path().isEmpty() ? "" : sum.path() + " + ") + sum.addend();
  }

  private static String formatOddTest(String variable) {
    return "=modulo(" + variable + ", 2) = 1";
  }
}
