package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.model.BoundaryEvent;
import io.tierflow.bpmn.model.BpmnElement;
import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.ExecutableProcess;
import io.tierflow.bpmn.model.ReceiveTask;
import io.tierflow.bpmn.model.StartEvent;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.CompleteUserTask;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs every model of the corpus that compiles to its end, with generic workers and publishers. */
class CorpusTest {
  private static final Path CORPUS = Path.of("../../shared/bpmn-corpus");
  private static final Path PROJECTS = Path.of("../../shared/camunda-corpus");
  private static final List<String> DECISION_FILES =
      List.of(
          "sokhai-cambodia+camunda8-lab/process/dmn/stock-check.dmn",
          "OlehKondratow+camunda8-tutorial/zeebe-tutorial/dmn/credit-route.dmn");

  /** The corpus has no valid file for these, so a constant replaces each. */
  private static final List<String> ABSENT_DECISION_IDS =
      List.of(
          "approval_routing_tree",
          "benchmark-decision",
          "checkCredibilityDecision",
          "checkCreditRating");

  private static final String VARIABLES =
      """
      {'list':[1,2],'benchmark_starter_id':'s','var2':true,'hasEmptySpots':true,'data':1,'x':6,
      'quantity':3,'amount':100,'automaticProcessing':false,'department':1,'isApprove':'true',
      'withdraw_vacation':'false','reminder_date':'2030-01-01T00:00:00Z','items':[1],
      'jobType':'work','cancellationPossible':false,
      'alternativeFound':true,'conditionVariable':true,'success':true%s}\
      """;

  @TestFactory
  Stream<DynamicTest> runsToAnEnd() throws IOException {
    assumeTrue(Files.isDirectory(CORPUS));
    List<DynamicTest> tests = new ArrayList<>();
    try (Stream<Path> files = Files.list(CORPUS)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".bpmn")).sorted().toList()) {
        String xml = Files.readString(file);
        // The compiler's own tests cover the models that it refuses.
        if (!file.toString().contains("BpmnParser")) {
          tests.add(DynamicTest.dynamicTest(file.getFileName().toString(), () -> runModel(xml)));
        }
      }
    }
    assertThat(tests).hasSizeGreaterThan(10);
    return tests.stream();
  }

  @TestFactory
  Stream<DynamicTest> runsTheProjectsWithDecisionsOrUserTasksToAnEnd() throws IOException {
    assumeTrue(Files.isDirectory(PROJECTS));
    List<DynamicTest> tests = new ArrayList<>();
    try (Stream<Path> files = Files.walk(PROJECTS)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".bpmn")).sorted().toList()) {
        String xml = Files.readString(file);
        if ((xml.contains("calledDecision") || xml.contains(":userTask "))
            && !xml.contains("adHocSubProcess")) {
          tests.add(DynamicTest.dynamicTest(file.getFileName().toString(), () -> runModel(xml)));
        }
      }
    }
    assertThat(tests).hasSizeGreaterThan(10);
    return tests.stream();
  }

  private static void deployDecisions(MemoryCluster cluster)
      throws IOException, InvalidModelException {
    TestDeployments deployments = new TestDeployments(cluster);
    for (String id : ABSENT_DECISION_IDS) {
      deployments.deployResources(deployments.createDecisions(id, "", "true"));
    }
    for (String name : Files.isDirectory(PROJECTS) ? DECISION_FILES : List.<String>of()) {
      deployments.deployResources(deployments.readDecisions(PROJECTS.resolve(name)));
    }
  }

  private static void runModel(String xml) throws IOException, InvalidModelException {
    TestClient client = new TestClient(new MemoryCluster(1));
    deployDecisions(client.cluster);
    client.deployResource(
        createProcess("benchmark-subprocess", connectItems(START, createTask("called"), END)));
    for (ExecutableProcess process : client.deployResource(xml)) {
      String variables = createVariables(process);
      long key = startInstance(client, process, variables);
      for (int round = 0; client.isRunning(key); round++) {
        InstanceView view = client.queryInstance(key).getInstance();
        assertThat(view.getIncidentsList()).isEmpty();
        assertThat(round).as("rounds at %s", client.getActiveElementIds(key)).isLessThan(200);
        advanceInstance(client, key);
      }
      assertThat(client.cluster.countRecords())
          .doesNotContainKeys(RecordKind.INCIDENT, RecordKind.BACKLOG, RecordKind.PUBLIC_KEY);
      assertThat(client.findInstances("k")).isEmpty();
    }
  }

  private static long startInstance(
      TestClient client, ExecutableProcess process, String variables) {
    if (process.getNoneStartEvent() != null) {
      return client.createInstance(process.getId(), "k", variables);
    }
    EventDefinition.Message message =
        (EventDefinition.Message) process.getStartEvents().getFirst().getDefinition();
    Request.Builder request =
        client.createPublishRequest(message.name().getText(), "k", 0, variables);
    request.getPublishMessageBuilder().setRequireCorrelation(true);
    return client.sendAndExpectOk(request).getInstance().getInstanceKey();
  }

  /**
   * Completes jobs and user tasks; without any, publishes the awaited messages or lets time pass.
   */
  private static void advanceInstance(TestClient client, long key) {
    InstanceView view = client.queryInstance(key).getInstance();
    ExecutableProcess process = client.getProcess(view.getDefinition().getProcessId());
    for (ElementView element : view.getActiveElementsList()) {
      long elementKey = element.getElementInstanceKey();
      if (element.getJobKey() != 0) {
        client.sendAndExpectOk(
            client.createCompleteRequest(element.getJobKey(), createVariables(process)));
        return;
      } else if (element.getElementType().equals("userTask")) {
        CompleteUserTask.Builder command = CompleteUserTask.newBuilder().setUserTaskKey(elementKey);
        client.sendAndExpectOk(client.startRequestForKey(elementKey).setCompleteUserTask(command));
        return;
      } else if (element.getElementType().equals("process")) {
        advanceInstance(client, elementKey);
        return;
      }
    }
    for (BpmnElement element : process.getElements()) {
      EventDefinition.Message message = findMessage(element);
      if (message != null && !(element instanceof BoundaryEvent || element instanceof StartEvent)) {
        client.publishMessage(message.name().getText(), "k", 0, "");
      }
    }
    if (view.equals(client.queryInstance(key).getInstance())) {
      client.cluster.advanceTime(Duration.ofDays(30).toMillis());
    }
  }

  /** Sets every correlation key to "k". */
  private static String createVariables(ExecutableProcess process) {
    return VARIABLES.formatted(
        process.getElements().stream()
            .map(CorpusTest::findMessage)
            .filter(message -> message != null && message.correlationKey() != null)
            .flatMap(message -> message.correlationKey().getVariableNames().stream())
            .distinct()
            .map(name -> ",'" + name + "':'k'")
            .collect(Collectors.joining()));
  }

  private static EventDefinition.Message findMessage(BpmnElement element) {
    return switch (element) {
      case ReceiveTask task -> task.getMessage();
      case CatchEvent event when event.getDefinition() instanceof EventDefinition.Message message ->
          message;
      default -> null;
    };
  }
}
