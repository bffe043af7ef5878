package io.tierflow.bpmn.decision;

import static io.tierflow.bpmn.decision.Decisions.compileDocument;
import static io.tierflow.bpmn.decision.Decisions.createDecision;
import static io.tierflow.bpmn.decision.Decisions.createDocument;
import static io.tierflow.bpmn.decision.Decisions.createLiteral;
import static io.tierflow.bpmn.decision.Decisions.createModel;
import static io.tierflow.bpmn.decision.Decisions.createTable;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tierflow.bpmn.DmnCompiler;
import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.expression.VariableLookup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DmnCompilerTest {
  private static final String ONE = createLiteral("1");
  private static final String GRAPH =
      createDocument(
          createDecision("b", createLiteral("a + \"é\""), "a"),
          createDecision(
              "a",
              "<extensionElements><zeebe:versionTag value='v1'/></extensionElements>"
                  + createLiteral("\"caf\"")));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://www.omg.org/spec/DMN/20151101/dmn.xsd",
        "http://www.omg.org/spec/DMN/20180521/MODEL/",
        Decisions.DMN_13,
        "https://www.omg.org/spec/DMN/20211108/MODEL/",
        "https://www.omg.org/spec/DMN/20230324/MODEL/"
      })
  void readsEachVersionOfTheStandardInEachEncoding(String namespace) throws Exception {
    String xml = GRAPH.replace(Decisions.DMN_13, namespace);
    for (byte[] content :
        List.of(
            xml.getBytes(UTF_8),
            xml.getBytes(UTF_16),
            ("\uFEFF" + xml.replace("\n", "\r\n")).getBytes(UTF_8))) {
      DecisionGraph graph = DmnCompiler.compileResource("test.dmn", content).getGraph();

      assertThat(graph.decisionsById().keySet()).containsExactly("b", "a");
      assertThat(graph.getDecision("a").getVersionTag()).isEqualTo("v1");
      assertThat(graph.getDecision("b").evaluateJson(VariableLookup.EMPTY, 0))
          .asString(UTF_8)
          .isEqualTo("\"café\"");
    }
  }

  @Test
  void aNameMayBeEmpty() throws Exception {
    assertThat(compileDocument(GRAPH.replace("Name of a", "")).getDecision("a").getName())
        .isEmpty();
  }

  @Test
  void listsEveryProblemWithItsPosition() {
    String table =
        createTable(
            "", List.of("a +", "b"), List.of("<output/>"), List.of("1|2|3", "1|<<|", " |-|3"));
    String xml =
        createDocument(
            createDecision("table", table, "absent"),
            createDecision("empty", ""),
            createDecision(
                "script",
                ONE.replace("<literalExpression", "<literalExpression expressionLanguage='juel'")));

    assertThat(
            catchThrowableOfType(InvalidModelException.class, () -> compileDocument(xml))
                .getProblems())
        .containsExactly(
            "decision 'empty': it must have a decisionTable, literalExpression, context, invocation, list or relation",
            "decision 'table': it requires '#absent', which is no decision of this file",
            "decision 'table': input 1, the text 'a +' is invalid: syntax error at or after character 3",
            "decision 'table': rule 2, inputEntry 2, the text '<<' is invalid: syntax error at or after character 1",
            "decision 'table': rule 2, outputEntry 1, the text is empty",
            "Expression language 'juel' is not supported");
  }

  static Stream<Arguments> createInvalidElements() {
    return Stream.of(
        Arguments.of(
            createDecision("a", ONE, "b") + createDecision("b", ONE, "a"), "requires itself"),
        Arguments.of(createModel("model", "x", ONE, "model"), "requires itself"),
        Arguments.of(
            createModel("model", "x'/><formalParameter name='x".repeat(100), ONE),
            "more than 100 parameters"),
        Arguments.of(
            createModel("model", "x' typeRef='" + "t".repeat(257), ONE), "a typeRef is longer"),
        Arguments.of(
            joinElements(101, index -> createDecision("d" + index, ONE, "d" + (index + 1)))
                + createDecision("d101", ONE),
            "longer than the limit of 100"),
        Arguments.of(
            joinElements(
                    40,
                    index -> createDecision("d" + index, ONE, "d" + (index + 1), "d" + (index + 1)))
                + createDecision("d40", ONE),
            "the limit of 100000 paths"),
        Arguments.of(
            "<decision name='n'>" + ONE + "</decision>", "the decision 'n' must have an id"),
        Arguments.of(createDecision("a", ONE).repeat(2), "line 3, "),
        Arguments.of(createDecision("a", "<list>".repeat(70) + "</list>".repeat(70)), "line 3, "),
        Arguments.of(
            createDecision("a", "<list>" + "<list/>".repeat(100_000) + "</list>"),
            "the limit is 100000"),
        Arguments.of(
            joinElements(
                20,
                index ->
                    createDecision(
                        "d" + index, createLiteral("[" + "1,".repeat(25_000) + index + "]"))),
            "once compiled"),
        Arguments.of(
            createDecision(
                "a",
                createLiteral(
                    "function(x) external {java: {class: \"c\", method signature: \"m()\"}}")),
            "external Java functions"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("createInvalidElements")
  void namesTheCause(String elements, String expectedMessage) {
    assertThatThrownBy(() -> compileDocument(createDocument(elements)))
        .isInstanceOf(InvalidModelException.class)
        .hasMessageContainingAll("'test.dmn'", expectedMessage);
  }

  @Test
  void warnsOfARuleWithoutAnEntryForEachColumn() throws Exception {
    String table = createTable("", List.of("a"), List.of("<output/>"), List.of("1|1", "2|1|1"));
    byte[] xml = createDocument(createDecision("d", table)).getBytes(UTF_8);

    assertThat(DmnCompiler.compileResource("test.dmn", xml).getWarnings())
        .singleElement()
        .asString()
        .startsWith("decision 'd': rule 2 does not have one entry for each column");
  }

  @Test
  void refusesEntities(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("entity.txt"), "entity-content");
    String xml =
        "<!DOCTYPE definitions [<!ENTITY e SYSTEM '%s'>]>".formatted(file.toUri())
            + createDocument(createDecision("d", createLiteral("&e;")));

    assertThatThrownBy(() -> compileDocument(xml))
        .hasMessageContaining("DOCTYPE")
        .hasMessageNotContaining("entity-content");
  }

  @Test
  void doesNotLoadSchemasThatADocumentNames(@TempDir Path directory) throws Exception {
    Path schema =
        Files.writeString(
            directory.resolve("extension.xsd"),
            "<schema xmlns='http://www.w3.org/2001/XMLSchema' targetNamespace='urn:e'><element name='count' type='int'/></schema>");
    String violatesSchema =
        "<extensionElements><count xmlns='urn:e' xmlns:xsi='http://www.w3.org/2001/XMLSchema-instance' xsi:schemaLocation='urn:e %s'>text</count></extensionElements>"
            .formatted(schema.toUri());

    assertThat(
            compileDocument(createDocument(createDecision("d", violatesSchema + ONE)))
                .decisionsById())
        .hasSize(1);
  }

  private static String joinElements(int count, IntFunction<String> factory) {
    return IntStream.range(0, count).mapToObj(factory).collect(Collectors.joining());
  }
}
