package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.timer.TimerDefinition;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Creates events and their definitions from their XML. */
final class EventCompiler {
  private static final String DEFINITION_SUFFIX = "EventDefinition";

  private final ExpressionCompiler expressions;
  private final ActivityCompiler activities;
  private @Nullable Expression firstCorrelationKey;

  EventCompiler(ExpressionCompiler expressions, ActivityCompiler activities) {
    this.expressions = expressions;
    this.activities = activities;
  }

  @Nullable Expression getFirstCorrelationKey() {
    return firstCorrelationKey;
  }

  StartEvent compileStartEvent(ElementHeader header, XmlElement event) throws ModelException {
    if (header.flowScope() instanceof EventSubProcess) {
      return new StartEvent(
          header,
          compileCatch(event, "message", "timer", "signal", "error", "escalation"),
          event.getBoolean("isInterrupting", true));
    }
    XmlElement xml = findDefinition(event, "message", "timer", "signal");
    EventDefinition definition =
        xml != null && getKind(xml).equals("message")
            ? new EventDefinition.Message(compileReferenced(xml, "messageRef", "name"), null)
            : compileCatch(event, "timer", "signal");
    switch (definition) {
      case EventDefinition.Message message ->
          expressions.checkWithoutVariables(event, message.name()::evaluateString);
      case EventDefinition.Signal signal ->
          expressions.checkWithoutVariables(event, signal.name()::evaluateString);
      case EventDefinition.Timer timer ->
          expressions.checkWithoutVariables(event, timer.timer()::evaluateSchedule);
      default -> {}
    }
    return new StartEvent(header, definition, true);
  }

  IntermediateCatchEvent compileIntermediateCatchEvent(ElementHeader header, XmlElement event)
      throws ModelException {
    return new IntermediateCatchEvent(
        header, compileCatch(event, "message", "timer", "signal", "link"));
  }

  BoundaryEvent compileBoundaryEvent(ElementHeader header, XmlElement event) throws ModelException {
    return new BoundaryEvent(
        header,
        compileCatch(event, "message", "timer", "signal", "error", "escalation", "compensate"),
        event.getBoolean("cancelActivity", true));
  }

  IntermediateThrowEvent compileIntermediateThrowEvent(ElementHeader header, XmlElement event)
      throws ModelException {
    return new IntermediateThrowEvent(
        header, compileThrow(event, "message", "signal", "escalation", "link", "compensate"));
  }

  EndEvent compileEndEvent(ElementHeader header, XmlElement event) throws ModelException {
    return new EndEvent(
        header,
        compileThrow(event, "message", "signal", "error", "escalation", "terminate", "compensate"));
  }

  /** Compiles the message to which a receive task or a message event definition refers. */
  EventDefinition.Message compileSubscription(XmlElement owner) throws ModelException {
    XmlElement subscription = owner.getReference("messageRef").getExtension("subscription");
    Expression correlationKey =
        expressions.compileFeel(
            owner,
            "the correlationKey of its message",
            subscription.getAttribute("correlationKey"));
    if (firstCorrelationKey == null) {
      firstCorrelationKey = correlationKey;
    }
    return new EventDefinition.Message(
        compileReferenced(owner, "messageRef", "name"), correlationKey);
  }

  private EventDefinition compileCatch(XmlElement event, String... supportedKinds)
      throws ModelException {
    XmlElement xml = findDefinition(event, supportedKinds);
    if (xml == null) {
      return new EventDefinition.None();
    }
    return switch (getKind(xml)) {
      case "message" -> compileSubscription(xml);
      case "timer" -> new EventDefinition.Timer(compileTimer(xml));
      case "error" -> new EventDefinition.ErrorCatch(findCode(xml, "errorRef", "errorCode"));
      case "escalation" ->
          new EventDefinition.EscalationCatch(findCode(xml, "escalationRef", "escalationCode"));
      default -> compileSymmetric(xml);
    };
  }

  private EventDefinition compileThrow(XmlElement event, String... supportedKinds)
      throws ModelException {
    XmlElement xml = findDefinition(event, supportedKinds);
    if (xml == null) {
      return new EventDefinition.None();
    }
    return switch (getKind(xml)) {
      case "message" -> new EventDefinition.MessageJob(activities.compileJob(event));
      case "error" ->
          new EventDefinition.ErrorThrow(compileReferenced(xml, "errorRef", "errorCode"));
      case "escalation" ->
          new EventDefinition.EscalationThrow(
              compileReferenced(xml, "escalationRef", "escalationCode"));
      case "terminate" -> new EventDefinition.Terminate();
      default -> compileSymmetric(xml);
    };
  }

  /** Compiles the definitions that are the same for catching and throwing. */
  private EventDefinition compileSymmetric(XmlElement xml) throws ModelException {
    return switch (getKind(xml)) {
      case "signal" -> new EventDefinition.Signal(compileReferenced(xml, "signalRef", "name"));
      case "link" -> new EventDefinition.Link(xml.getAttribute("name"));
      case "compensate" -> new EventDefinition.Compensation();
      default -> throw new IllegalArgumentException("Unexpected event definition " + xml.getType());
    };
  }

  private TimerDefinition compileTimer(XmlElement xml) throws ModelException {
    for (XmlElement child : xml.getChildren()) {
      if (child.getType().startsWith("time")) {
        TimerDefinition.Kind kind =
            TimerDefinition.Kind.valueOf(
                child.getType().substring("time".length()).toUpperCase(Locale.ROOT));
        TimerDefinition timer =
            new TimerDefinition(kind, expressions.compileText(xml, child.getText()));
        if (timer.expression().getConstantString() != null) {
          expressions.checkWithoutVariables(xml, timer::evaluateSchedule);
        }
        return timer;
      }
    }
    throw xml.createOmission("must have a timeDuration, timeDate or timeCycle");
  }

  private Expression compileReferenced(XmlElement xml, String reference, String attribute)
      throws ModelException {
    return expressions.compileAttribute(xml, xml.getReference(reference), attribute);
  }

  private static @Nullable String findCode(XmlElement xml, String reference, String attribute)
      throws ModelException {
    XmlElement target = xml.findReference(reference);
    return target == null ? null : target.findAttribute(attribute);
  }

  private static @Nullable XmlElement findDefinition(XmlElement event, String... supportedKinds)
      throws ModelException {
    List<XmlElement> definitions =
        event.getChildren().stream()
            .filter(child -> child.getType().endsWith(DEFINITION_SUFFIX))
            .toList();
    if (definitions.size() > 1) {
      throw event.createProblem("more than one event definition is not supported");
    }
    if (definitions.isEmpty()) {
      return null;
    }
    XmlElement definition = definitions.getFirst();
    if (!Arrays.asList(supportedKinds).contains(getKind(definition))) {
      throw event.createProblem(definition.getType() + " is not supported on this event");
    }
    return definition;
  }

  private static String getKind(XmlElement definition) {
    return definition.getType().replace(DEFINITION_SUFFIX, "");
  }
}
