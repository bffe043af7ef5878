package io.tierflow.bpmn.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.camunda.zeebe.model.bpmn.impl.BpmnModelConstants;
import io.tierflow.bpmn.BpmnCompiler;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.MultiInstanceBody;
import io.tierflow.bpmn.xml.ModelReport;
import io.tierflow.bpmn.xml.XmlElement;
import io.tierflow.bpmn.xml.XmlParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** {@code all-expressions.json} is the output of the level 1 release. Never regenerate it. */
class Level1IndexTableTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/level1");

  private final byte[] xml = Files.readAllBytes(DIRECTORY.resolve("all-expressions.bpmn"));
  private final IndexTable releasedTable =
      IndexTable.decodeTables(Files.readAllBytes(DIRECTORY.resolve("all-expressions.json")))
          .getFirst();

  Level1IndexTableTest() throws IOException {}

  @Test
  void derivesTheTableThatTheReleaseComputed() throws Exception {
    XmlElement process =
        Objects.requireNonNull(
            new XmlParser(List.of(BpmnModelConstants.BPMN_20_SCHEMA_LOCATION), 10_000)
                .parseDefinitions(xml, new ModelReport())
                .findChild("process"));

    assertThat(Level1IndexTable.deriveTable(process)).isEqualTo(releasedTable);
    assertThat(
            BpmnCompiler.compileDeployed("r", xml, new byte[0])
                .getProcesses()
                .getFirst()
                .getIndexTable())
        .isEqualTo(releasedTable);
  }

  @Test
  void compilesWithTheStoredIndexesIfTheCompilerWouldChooseOthers() throws Exception {
    List<String> elementIds = new ArrayList<>(releasedTable.elementIds());
    Collections.reverse(elementIds.subList(1, elementIds.size()));
    elementIds.remove("manual");

    ExecutableProcess process = compileWith(elementIds, List.of("unreferenced", "condition"));

    elementIds.add("manual");
    assertThat(process.getElements()).extracting(BpmnElement::getId).isEqualTo(elementIds);
    assertThat(process.getElements())
        .allMatch(element -> process.getElement(element.getIndex()).equals(element));
    assertThat(process.getElement(elementIds.indexOf("loop")))
        .isInstanceOf(MultiInstanceBody.class);
    assertThat(process.getReferencedVariableName(0)).isEqualTo("unreferenced");
    assertThat(process.getReferencedVariableIndex("condition")).isEqualTo(1);
    assertThat(process.getReferencedVariableIndex("assignee")).isEqualTo(-1);
  }

  @Test
  void refusesAStoredIndexWithoutElement() {
    assertThatExceptionOfType(InvalidModelException.class)
        .isThrownBy(() -> compileWith(List.of("process", "missing"), List.of()))
        .withMessageContaining("'missing' for the stored index 1");
  }

  private ExecutableProcess compileWith(List<String> elementIds, List<String> variableNames)
      throws InvalidModelException {
    byte[] tables =
        IndexTable.encodeTables(List.of(new IndexTable("process", elementIds, variableNames)));
    return BpmnCompiler.compileDeployed("r", xml, tables).getProcesses().getFirst();
  }
}
