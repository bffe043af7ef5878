package io.tierflow.integration.client;

import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.tierflow.integration.support.TestResources.createDecisions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.api.response.DeploymentEvent;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.camunda.zeebe.model.bpmn.instance.IntermediateCatchEvent;
import io.camunda.zeebe.model.bpmn.instance.MessageEventDefinition;
import io.camunda.zeebe.model.bpmn.instance.ReceiveTask;
import io.camunda.zeebe.model.bpmn.instance.StartEvent;
import io.camunda.zeebe.model.bpmn.instance.TimerEventDefinition;
import io.camunda.zeebe.model.bpmn.instance.zeebe.ZeebeSubscription;
import io.tierflow.integration.support.BothProtocolsTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.camunda.bpm.model.xml.instance.ModelElementInstance;
import org.junit.jupiter.api.Test;

/**
 * Runs third-party models to their end. Intermediate timers are shortened after the original has
 * been deployed, unless {@code -Dcorpus.realTimers=true}.
 */
class CorpusRunTest extends BothProtocolsTest {
  private static final Path CORPUS = HOME.resolveSibling("shared/bpmn-corpus");
  private static final boolean HAS_REAL_TIMERS = Boolean.getBoolean("corpus.realTimers");

  /** What the models' conditions, collections and job types read. */
  private static final String VARIABLES =
      "{'weight':20,'benchmark_starter_id':'1','list':[],'var2':true,'hasEmptySpots':true,"
          + "'conditionVariable':true,'success':true,'x':6}";

  private record Run(String fileName, BpmnModelInstance model, long instanceKey) {}

  @Test
  void runsOrRefusesEveryModel() throws IOException {
    assumeTrue(Files.isDirectory(CORPUS));
    client
        .newDeployResourceCommand()
        .addResourceStringUtf8(createDecisions("benchmark-decision", 0), "benchmark.dmn")
        .execute();
    List<Run> runs = new ArrayList<>();
    List<String> refusals = new ArrayList<>();
    try (Stream<Path> paths = Files.list(CORPUS)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".bpmn")).sorted().toList()) {
        String fileName = file.getFileName().toString();
        byte[] content = Files.readAllBytes(file);
        if (fileName.contains("BpmnParser")) {
          refusals.add(assertRefused(content, "line \\d+"));
        } else {
          runs.add(startRun(fileName, content));
        }
      }
    }

    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      runs.stream()
          .map(run -> CompletableFuture.runAsync(() -> driveToEnd(run), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }

    System.out.printf("Corpus over %s: %d ran, refused: %s%n", protocol, runs.size(), refusals);
    assertThat(runs).hasSizeGreaterThan(refusals.size());
  }

  private String assertRefused(byte[] content, String expectedPattern) {
    String message = assertRejected(INVALID_ARGUMENT, () -> deployResource(content));
    assertThat(message).containsPattern(expectedPattern);
    return message;
  }

  private Run startRun(String fileName, byte[] content) {
    DeploymentEvent deployment = deployResource(content);
    BpmnModelInstance model = Bpmn.readModelFromStream(new ByteArrayInputStream(content));
    for (TimerEventDefinition timer : model.getModelElementsByType(TimerEventDefinition.class)) {
      if (!HAS_REAL_TIMERS && timer.getParentElement() instanceof IntermediateCatchEvent) {
        timer.getTimeDuration().setTextContent("PT0.1S");
        deployment = deployModel(model);
      }
    }
    Map<String, Object> variables = new HashMap<>();
    parseJson(toJson(VARIABLES)).forEachEntry(variables::put);
    model
        .getModelElementsByType(ZeebeSubscription.class)
        .forEach(
            each -> variables.put(each.getCorrelationKey().substring(1), qualifyName(fileName)));
    List<StartEvent> starts =
        model.getModelElementsByType(StartEvent.class).stream()
            .filter(
                start -> start.getParentElement().getElementType().getTypeName().equals("process"))
            .toList();
    long instanceKey =
        starts.stream().anyMatch(start -> start.getEventDefinitions().isEmpty())
            ? client
                .newCreateInstanceCommand()
                .processDefinitionKey(
                    deployment.getProcesses().getFirst().getProcessDefinitionKey())
                .variables(variables)
                .execute()
                .getProcessInstanceKey()
            : client
                .newCorrelateMessageCommand()
                .messageName(findMessageNames(starts.stream()).findFirst().orElseThrow())
                .correlationKey(qualifyName(fileName))
                .variables(variables)
                .execute()
                .getProcessInstanceKey();
    return new Run(fileName, model, instanceKey);
  }

  /** Completes all jobs and user tasks, and sends each message that a token waits for. */
  private void driveToEnd(Run run) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(HAS_REAL_TIMERS ? 4 : 1).toNanos();
    for (JsonNode instance = getInstance(run.instanceKey());
        !instance.isMissingNode();
        instance = getInstance(run.instanceKey())) {
      String description = run.fileName() + ": " + instance;
      assertThat(instance.path("incidents")).as(description).isEmpty();
      assertThat(System.nanoTime()).as(description).isLessThan(deadlineNanos);
      instance.path("activeElements").forEach(element -> advanceElement(run, element));
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  private void advanceElement(Run run, JsonNode element) {
    var node = run.model().getModelElementById(element.path("elementId").asText());
    if (element.path("jobKey").isTextual()) {
      client
          .newCompleteCommand(element.path("jobKey").asLong())
          .variables(toJson(VARIABLES))
          .execute();
    } else if (element.path("type").asText().equals("userTask")) {
      client.newCompleteUserTaskCommand(element.path("elementInstanceKey").asLong()).execute();
    } else {
      findMessageNames(Stream.of(node))
          .forEach(name ->
              client
                  .newPublishMessageCommand()
                  .messageName(name)
                  .correlationKey(qualifyName(run.fileName()))
                  .timeToLive(Duration.ZERO)
                  .execute());
    }
  }

  private static Stream<String> findMessageNames(Stream<? extends ModelElementInstance> nodes) {
    return nodes.flatMap(node ->
        node instanceof ReceiveTask task
            ? Stream.of(task.getMessage().getName())
            : node.getChildElementsByType(MessageEventDefinition.class).stream()
                .map(definition -> definition.getMessage().getName()));
  }
}
