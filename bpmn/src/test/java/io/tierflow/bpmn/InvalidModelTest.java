package io.tierflow.bpmn;

import static io.tierflow.bpmn.Models.START;
import static io.tierflow.bpmn.Models.compileBody;
import static io.tierflow.bpmn.Models.compileBytes;
import static io.tierflow.bpmn.Models.createElement;
import static io.tierflow.bpmn.Models.createFlow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidModelTest {
  private static final String JOB = "<zeebe:taskDefinition type='work'/>";

  static Stream<Arguments> createUnsupportedElements() {
    return Stream.of(
        Arguments.of(
            createElement(
                "serviceTask",
                "x",
                JOB + "<zeebe:calledDecision decisionId='d' resultVariable='r'/>",
                ""),
            "serviceTask 'x': zeebe:calledDecision is not supported"),
        Arguments.of(
            createElement(
                "task",
                "x",
                "<zeebe:executionListeners><zeebe:executionListener eventType='start' type='t' retries='many'/></zeebe:executionListeners>",
                ""),
            "'many'"),
        Arguments.of(
            createElement(
                "exclusiveGateway",
                "x",
                "<zeebe:executionListeners><zeebe:executionListener eventType='end' type='t'/></zeebe:executionListeners>",
                ""),
            "exclusiveGateway 'x': Execution listeners of type 'end' are not supported"),
        Arguments.of(
            createElement(
                "startEvent",
                "x",
                "<zeebe:executionListeners><zeebe:executionListener eventType='start' type='t'/></zeebe:executionListeners>",
                ""),
            "startEvent 'x': Execution listeners of type 'start' are not supported"),
        Arguments.of(
            createElement(
                "userTask",
                "x",
                "<zeebe:userTask/><zeebe:taskListeners><zeebe:taskListener eventType='canceling' type='t'/></zeebe:taskListeners>",
                ""),
            "userTask 'x': a zeebe:taskListener with the eventType 'canceling' is not supported"),
        Arguments.of(
            createElement(
                "userTask",
                "x",
                "<zeebe:taskListeners><zeebe:taskListener eventType='creating' type='t'/></zeebe:taskListeners>",
                ""),
            "userTask 'x': zeebe:taskListeners is not supported"),
        Arguments.of(
            "<adHocSubProcess id='x'><task id='y'/></adHocSubProcess>",
            "adHocSubProcess 'x': this element type is not supported"),
        Arguments.of("<complexGateway id='x'/>", "complexGateway 'x'"),
        Arguments.of(
            createElement(
                "serviceTask", "x", "<zeebe:taskDefinition type='=camunda.vars.env.TYPE'/>", ""),
            "serviceTask 'x': cluster variables (camunda.vars) are not supported"),
        Arguments.of(
            "<task id='x'><standardLoopCharacteristics/></task>",
            "task 'x': standardLoopCharacteristics is not supported"),
        Arguments.of(
            "<intermediateCatchEvent id='x'><conditionalEventDefinition id='y'><condition>=a</condition></conditionalEventDefinition></intermediateCatchEvent>",
            "intermediateCatchEvent 'x': conditionalEventDefinition is not supported"),
        Arguments.of(
            "<startEvent id='x'><errorEventDefinition/></startEvent>",
            "startEvent 'x': errorEventDefinition is not supported"),
        Arguments.of(
            createElement(
                "callActivity", "x", "<zeebe:calledElement processId='p' businessId='a'/>", ""),
            "callActivity 'x': the attribute businessId of zeebe:calledElement is not supported"));
  }

  static Stream<Arguments> createInvalidElements() {
    return Stream.of(
        Arguments.of("<serviceTask id='x'/>", "serviceTask 'x': Must have exactly one"),
        Arguments.of("<receiveTask id='x' messageRef='absent'/>", "receiveTask 'x'"),
        Arguments.of(
            createElement("serviceTask", "x", "<zeebe:taskDefinition type='=1 +'/>", ""),
            "serviceTask 'x': expression '=1 +' is invalid: syntax error"),
        Arguments.of(
            createElement(
                "serviceTask", "x", "<zeebe:taskDefinition type='t' retries='many'/>", ""),
            "serviceTask 'x': Expression 'many' must be a 32-bit integer"),
        Arguments.of(
            createElement(
                "serviceTask",
                "x",
                JOB + "<zeebe:ioMapping><zeebe:input source='=1' target='a..b'/></zeebe:ioMapping>",
                ""),
            "serviceTask 'x': the target of an input mapping"),
        Arguments.of(
            "<intermediateCatchEvent id='x'><timerEventDefinition id='y'><timeDuration>5 minutes</timeDuration></timerEventDefinition></intermediateCatchEvent>",
            "intermediateCatchEvent 'x': Expression '5 minutes' must be an ISO 8601 duration"),
        Arguments.of(
            "<startEvent id='x'><timerEventDefinition><timeCycle>=cycle</timeCycle></timerEventDefinition></startEvent>",
            "No variable found with name 'cycle'"),
        Arguments.of(
            "<exclusiveGateway id='x'/><task id='y'/>"
                + Models.createConditionalFlow("x", "y", "${a}"),
            "sequenceFlow 'x-y': the condition must be a FEEL expression"),
        Arguments.of(
            "<task id='x'/><task id='y'/>" + Models.createConditionalFlow("x", "y", "=a"),
            "sequenceFlow 'x-y': a condition is supported only"),
        Arguments.of(
            "<subProcess id='x'><startEvent id='y'/><task id='z'/></subProcess>"
                + createFlow("start", "z"),
            "sequenceFlow 'start-z': targetRef 'z' must be a child of process 'process'"),
        Arguments.of(
            "<task id='x'/>" + createFlow("x", "start"),
            "sequenceFlow 'x-start': cannot end at startEvent 'start'"),
        Arguments.of("<unknown id='x'/>", "line 5, "),
        Arguments.of("<task id='start'/>", "line 5, "),
        Arguments.of("<subProcess>".repeat(100) + "</subProcess>".repeat(100), "line 5, "),
        Arguments.of("<task/>".repeat(10_000), "the limit is 10000"),
        Arguments.of(" ".repeat(BpmnCompiler.MAX_RESOURCE_BYTES), "the limit is 4194304"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource({"createUnsupportedElements", "createInvalidElements"})
  void namesTheResourceAndTheElementOrLine(String xml, String expectedMessage) {
    assertThatThrownBy(() -> compileBody(START, xml))
        .isInstanceOf(InvalidModelException.class)
        .hasMessageContainingAll("'test.bpmn'", expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{}",
        "<a/>",
        "<task xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL'/>",
        "<definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' targetNamespace='t'/>",
        "<?xml version='1.0' encoding='none'?><a/>"
      })
  void refusesDocumentsWithoutAnExecutableProcess(String xml) {
    assertThatThrownBy(() -> compileBytes(xml.getBytes(UTF_8)))
        .isInstanceOf(InvalidModelException.class);
  }

  @Test
  void listsEachCauseOnce() {
    String mappings =
        "<zeebe:ioMapping><zeebe:input source='=1 +' target='a'/><zeebe:output source='=2 +' target='b'/></zeebe:ioMapping>";
    InvalidModelException refusal =
        catchThrowableOfType(
            InvalidModelException.class,
            () ->
                compileBody(
                    START,
                    "<serviceTask id='noType'/>",
                    createElement(
                        "businessRuleTask",
                        "rule",
                        "<zeebe:calledDecision decisionId='d' resultVariable='r' cached='true'/>"
                            + mappings,
                        ""),
                    "<task id='twice' startQuantity='2'/><adHocSubProcess id='free'><task id='d'/></adHocSubProcess>",
                    "<subProcess id='inner'><startEvent id='a'/><endEvent id='b'/><task id='c'/>",
                    createFlow("b", "c") + createFlow("c", "a") + "</subProcess>"));

    assertThat(refusal.getProblems())
        .map(problem -> problem.replaceAll(" is .*| one .*", ""))
        .containsExactlyInAnyOrder(
            "serviceTask 'noType': Must have exactly",
            "businessRuleTask 'rule': the attribute cached of zeebe:calledDecision",
            "businessRuleTask 'rule': expression '=1 +'",
            "businessRuleTask 'rule': expression '=2 +'",
            "task 'twice': startQuantity='2'",
            "adHocSubProcess 'free': this element type",
            "sequenceFlow 'b-c': cannot start at endEvent 'b'",
            "sequenceFlow 'c-a': cannot end at startEvent 'a'");
  }

  @Test
  void listsEachViolationOfTheSchema() {
    assertThatThrownBy(
            () -> compileBody(START, "<task id='a' first='1'/>", "<task id='b' second='1'/>"))
        .hasMessageContainingAll("line 5, ", "'first'", "line 6, ", "'second'");
  }

  @Test
  void refusesTooManyMessages() {
    String xml =
        Models.createDocument(START).replace("</process>", "</process>" + "<message/>".repeat(255));

    assertThatThrownBy(() -> compileBytes(xml.getBytes(UTF_8)))
        .hasMessageContaining("257 messages; the limit is 256");
  }

  @Test
  void refusesExternalEntities(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("entity.txt"), "entity-content");
    String xml =
        "<!DOCTYPE definitions [<!ENTITY e SYSTEM '"
            + file.toUri()
            + "'>]>"
            + Models.createDocument("<documentation>&e;</documentation>" + START);

    assertThatThrownBy(() -> compileBytes(xml.getBytes(UTF_8)))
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
        "<count xmlns='urn:e' xmlns:xsi='http://www.w3.org/2001/XMLSchema-instance' xsi:schemaLocation='urn:e "
            + schema.toUri()
            + "'>text</count>";

    assertThat(compileBody(START, createElement("task", "x", violatesSchema, "")).getElements())
        .hasSize(3);
  }
}
