package io.tierflow.integration.operator;

import static io.tierflow.integration.support.TestResources.createDecisions;
import static io.tierflow.integration.support.TestResources.createForm;
import static io.tierflow.integration.support.TestResources.createFormProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands {@code deploy}, {@code resource} and {@code decision}. */
class ResourceCommandsTest extends ClusterTest {
  private static final String UNUSED_SETTING = "<zeebe:userTask/><zeebe:taskDefinition type='a'/>";

  @TempDir Path directory;

  @Test
  void deploysADirectoryWithWarningsAndEvaluatesAndDeletes() throws IOException {
    writeFile("a.bpmn", createModel("").replace("<zeebe:userTask/>", UNUSED_SETTING));
    writeFile("forms/a.form", createForm(processId, "a"));
    writeFile("a.DMN", createDecisions(processId, 1));
    writeFile(".history/a.form", "{");
    writeFile("notes.txt", "");

    CommandResult deployed = runCommand("deploy", directory.toString());

    assertThat(deployed.output())
        .contains(
            "Deployed " + processId + ", version 1, from a.bpmn",
            "Deployed form " + processId + ", version 1, from a.form",
            "Deployed decision " + processId + ", version 1");
    assertThat(deployed.errorOutput())
        .contains("Warning: ", "a.bpmn: userTask 'task': zeebe:taskDefinition has no effect");
    assertThat(runCommand("decision", "evaluate", processId, "--variables={\"weight\":3}").output())
        .isEqualToIgnoringNewLines("7");
    assertThat(runCommand("decision", "evaluate", processId, "--variables={\"weight\":10}"))
        .returns(1, CommandResult::exitCode)
        .matches(result -> result.errorOutput().contains("UNIQUE"));
    String graphKey = deployDirectory().findValue("decisionRequirementsKey").asText();
    assertThat(runCommand("resource", "delete", graphKey).exitCode()).isZero();
    assertThat(runCommand("decision", "evaluate", processId).errorOutput()).contains("No decision");
  }

  @Test
  void aChangedFormGivesANewVersionOnlyToAProcessThatIsBoundToIt() throws IOException {
    for (String binding : new String[] {"", "bindingType='deployment'"}) {
      writeFile("a.bpmn", createModel(binding));
      writeFile("a.form", createForm(processId, "a"));
      int version = deployDirectory().at("/processes/0/processDefinitionVersion").asInt();
      writeFile("a.form", createForm(processId, "b"));

      assertThat(deployDirectory().at("/processes/0/processDefinitionVersion").asInt())
          .isEqualTo(binding.isEmpty() ? version : version + 1);
    }
  }

  @Test
  void listsEveryCauseInEveryFileWithAndWithoutACluster() throws IOException {
    StringBuilder tasks = new StringBuilder();
    IntStream.range(0, 60).forEach(index -> tasks.append("<serviceTask id='t" + index + "'/>"));
    writeFile("a.bpmn", createModel("").replace("</process>", tasks + "</process>"));
    writeFile(
        "b.bpmn", createModel("bindingType='deployment'").replace(processId + "'", "absent'"));
    writeFile("c.form", createForm("twice", "a"));
    writeFile("d.form", createForm("twice", "b"));
    String[] causes = {
      "serviceTask 't0'", "serviceTask 't59'", "defines form 'twice' twice, also in", "c.form"
    };

    CommandResult dryRun =
        TestCluster.runCommand(
            "deploy",
            "--dry-run",
            directory.toString(),
            "--address=127.0.0.1:" + (cluster.basePort + 9));

    assertThat(dryRun.exitCode()).isEqualTo(1);
    assertThat(dryRun.output())
        .contains(causes)
        .contains("b.bpmn: warning: form 'absent'", "2 of 4 files have no error");
    assertThat(runCommand("deploy", directory.toString()).errorOutput()).contains(causes);
    JsonNode report =
        parseJson(
            TestCluster.runCommand("deploy", "--dry-run", "--json", directory + "/c.form")
                .output());
    assertThat(report.path("deployable").asBoolean()).isTrue();
  }

  @Test
  void refusesABoundCallWithoutItsTarget() throws IOException {
    String calls =
        """
        <callActivity id='call'><extensionElements>
          <zeebe:calledElement processId='child' bindingType='deployment'/>
        </extensionElements></callActivity>
        <businessRuleTask id='rule'><extensionElements>
          <zeebe:calledDecision decisionId='price' resultVariable='r' bindingType='deployment'/>
        </extensionElements></businessRuleTask>
        """;
    writeFile("a.bpmn", createModel("").replace("</process>", calls + "</process>"));
    assertThat(runCommand("deploy", directory.toString()).errorOutput())
        .contains("process 'child' has the binding", "decision 'price' has the binding");

    writeFile("b.bpmn", createFormProcess("child", "formId='a'"));
    writeFile("c.dmn", createDecisions("price", 0));
    assertThat(runCommand("deploy", "--dry-run", directory.toString()).exitCode()).isZero();
  }

  private String createModel(String binding) {
    return createFormProcess(processId, "formId='" + processId + "' " + binding);
  }

  private JsonNode deployDirectory() {
    return parseJson(runCommand("deploy", "--json", directory.toString()).output());
  }

  private void writeFile(String name, String content) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
  }

  private static CommandResult runCommand(String... arguments) {
    return TestCluster.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--address=" + cluster.getAddressList()))
            .toArray(String[]::new));
  }
}
