package io.tierflow.bpmn.model;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.Expression;
import io.tierflow.bpmn.expression.InvalidExpressionException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.expression.VariableMappings;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.ModelReport;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Compiles the expressions and mappings of one process, and records the variables that they read.
 */
final class ExpressionCompiler {
  private static final int MAX_MAPPING_COUNT = 1_000;

  private final Map<String, Expression> expressionsByText = new HashMap<>();
  private final SortedSet<String> variableNames = new TreeSet<>();

  private final boolean isDeployed;
  private final ModelReport report;

  /** An evaluation at deployment. */
  interface TrialEvaluation {
    void evaluateExpression(VariableLookup lookup, long nowMillis) throws EvaluationException;
  }

  ExpressionCompiler(boolean isDeployed, ModelReport report) {
    this.report = report;
    this.isDeployed = isDeployed;
  }

  /** Returns whether the model was accepted before, possibly by a less strict release. */
  boolean isDeployed() {
    return isDeployed;
  }

  Set<String> getVariableNames() {
    return Collections.unmodifiableSet(new LinkedHashSet<>(variableNames));
  }

  /**
   * Compiles FEEL or a constant string. For an invalid one, it reports a problem of {@code owner}
   * and returns a substitute, so that the owner's other expressions are checked too.
   */
  Expression compileText(XmlElement owner, String text) {
    Expression expression = expressionsByText.get(text);
    if (expression == null) {
      try {
        expression = Expression.parse(text);
      } catch (InvalidExpressionException e) {
        report.addProblem(owner, requireNonNull(e.getMessage()));
        return Expression.createConstant(text);
      }
      if (expression.readsClusterVariables() && !isDeployed) {
        report.addProblem(owner, "cluster variables (camunda.vars) are not supported");
      }
      expressionsByText.put(text, expression);
      variableNames.addAll(expression.getVariableNames());
    }
    return expression;
  }

  /** Compiles a text that must not be a constant string, such as a condition. */
  Expression compileFeel(XmlElement owner, String role, String text) {
    if (!text.startsWith("=")) {
      report.addProblem(owner, role + " must be a FEEL expression that starts with '='");
    }
    return compileText(owner, text);
  }

  /** Compiles an attribute of {@code holder} that must not be empty. */
  Expression compileAttribute(XmlElement owner, XmlElement holder, String attribute)
      throws ModelException {
    String text = holder.getAttribute(attribute);
    if (text.isBlank()) {
      throw owner.createOmission(holder.getType() + " must have the attribute " + attribute);
    }
    return compileText(owner, text);
  }

  /**
   * Compiles the mappings of one direction.
   *
   * @param direction {@code input} or {@code output}
   */
  VariableMappings compileMappings(XmlElement owner, String direction) throws ModelException {

    List<VariableMappings.Mapping> mappings = new ArrayList<>();
    for (XmlElement item : owner.getExtensionItems("ioMapping")) {
      if (!item.getType().equals(direction)) {
        continue;
      }
      List<String> path = List.of(item.getAttribute("target").strip().split("\\.", -1));
      if (path.size() >= JsonDocuments.MAX_NESTING_DEPTH) {
        throw owner.createProblem(
            "the target of an " + direction + " mapping is nested too deeply");
      }
      for (String name : path) {
        checkVariableName(owner, "the target of an " + direction + " mapping", name);
      }
      if (direction.equals("output") && path.size() > 1) {
        variableNames.add(path.getFirst());
      }
      String source = Objects.requireNonNullElse(item.findAttribute("source"), "=null");
      mappings.add(new VariableMappings.Mapping(compileText(owner, source), path));
    }
    if (mappings.size() > MAX_MAPPING_COUNT) {
      throw owner.createProblem(
          "has more than " + MAX_MAPPING_COUNT + " " + direction + " mappings");
    }
    return mappings.isEmpty() ? VariableMappings.NONE : new VariableMappings(mappings);
  }

  static void checkVariableName(XmlElement owner, String role, String name) throws ModelException {
    if (name.isBlank()
        || name.startsWith("=")
        || name.length() > JsonDocuments.MAX_VARIABLE_NAME_LENGTH) {
      throw owner.createProblem(
          role
              + " must be a name of 1 to "
              + JsonDocuments.MAX_VARIABLE_NAME_LENGTH
              + " characters that does not start with '='");
    }
  }

  /**
   * Refuses a new model if an expression that gets no variables fails. A deployed model must still
   * compile when a later version is stricter, and gets an incident instead.
   */
  void checkWithoutVariables(XmlElement owner, TrialEvaluation trial) throws ModelException {
    if (isDeployed || report.hasProblem(owner)) {
      return;
    }
    try {
      trial.evaluateExpression(VariableLookup.EMPTY, 0);
    } catch (EvaluationException e) {
      throw owner.createProblem(requireNonNull(e.getMessage()));
    }
  }
}
