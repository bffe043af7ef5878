package io.tierflow.bpmn.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.JsonVariable;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Creates tasks, call activities, jobs and loop characteristics from their XML. */
final class ActivityCompiler {
  private static final String DEFAULT_RETRIES = "3";

  private final ExpressionCompiler expressions;

  ActivityCompiler(ExpressionCompiler expressions) {
    this.expressions = expressions;
  }

  /** Compiles a service, send, script or business rule task. */
  Activity compileAutomatedTask(ElementHeader header, XmlElement task) throws ModelException {
    XmlElement decision = task.findExtension("calledDecision");
    if (decision != null && task.getType().equals("businessRuleTask")) {
      return new DecisionTask(
          header,
          compileCalledDefinition(task, decision, "decisionId"),
          readResultVariable(task, decision));
    }
    XmlElement script = task.findExtension("script");
    if (script == null || !task.getType().equals("scriptTask")) {
      return new JobTask(header, compileJob(task));
    }
    String resultVariable = readResultVariable(task, script);
    return new ScriptTask(
        header,
        expressions.compileFeel(task, "the script", script.getAttribute("expression")),
        resultVariable);
  }

  UserTask compileUserTask(ElementHeader header, XmlElement task) throws ModelException {
    List<JsonVariable> headers = readHeaders(task);
    JobDefinition job =
        new JobDefinition(
            expressions.compileText(task, UserTask.JOB_TYPE),
            expressions.compileText(task, "1"),
            new String(JsonDocuments.joinObject(headers), UTF_8));
    return new UserTask(
        header,
        task.findExtension("userTask") == null,
        job,
        UserTaskProperties.compileProperties(task, headers, expressions));
  }

  CallActivity compileCallActivity(ElementHeader header, XmlElement activity)
      throws ModelException {
    XmlElement called = activity.getExtension("calledElement");
    return new CallActivity(
        header,
        compileCalledDefinition(activity, called, "processId"),
        called.getBoolean("propagateAllParentVariables", true),
        called.getBoolean("propagateAllChildVariables", true));
  }

  private CalledDefinition compileCalledDefinition(
      XmlElement activity, XmlElement extension, String idAttribute) throws ModelException {
    Binding binding = Binding.readBinding(extension);
    return new CalledDefinition(
        expressions.compileAttribute(activity, extension, idAttribute),
        binding.type(),
        expressions.compileText(activity, binding.versionTag()));
  }

  private static String readResultVariable(XmlElement task, XmlElement extension)
      throws ModelException {
    String name = extension.getAttribute("resultVariable");
    ExpressionCompiler.checkVariableName(task, "resultVariable", name);
    return name;
  }

  JobDefinition compileJob(XmlElement owner) throws ModelException {
    return compileJob(owner, owner.getExtension("taskDefinition"));
  }

  /** {@code definition} has the type and the retries. The job gets the headers of {@code owner}. */
  JobDefinition compileJob(XmlElement owner, XmlElement definition) throws ModelException {
    Expression retries =
        expressions.compileText(
            owner,
            Objects.requireNonNullElse(definition.findAttribute("retries"), DEFAULT_RETRIES));
    if (retries.getConstantString() != null) {
      expressions.checkWithoutVariables(owner, retries::evaluateInteger);
    }
    return new JobDefinition(
        expressions.compileAttribute(owner, definition, "type"),
        retries,
        new String(JsonDocuments.joinObject(readHeaders(owner)), UTF_8));
  }

  LoopDefinition compileLoop(XmlElement loop) throws ModelException {
    XmlElement settings = loop.getExtension("loopCharacteristics");
    String outputText = settings.findAttribute("outputElement");
    Expression outputElement =
        outputText == null ? null : expressions.compileFeel(loop, "outputElement", outputText);
    XmlElement condition = loop.findChild("completionCondition");
    return new LoopDefinition(
        loop.getBoolean("isSequential", false),
        expressions.compileFeel(loop, "inputCollection", settings.getAttribute("inputCollection")),
        findVariableName(settings, "inputElement"),
        findVariableName(settings, "outputCollection"),
        outputElement,
        outputElement == null ? null : outputElement.getPathRoot(),
        condition == null || condition.getText().isEmpty()
            ? null
            : expressions.compileFeel(loop, "completionCondition", condition.getText()));
  }

  private static @Nullable String findVariableName(XmlElement settings, String attribute)
      throws ModelException {
    String name = settings.findAttribute(attribute);
    if (name != null) {
      ExpressionCompiler.checkVariableName(settings, attribute, name);
    }
    return name;
  }

  /** Skips headers without a key or a value, as Zeebe does. The last of a key wins. */
  private static List<JsonVariable> readHeaders(XmlElement owner) {
    Map<String, JsonVariable> headers = new LinkedHashMap<>();
    for (XmlElement header : owner.getExtensionItems("taskHeaders")) {
      String key = header.findAttribute("key");
      String value = header.findAttribute("value");
      if (key != null && value != null) {
        headers.put(key, new JsonVariable(key, JsonDocuments.encodeString(value)));
      }
    }
    return List.copyOf(headers.values());
  }
}
