package io.tierflow.bpmn;

import static io.tierflow.bpmn.Models.START;
import static io.tierflow.bpmn.Models.compileBody;
import static io.tierflow.bpmn.Models.getElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.bpmn.expression.VariableLookup;
import io.tierflow.bpmn.model.UserTask;
import io.tierflow.bpmn.model.UserTaskAttributes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UserTaskPropertiesTest {
  private static final String LISTED = "<zeebe:userTask/>";

  @Test
  void evaluatesAllProperties() throws Exception {
    UserTask task =
        compileTask(
            LISTED
                + "<zeebe:assignmentDefinition assignee='=value' candidateGroups='a, ,b' candidateUsers='=[value]'/>"
                + "<zeebe:taskSchedule dueDate='1970-01-01T02:00:01+01:00[Europe/Berlin]'"
                + " followUpDate='=now() + duration(\"PT1S\")'/>"
                + "<zeebe:priorityDefinition priority='0'/><zeebe:formDefinition externalReference='f'/>");

    assertThat(task.evaluateAttributes(createLookup("\"u\""), 5))
        .isEqualTo(
            new UserTaskAttributes(
                "u", List.of("a", "b"), List.of("u"), 3_601_000L, 1_005L, 0, "f"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "\"\""})
  void nullAndEmptyResultsLeaveAPropertyUnset(String value) throws Exception {
    UserTask task =
        compileTask(
            "<zeebe:assignmentDefinition assignee='=value'/><zeebe:taskSchedule dueDate='=value'/>");

    assertThat(task.evaluateHeadersJson(createLookup(value), 0, 0)).isEqualTo("{}");
    assertThat(task.evaluateAttributes(createLookup(value), 0))
        .isEqualTo(new UserTaskAttributes("", List.of(), List.of(), null, null, 50, ""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          taskSchedule         | dueDate         | "31.01.2030"           | an ISO 8601 date and time
          taskSchedule         | dueDate         | "2030-02-30T10:00:00Z" | an ISO 8601 date and time
          taskSchedule         | dueDate         | "2030-01-31"           | an ISO 8601 date and time
          taskSchedule         | followUpDate    | "P3D"                  | an ISO 8601 date and time
          priorityDefinition   | priority        | 101                    | from 0 to 100
          priorityDefinition   | priority        | -1                     | from 0 to 100
          assignmentDefinition | candidateUsers  | [1]                    | a list of strings
          assignmentDefinition | candidateGroups | ["a",null]             | a list of strings
          """)
  void checksAValueAtDeploymentOrElseAtActivation(
      String extension, String attribute, String value, String expectation) throws Exception {
    String format = LISTED + "<zeebe:" + extension + " " + attribute + "='=%s'/>";
    String message = "for " + attribute + " must be " + expectation;
    UserTask task = compileTask(format.formatted("value"));

    assertThatThrownBy(() -> compileTask(format.formatted(value))).hasMessageContaining(message);
    assertThatThrownBy(() -> task.evaluateAttributes(createLookup(value), 0))
        .hasMessageContaining(message);
    assertThatThrownBy(() -> task.evaluateHeadersJson(createLookup(value), 0, 0))
        .hasMessageContaining(message);
    assertThat(task.evaluateValidAttributes(createLookup(value), 0))
        .isEqualTo(compileTask(LISTED).evaluateAttributes(VariableLookup.EMPTY, 0));
  }

  @Test
  void deployedModelKeepsAnInvalidConstant() throws Exception {
    String schedule = "<zeebe:taskSchedule dueDate='%s'/>";
    byte[] tables =
        BpmnCompiler.encodeIndexTables(
            List.of(compileBody(START, createTask(schedule.formatted("2030-01-31T10:00:00Z")))));
    String xml = Models.createDocument(START + createTask(schedule.formatted("31.01.2030")));

    UserTask task =
        getElement(
            BpmnCompiler.compileDeployed("test.bpmn", xml.getBytes(UTF_8), tables)
                .getProcesses()
                .getFirst(),
            "review",
            UserTask.class);

    assertThat(task.evaluateHeadersJson(VariableLookup.EMPTY, 0, 0))
        .isEqualTo("{\"io.camunda.zeebe:dueDate\":\"31.01.2030\"}");
    assertThat(task.evaluateAttributes(VariableLookup.EMPTY, 0).dueMillis()).isNull();
  }

  @Test
  void limitsTheSizeOnlyOfAListedTask() throws Exception {
    String text = "x".repeat(8_193);
    String headers =
        "<zeebe:taskHeaders><zeebe:header key='k' value='" + text + "'/></zeebe:taskHeaders>";
    String assignment = "<zeebe:assignmentDefinition assignee='=value'/>";
    VariableLookup lookup = createLookup('"' + text + '"');

    assertThatThrownBy(() -> compileTask(LISTED + headers))
        .hasMessageContaining("the limit is 8192");
    assertThatThrownBy(() -> compileTask(LISTED + assignment).evaluateAttributes(lookup, 0))
        .hasMessageContaining("at most 8192 bytes");
    assertThat(compileTask(headers + assignment).evaluateHeadersJson(lookup, 0, 0))
        .hasSizeGreaterThan(2 * text.length());
  }

  @Test
  void limitsTheNameOfAProcess() {
    String xml =
        Models.createDocument(START)
            .replace("<process ", "<process name='" + "x".repeat(1_025) + "' ");

    assertThatThrownBy(() -> Models.compileBytes(xml.getBytes(UTF_8)))
        .hasMessageContaining("its name is longer than 1024 bytes");
  }

  @Test
  void omitsHeadersWithoutAValue() throws Exception {
    UserTask task =
        compileTask(
            "<zeebe:taskHeaders><zeebe:header key='a'/><zeebe:header key='b' value=''/>"
                + "<zeebe:header key='c' value=' '/></zeebe:taskHeaders>");

    assertThat(task.getJob().headersJson()).isEqualTo("{\"c\":\" \"}");
  }

  private static VariableLookup createLookup(String value) {
    return name -> name.equals("value") ? value.getBytes(UTF_8) : null;
  }

  private static String createTask(String extensions) {
    return Models.createElement("userTask", "review", extensions, "");
  }

  private static UserTask compileTask(String extensions) throws InvalidModelException {
    return getElement(compileBody(START, createTask(extensions)), "review", UserTask.class);
  }
}
