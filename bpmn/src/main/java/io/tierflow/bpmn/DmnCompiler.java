package io.tierflow.bpmn;

import io.tierflow.bpmn.decision.DecisionGraph;
import io.tierflow.bpmn.decision.GraphCompiler;
import io.tierflow.bpmn.xml.XmlEncoding;
import io.tierflow.bpmn.xml.XmlParser;
import java.util.List;
import org.camunda.bpm.model.dmn.impl.DmnModelConstants;

/**
 * Compiles DMN 1.1 to 1.5. Thread-safe and deterministic. A deployed resource takes the same path
 * as a new one, so a stricter rule needs a feature level.
 */
public final class DmnCompiler {
  private static final int MAX_ELEMENT_COUNT = 100_000;

  private static final XmlParser PARSER =
      new XmlParser(
          List.of(
              DmnModelConstants.DMN_15_SCHEMA_LOCATION,
              DmnModelConstants.DMN_14_SCHEMA_LOCATION,
              DmnModelConstants.DMN_13_SCHEMA_LOCATION,
              DmnModelConstants.DMN_12_SCHEMA_LOCATION,
              DmnModelConstants.DMN_11_SCHEMA_LOCATION,
              DmnModelConstants.DMN_11_ALTERNATIVE_SCHEMA_LOCATION),
          MAX_ELEMENT_COUNT);

  private DmnCompiler() {}

  public static CompiledDecisions compileResource(String resourceName, byte[] xml)
      throws InvalidModelException {
    return Compilations.runCompiler(
        resourceName,
        xml,
        report -> {
          XmlEncoding.checkDeclaration(xml);
          DecisionGraph graph =
              GraphCompiler.compileGraph(
                  PARSER.parseDefinitions(xml, report), BpmnCompiler.MAX_COMPILED_BYTES, report);
          return new CompiledDecisions(graph, report);
        });
  }
}
