package io.tierflow.integration.client;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.command.ClientStatusException;
import io.tierflow.gateway.deployment.ResourceType;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys the files of public Camunda 8 projects, if they are beside the repository. */
@Tag("process")
class CamundaCorpusTest {
  private static final Path CORPUS = ClusterTest.HOME.resolveSibling("shared/camunda-corpus");

  private static final String AGENT = "zeebe:adHoc is not supported";
  private static final String NO_JOB_TYPE = "Must have exactly one 'zeebe:taskDefinition'";

  /** The agents also use features of Camunda 8.10. */
  private static final Map<String, String> UNSUPPORTED_FEATURES =
      Map.ofEntries(
          entry("chatbot-8.9-bedrock.bpmn", AGENT),
          entry("chatbot-8.9-openai.bpmn", AGENT),
          entry("chatbot-8.10-bedrock.bpmn", AGENT),
          entry("chatbot-8.10-gateway.bpmn", AGENT),
          entry("chatbot-8.10-openai.bpmn", AGENT));

  /** Camunda's model libraries refuse these files too. */
  private static final Map<String, String> DEFECTS =
      Map.of(
          "complex-decision-tree.dmn", "the text '= 0' is invalid",
          "credit-application.bpmn", "\"bpmndi\" .* is not bound",
          "diagram_1.dmn", "input 1, the text is empty",
          "gsma-payee-transfer.bpmn", "Must have a condition or be default flow",
          "outbound_txn.bpmn", NO_JOB_TYPE,
          "seq-2tasks-msg-start-no-job-types.bpmn", NO_JOB_TYPE,
          "test_job_type_prediction.bpmn", NO_JOB_TYPE);

  @Test
  void deploysEveryFileOrNamesItsDefectOrUnsupportedFeature(@TempDir Path directory)
      throws Exception {
    assumeTrue(Files.isDirectory(CORPUS));
    List<Path> files;
    try (Stream<Path> paths = Files.walk(CORPUS)) {
      files =
          paths.filter(path -> ResourceType.findByName(path.toString()) != null).sorted().toList();
    }
    List<String> refusedNames = new ArrayList<>();
    try (TestCluster cluster = new TestCluster(directory, 1, 1);
        CamundaClient client = cluster.openClient(0)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        try {
          client
              .newDeployResourceCommand()
              .addResourceBytes(Files.readAllBytes(file), name)
              .execute();
        } catch (ClientStatusException refusal) {
          refusedNames.add(name);
          String cause = UNSUPPORTED_FEATURES.getOrDefault(name, DEFECTS.get(name));
          assertThat(cause).as(refusal.getMessage()).isNotNull();
          assertThat(refusal.getMessage()).containsPattern(cause);
        }
      }
    }
    System.out.printf(
        "Deployed %d of %d files%n", files.size() - refusedNames.size(), files.size());
    assertThat(refusedNames)
        .containsAll(UNSUPPORTED_FEATURES.keySet())
        .containsAll(DEFECTS.keySet());
  }
}
