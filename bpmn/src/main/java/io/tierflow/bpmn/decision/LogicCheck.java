package io.tierflow.bpmn.decision;

import io.tierflow.bpmn.xml.ModelReport;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.camunda.bpm.model.dmn.impl.DmnModelConstants;

/**
 * Reports the problems in the logic of one decision or business knowledge model by their position,
 * and collects the variables that it may read.
 */
final class LogicCheck {
  /**
   * The library's work for one call is quadratic in this number, and linear in the type's length.
   */
  private static final int MAX_PARAMETER_COUNT = 100;

  private static final int MAX_TYPE_LENGTH = 256;

  private final XmlElement owner;
  private final FeelTexts texts;
  private final ModelReport report;
  private final Set<String> variableNames = new HashSet<>();

  private LogicCheck(XmlElement owner, FeelTexts texts, ModelReport report) {
    this.owner = owner;
    this.texts = texts;
    this.report = report;
  }

  /** Returns the names of the variables. The library must have parsed {@code owner}. */
  static Set<String> checkLogic(XmlElement owner, FeelTexts texts, ModelReport report) {
    LogicCheck check = new LogicCheck(owner, texts, report);
    check.checkChildren(owner, "");
    return Set.copyOf(check.variableNames);
  }

  /** {@code position} is empty, or names {@code parent} within the owner and ends with a comma. */
  private void checkChildren(XmlElement parent, String position) {
    Map<String, Integer> countsByType = new HashMap<>();
    for (XmlElement child : parent.getChildren()) {
      String type = child.getType();
      String name = position + type + " " + countsByType.merge(type, 1, Integer::sum);
      if (child.getAttribute("typeRef").length() > MAX_TYPE_LENGTH) {
        report.addProblem(owner, "a typeRef is longer than " + MAX_TYPE_LENGTH + " characters");
      }
      switch (type) {
        case "text" -> checkText(child, parent.getType().equals("inputEntry"), position);
        // An invocation takes a parameter that it does not bind from the variables.
        case "formalParameter" -> variableNames.add(child.getAttribute("name"));
        case "inputValues", "outputValues" -> {}
        case "rule",
            "input",
            "output",
            "inputEntry",
            "outputEntry",
            "contextEntry",
            "row",
            "binding" ->
            checkChildren(child, name + ", ");
        case "decisionTable" -> {
          checkTable(child);
          checkChildren(child, position);
        }
        default -> checkChildren(child, position);
      }
    }
    if (countsByType.getOrDefault("formalParameter", 0) > MAX_PARAMETER_COUNT) {
      report.addProblem(owner, "a function has more than " + MAX_PARAMETER_COUNT + " parameters");
    }
  }

  private void checkText(XmlElement text, boolean isUnaryTests, String position) {
    // The library passes each text through trim(), which differs from strip().
    FeelTexts.Outcome outcome = texts.findOutcome(text.dom().getTextContent().trim(), isUnaryTests);
    if (outcome != null) {
      variableNames.addAll(outcome.variableNames());
      if (outcome.problem() != null) {
        report.addProblem(owner, position + "the text " + outcome.problem());
      }
    }
  }

  private void checkTable(XmlElement table) {
    List<XmlElement> inputs = table.getChildren("input");
    int outputCount = table.getChildren("output").size();
    if (inputs.stream()
        .anyMatch(
            input -> input.dom().hasAttributeNS(DmnModelConstants.CAMUNDA_NS, "inputVariable"))) {
      report.addWarning(
          owner, "camunda:inputVariable has no effect; write '?' for the input value");
    }
    if (Set.of("PRIORITY", "OUTPUT ORDER").contains(table.getAttribute("hitPolicy"))) {
      table.getChildren("output").stream()
          .flatMap(output -> output.getChildren("outputValues").stream())
          .flatMap(values -> values.getChildren("text").stream())
          .map(text -> new OutputPriorities(text.dom().getTextContent()))
          .forEach(priorities -> variableNames.addAll(priorities.listVariableNames()));
    }
    int index = 0;
    for (XmlElement rule : table.getChildren("rule")) {
      index++;
      if (rule.getChildren("inputEntry").size() != inputs.size()
          || rule.getChildren("outputEntry").size() != outputCount) {
        report.addWarning(
            owner,
            "rule %d does not have one entry for each column; surplus entries and columns are skipped"
                .formatted(index));
      }
    }
  }
}
