package io.tierflow.bpmn;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What deploys takes effect; anything else is refused by name. */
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
          serviceTask  | $job<zeebe:taskSchedule dueDate='=now()'/>    | zeebe:taskSchedule is not supported
          serviceTask  | $job<zeebe:userTask/>                         | zeebe:userTask is not supported
          serviceTask  | $job<zeebe:script expression='=1' resultVariable='a'/> | zeebe:script is not supported
          serviceTask  | $job<zeebe:loopCharacteristics inputCollection='=a'/>  | zeebe:loopCharacteristics is not supported
          serviceTask  | <zeebe:taskDefinition type='job' priority='9'/>        | the attribute priority of zeebe:taskDefinition
          serviceTask  | $job<zeebe:taskHeaders><zeebe:header value='v'/></zeebe:taskHeaders> | a zeebe:header has a value but no key
          serviceTask  | $job<zeebe:taskHeaders><zeebe:header key='k' value='1'/><zeebe:header key='k' value='2'/></zeebe:taskHeaders> | the zeebe:header 'k' has more
          serviceTask  | $job<zeebe:ioMapping><zeebe:header key='k'/></zeebe:ioMapping> | zeebe:header is not supported in zeebe:ioMapping
          task         | $job                                          | zeebe:taskDefinition is not supported
          manualTask   | $job                                          | zeebe:taskDefinition is not supported
          endEvent     | $job                                          | zeebe:taskDefinition is not supported
          startEvent   | $input                                        | zeebe:input is not supported
          task         | <zeebe:versionTag value='1'/>                 | zeebe:versionTag is not supported
          task         | <zeebe:properties><zeebe:property name='tierflow:mainCorrelationKey' value='=a'/></zeebe:properties> | the property 'tierflow:mainCorrelationKey'
          scriptTask   | <zeebe:script expression='=1' resultVariable='a'/><zeebe:taskHeaders><zeebe:header key='k'/></zeebe:taskHeaders> | zeebe:taskHeaders is not supported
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
          <task id='a' default='f'/><task id='b'/><sequenceFlow id='f' sourceRef='a' targetRef='b'/> | a default flow is supported only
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
