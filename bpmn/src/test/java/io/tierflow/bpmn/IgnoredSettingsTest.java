package io.tierflow.bpmn;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What deploys takes effect; anything else is refused, or reported in a warning, by name. */
class IgnoredSettingsTest {
  private static final String JOB = "<zeebe:taskDefinition type='job'/>";
  private static final String INPUT =
      "<zeebe:ioMapping><zeebe:input source='=1' target='a'/></zeebe:ioMapping>";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          serviceTask  | $job<zeebe:priorityDefinition priority='5'/>  | zeebe:priorityDefinition is not supported
          serviceTask  | $job<zeebe:userTask/>                         | zeebe:userTask is not supported
          serviceTask  | $job<zeebe:script expression='=1' resultVariable='a'/> | zeebe:script is not supported
          serviceTask  | $job<zeebe:loopCharacteristics inputCollection='=a'/>  | zeebe:loopCharacteristics is not supported
          serviceTask  | <zeebe:taskDefinition type='job' priority='9'/>        | the attribute priority of zeebe:taskDefinition
          serviceTask  | $job<zeebe:taskHeaders><zeebe:header key='k' value='1'/><zeebe:header key='k' value='2'/></zeebe:taskHeaders> | the zeebe:header 'k' has more
          serviceTask  | $job<zeebe:ioMapping><zeebe:header key='k'/></zeebe:ioMapping> | zeebe:header is not supported in zeebe:ioMapping
          startEvent   | $input                                        | zeebe:input is not supported
          startEvent   | <zeebe:formDefinition formId='=a'/>           | of a form's attributes, only
          userTask     | <zeebe:formDefinition formId='a' bindingType='versionTag' versionTag='=a'/> | of a form's attributes, only
          task         | <zeebe:versionTag value='1'/>                 | zeebe:versionTag is not supported
          task         | <zeebe:properties><zeebe:property name='tierflow:mainCorrelationKey' value='=a'/></zeebe:properties> | the property 'tierflow:mainCorrelationKey'
          callActivity | <zeebe:calledElement processId='p' businessId='=a'/>   | the attribute businessId of zeebe:calledElement
          callActivity | <zeebe:calledElement processId='p' propagateAllChildVariables='yes'/> | the attribute propagateAllChildVariables of zeebe:calledElement must be true or false
          """)
  void refusesAnExtensionThatItsOwnerWouldIgnore(String type, String extensions, String problem) {
    String xml = extensions.replace("$job", JOB).replace("$input", INPUT);
    String start = type.equals("startEvent") ? "" : Models.START;
    assertThatThrownBy(
            () -> Models.compileBody(start, Models.createElement(type, "owner", xml, "")))
        .hasMessageContaining(type + " 'owner': " + problem);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          <task id='a' startQuantity='2'/>                            | startQuantity='2' is not supported
          <task id='a' completionQuantity='2'/>                       | completionQuantity='2' is not supported
          <task id='a' zeebe:retries='2'/>                            | zeebe:retries is not supported
          <receiveTask id='a' messageRef='message' instantiate='true'/> | instantiate='true' is not supported
          <userTask id='a'><potentialOwner/></userTask>               | potentialOwner is not supported
          <scriptTask id='a'><extensionElements>$job</extensionElements><script>run()</script></scriptTask> | script is not supported
          <task id='a'/><sequenceFlow id='f' sourceRef='start' targetRef='a'><extensionElements>$input</extensionElements></sequenceFlow> | zeebe:ioMapping is not supported
          <endEvent id='a'><extensionElements>$output</extensionElements><errorEventDefinition errorRef='error'/></endEvent> | zeebe:output is not supported
          <task id='a'/><boundaryEvent id='b' attachedToRef='a'><extensionElements>$input</extensionElements><signalEventDefinition signalRef='signal'/></boundaryEvent> | zeebe:input is not supported
          <task id='a'><multiInstanceLoopCharacteristics behavior='One'><extensionElements><zeebe:loopCharacteristics inputCollection='=a'/></extensionElements></multiInstanceLoopCharacteristics></task> | behavior='One' is not supported
          """)
  void refusesASettingThatWouldBeIgnored(String body, String problem) {
    String xml =
        body.replace("$job", JOB)
            .replace("$input", INPUT)
            .replace("$output", INPUT.replace("input", "output"));
    assertThatThrownBy(() -> Models.compileBody(Models.START, xml)).hasMessageContaining(problem);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          serviceTask | $job<zeebe:taskSchedule dueDate='=now()'/>   | zeebe:taskSchedule has no effect
          serviceTask | $job<zeebe:formDefinition formId='f'/>       | zeebe:formDefinition has no effect
          serviceTask | $job<zeebe:taskHeaders><zeebe:header value='v'/></zeebe:taskHeaders> | a zeebe:header without a key has no effect
          task        | $job                                         | zeebe:taskDefinition has no effect
          manualTask  | $job                                         | zeebe:taskDefinition has no effect
          userTask    | $job                                         | zeebe:taskDefinition has no effect
          endEvent    | $job                                         | zeebe:taskDefinition has no effect
          scriptTask  | <zeebe:script expression='=1' resultVariable='a'/><zeebe:taskHeaders><zeebe:header key='k'/></zeebe:taskHeaders> | zeebe:taskHeaders has no effect
          """)
  void warnsOfAnExtensionThatCannotChangeAResult(String type, String extensions, String warning)
      throws Exception {
    CompiledResource resource =
        compileElements(Models.createElement(type, "owner", extensions.replace("$job", JOB), ""));

    assertThat(resource.getWarnings())
        .singleElement()
        .asString()
        .startsWith(type + " 'owner': " + warning);
    assertThat(resource.getProcesses().getFirst().getFormsByElementId()).isEmpty();
  }

  @Test
  void warnsOfStandardSettingsThatCannotChangeAResult() throws Exception {
    String loop =
        """
        <multiInstanceLoopCharacteristics>
          <extensionElements><zeebe:loopCharacteristics inputCollection='=items'/></extensionElements>
          <loopCardinality id='count'>3</loopCardinality>
        </multiInstanceLoopCharacteristics>
        """;
    CompiledResource resource =
        compileElements(
            "<task id='a' default='a-b'/><task id='b'>"
                + loop
                + "</task>"
                + Models.createFlow("a", "b"));

    assertThat(resource.getWarnings())
        .containsExactly(
            "task 'a': its default flow has no effect; all outgoing flows are taken",
            "task 'b': loopCardinality has no effect; the inputCollection determines the instances");
    assertThatThrownBy(() ->
            compileElements(
                "<task id='b'>" + loop.replaceAll("<extensionElements>.*", "") + "</task>"))
        .hasMessageContaining("task 'b'");
  }

  private static CompiledResource compileElements(String elements) throws InvalidModelException {
    return new ProcessCache()
        .getOrCompile("test.bpmn", Models.createDocument(Models.START + elements).getBytes(UTF_8));
  }

  @Test
  void acceptsWhatModellingToolsLeaveBehind() throws Exception {
    String task =
        """
        <task id='a' zeebe:modelerTemplate='t'><extensionElements>
          <zeebe:taskHeaders/><zeebe:executionListeners/>
          <zeebe:properties><zeebe:property name='camundaModeler:exampleOutputJson' value='{}'/></zeebe:properties>
        </extensionElements></task>
        """;
    assertThat(Models.compileBody(Models.START, task).findElement("a")).isNotNull();
  }

  @Test
  void resourceThatAnEarlierVersionAcceptedStillCompiles() throws Exception {
    String timer =
        "<timerEventDefinition><timeCycle>0 0 9 1LL * *</timeCycle></timerEventDefinition>";
    byte[] xml =
        Models.createDocument(Models.createElement("startEvent", "start", INPUT, timer))
            .getBytes(UTF_8);
    assertThatThrownBy(() -> Models.compileBytes(xml)).isInstanceOf(InvalidModelException.class);
    assertThat(BpmnCompiler.compileDeployed("test.bpmn", xml, new byte[0]).getProcesses())
        .hasSize(1);
  }
}
