package io.tierflow.bpmn.decision;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tierflow.bpmn.DmnCompiler;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.json.JsonDocuments;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Builds small DMN documents. */
final class Decisions {
  static final String DMN_13 = "https://www.omg.org/spec/DMN/20191111/MODEL/";

  private Decisions() {}

  static String createDocument(String... elements) {
    return """
    <definitions xmlns='%s' xmlns:zeebe='http://camunda.org/schema/zeebe/1.0'
        id='graph' name='Graph' namespace='test'>
    %s
    </definitions>
    """
        .formatted(DMN_13, String.join("\n", elements));
  }

  /** A required id that starts with {@code model} names a business knowledge model. */
  static String createDecision(String id, String logic, String... requiredIds) {
    return "<decision id='%s' name='Name of %s'>%s%s</decision>"
        .formatted(id, id, createRequirements(requiredIds), logic);
  }

  static String createModel(String id, String parameter, String logic, String... requiredIds) {
    return """
    <businessKnowledgeModel id='%s' name='%s'>
      <encapsulatedLogic><formalParameter name='%s'/>%s</encapsulatedLogic>%s
    </businessKnowledgeModel>
    """
        .formatted(id, id, parameter, logic, createRequirements(requiredIds));
  }

  static String createLiteral(String text) {
    return wrapText("literalExpression", text);
  }

  /** Each rule has its input entries and then its output entries, separated by {@code |}. */
  static String createTable(
      String attributes, List<String> inputs, List<String> outputs, List<String> rules) {
    StringBuilder table = new StringBuilder("<decisionTable " + attributes + ">");
    inputs.forEach(
        text -> table.append("<input>" + wrapText("inputExpression", text) + "</input>"));
    outputs.forEach(table::append);
    for (String rule : rules) {
      table.append("\n<rule>");
      String[] entries = rule.split("\\|", -1);
      for (int index = 0; index < entries.length; index++) {
        table.append(
            wrapText(index < inputs.size() ? "inputEntry" : "outputEntry", entries[index]));
      }
      table.append("</rule>");
    }
    return table + "</decisionTable>";
  }

  /** Returns a table with one rule for each zone, service and band of 10 kg. */
  static String createRateTable(int ruleCount) {
    List<String> rules = new ArrayList<>();
    for (int index = 0; index < ruleCount; index++) {
      int weight = index % 5 * 10;
      rules.add(
          "\"zone-%d\"|\"%s\"|[%d..%d)|%d.5"
              .formatted(
                  index / 10, index % 10 < 5 ? "standard" : "express", weight, weight + 10, index));
    }
    return createDocument(
        createDecision(
            "rate",
            createTable("", List.of("zone", "service", "weight"), List.of("<output/>"), rules)));
  }

  /** Pads the text, as a formatted document does. */
  static String wrapText(String type, String text) {
    return "<%s><text> %s </text></%s>".formatted(type, text.replace("<", "&lt;"), type);
  }

  static DecisionGraph compileDocument(String xml) throws InvalidModelException {
    return DmnCompiler.compileResource("test.dmn", xml.getBytes(UTF_8)).getGraph();
  }

  static VariableLookup createLookup(String variablesJson) {
    return VariableLookup.of(JsonDocuments.splitValidObject(variablesJson.getBytes(UTF_8)));
  }

  private static String createRequirements(String... requiredIds) {
    return Arrays.stream(requiredIds)
        .map(id ->
            (id.startsWith("model")
                    ? "<knowledgeRequirement><requiredKnowledge href='#%s'/></knowledgeRequirement>"
                    : "<informationRequirement><requiredDecision href='#%s'/></informationRequirement>")
                .formatted(id))
        .collect(Collectors.joining());
  }
}
