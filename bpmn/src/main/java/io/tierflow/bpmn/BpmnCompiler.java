package io.tierflow.bpmn;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.camunda.zeebe.model.bpmn.impl.BpmnModelConstants;
import io.tierflow.bpmn.index.IndexTable;
import io.tierflow.bpmn.index.Level1IndexTable;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.ProcessCompiler;
import io.tierflow.bpmn.xml.DesignTimeValidation;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.ModelReport;
import io.tierflow.bpmn.xml.XmlElement;
import io.tierflow.bpmn.xml.XmlEncoding;
import io.tierflow.bpmn.xml.XmlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compiles BPMN 2.0 XML to executable graphs. Thread-safe and deterministic. */
public final class BpmnCompiler {
  /** The largest accepted resource. */
  public static final int MAX_RESOURCE_BYTES = 4 * 1024 * 1024;

  /**
   * The most heap that a new resource, or all resources of a deployment, may take once compiled.
   */
  public static final long MAX_COMPILED_BYTES = 48 << 20;

  /** Bounds the design-time validators, whose cost is quadratic. */
  private static final int MAX_ELEMENT_COUNT = 10_000;

  private static final XmlParser PARSER =
      new XmlParser(List.of(BpmnModelConstants.BPMN_20_SCHEMA_LOCATION), MAX_ELEMENT_COUNT);

  private static final String WARM_UP_MODEL =
      """
      <definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL"
          xmlns:zeebe="http://camunda.org/schema/zeebe/1.0" targetNamespace="warm-up">
        <process id="process" isExecutable="true">
          <startEvent id="start">
            <timerEventDefinition>
              <timeDate>=if count([1]) + 1 > 1 then now() + duration("PT1S") else a.b</timeDate>
            </timerEventDefinition>
          </startEvent>
          <sequenceFlow id="flow" sourceRef="start" targetRef="task"/>
          <serviceTask id="task">
            <extensionElements>
              <zeebe:taskDefinition type="job"/>
              <zeebe:ioMapping>
                <zeebe:output source="=a = 1 and modulo(b * 2 + 1, 3) > 0" target="c"/>
              </zeebe:ioMapping>
            </extensionElements>
          </serviceTask>
        </process>
      </definitions>
      """;

  private interface TableSource {
    @Nullable IndexTable findTable(XmlElement process) throws ModelException;
  }

  private BpmnCompiler() {}

  /**
   * Validates the resource and returns its executable processes in document order, at least one.
   */
  public static List<ExecutableProcess> compileResource(String resourceName, byte[] xml)
      throws InvalidModelException {
    return compileNew(resourceName, xml, true).getProcesses();
  }

  /**
   * Compiles a resource that {@link #compileResource} has accepted before, with the indexes that it
   * had then. It skips the design-time validators, whose cost is quadratic in the model's size.
   *
   * @param indexTables the result of {@link #encodeIndexTables} at deployment; empty for a resource
   *     that was deployed at feature level 1
   */
  public static CompiledResource compileDeployed(
      String resourceName, byte[] xml, byte[] indexTables) throws InvalidModelException {
    if (indexTables.length == 0) {
      return parseAndCompile(resourceName, xml, Level1IndexTable::deriveTable, false);
    }
    Map<String, IndexTable> tablesByProcessId =
        IndexTable.decodeTables(indexTables).stream()
            .collect(Collectors.toMap(IndexTable::processId, table -> table));
    return parseAndCompile(
        resourceName, xml, process -> tablesByProcessId.get(process.getId()), false);
  }

  /** Returns the tables that must be stored with the resource of {@code processes}. */
  public static byte[] encodeIndexTables(List<ExecutableProcess> processes) {
    return IndexTable.encodeTables(
        processes.stream().map(ExecutableProcess::getIndexTable).toList());
  }

  /** Compiles a resource that is not deployed. Only the product's own models skip validation. */
  static CompiledResource compileNew(String resourceName, byte[] xml, boolean validating)
      throws InvalidModelException {
    return parseAndCompile(resourceName, xml, _ -> null, validating);
  }

  /**
   * Loads the XML schema and FEEL, so that the first deployment or failover does not wait for them.
   */
  public static void warmUpCompiler() {
    try {
      compileResource("warm-up", WARM_UP_MODEL.getBytes(UTF_8));
    } catch (InvalidModelException e) {
      throw new IllegalStateException("The warm-up model is invalid", e);
    }
  }

  private static CompiledResource parseAndCompile(
      String resourceName, byte[] xml, TableSource tables, boolean validating)
      throws InvalidModelException {
    return Compilations.runCompiler(
        resourceName, xml, report -> compileDocument(xml, tables, validating, report));
  }

  private static CompiledResource compileDocument(
      byte[] xml, TableSource tables, boolean validating, ModelReport report)
      throws ModelException {
    if (validating) {
      XmlEncoding.checkDeclaration(xml);
    }
    XmlElement definitions = PARSER.parseDefinitions(xml, report);
    List<XmlElement> executables =
        definitions.getChildren("process").stream()
            .filter(process -> Boolean.parseBoolean(process.getAttribute("isExecutable")))
            .toList();
    long sizeBytes = estimateSizeBytes(executables, validating);
    if (validating) {
      DesignTimeValidation.validateDefinitions(definitions, report);
    }
    List<ExecutableProcess> processes = new ArrayList<>();
    for (XmlElement executable : executables) {
      report.tryStep(() ->
          processes.add(
              ProcessCompiler.compileProcess(executable, tables.findTable(executable), report)));
    }
    if (validating) {
      processes.forEach(process -> StartEventNames.checkNames(process, definitions, report));
    }
    return new CompiledResource(List.copyOf(processes), sizeBytes, report);
  }

  private static long estimateSizeBytes(List<XmlElement> processes, boolean isLimited)
      throws ModelException {
    long sizeBytes = 0;
    for (XmlElement process : processes) {
      sizeBytes += CompiledSize.estimateBytes(process);
      if (isLimited && sizeBytes > MAX_COMPILED_BYTES) {
        throw process.createProblem(
            "with it the compiled resource takes about %d bytes; the limit is %d"
                .formatted(sizeBytes, MAX_COMPILED_BYTES));
      }
    }
    return sizeBytes;
  }
}
