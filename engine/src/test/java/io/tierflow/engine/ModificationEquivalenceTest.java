package io.tierflow.engine;

import static io.tierflow.engine.Models.ERROR;
import static io.tierflow.engine.Models.ESCALATION;
import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createListeners;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static io.tierflow.engine.RepairClient.createMove;
import static io.tierflow.engine.RepairClient.selectKey;
import static io.tierflow.protocol.schema.Response.Status.INVALID_ARGUMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.bpmn.model.CatchEvent;
import io.tierflow.bpmn.model.EventDefinition;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.bpmn.model.ThrowEvent;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * For each kind of element "x" and each state in which it can wait, compares a skip and a move to
 * itself with an instance that nobody modifies.
 */
class ModificationEquivalenceTest {
  private static final String LINK = "<linkEventDefinition name='link'/>";
  private static final String COMPENSATION = "<compensateEventDefinition/>";
  private static final String JOB = createJobType("x");
  private static final String AFTER = createTask("after");
  private static final String HANDLER_BOUNDARY =
      createNode("boundaryEvent", "undo attachedToRef='book'", COMPENSATION);
  private static final String OUTPUTS = "outputCollection='outputs' outputElement='=item'";

  /** Extensions that make an element wait in each state. Not every kind allows each. */
  private static final List<String> WAITS =
      List.of(
          "",
          createListeners("execution", "start listener"),
          createListeners("execution", "end listener"),
          createMappings("input unused=" + InstanceDriver.FAILING),
          createMappings("output isFixed=" + InstanceDriver.FAILING));

  /** {@code model} turns the extensions of "x" into the elements of a process. */
  private record Case(boolean isSkippable, boolean isRepeatable, UnaryOperator<String> model) {}

  private final Set<String> coveredKinds = new TreeSet<>();

  @Test
  void skipEqualsCompletionAndMoveToItselfEqualsRepetition() {
    for (Case testCase : listCases()) {
      int stateCount = 0;
      for (String wait : WAITS) {
        stateCount += compareAllStates(testCase, testCase.model().apply(wait));
      }
      assertThat(stateCount).as(testCase.model().apply("")).isPositive();
    }

    // A listener is no element of its own, the process cannot be selected by an instruction that
    // continues it, and the remaining definitions behave as a message does.
    coveredKinds.addAll(List.of("Listener", "ExecutableProcess", "ErrorCatch", "EscalationCatch"));
    assertThat(coveredKinds)
        .containsAll(
            Stream.concat(listKinds(FlowNode.class), listKinds(EventDefinition.class)).toList());
  }

  private static List<Case> listCases() {
    List<Case> cases = new ArrayList<>(listEventCases());
    for (String loop :
        List.of(
            "",
            createLoop(false, OUTPUTS, ""),
            createLoop(true, OUTPUTS, "=numberOfCompletedInstances = 2"))) {
      cases.add(createCase("serviceTask", JOB, loop));
    }
    cases.add(createCase("userTask", "<zeebe:userTask/>", ""));
    cases.add(createCase("manualTask", "", ""));
    cases.add(createCase("scriptTask", "<zeebe:script expression='=1' resultVariable='r'/>", ""));
    cases.add(
        createCase(
            "businessRuleTask",
            "<zeebe:calledDecision decisionId='called' resultVariable='r'/>",
            ""));
    cases.add(createCase("callActivity", "<zeebe:calledElement processId='child'/>", ""));
    cases.add(
        createCase(
            "subProcess", "", connectItems(createNode("startEvent", "in"), createTask("inner"))));
    for (String type : List.of("exclusiveGateway", "inclusiveGateway", "parallelGateway")) {
      cases.add(createCase(type, "", ""));
    }
    cases.add(
        createCase(wait ->
            connectItems(
                START,
                createNode("receiveTask", "x messageRef='scan'", createExtensions(wait)),
                AFTER)));
    cases.add(
        createCase(
            wait -> createCompensation("x", createTask("x isForCompensation='true'", wait))));
    cases.add(
        createCase(wait ->
            createCompensation(
                "handler",
                createNode(
                    "subProcess",
                    "handler isForCompensation='true'",
                    connectItems(
                        createNode("startEvent", "in"),
                        createTask("x", wait),
                        createTask("afterInner"))))));
    return cases;
  }

  private static List<Case> listEventCases() {
    List<Case> cases = new ArrayList<>();
    for (String definition :
        List.of(createMessage("scan"), SIGNAL, createTimer("timeDuration", "PT1S"))) {
      cases.add(createCase("intermediateCatchEvent", "", definition));
    }
    for (String definition : List.of("", SIGNAL, ESCALATION, COMPENSATION)) {
      cases.add(createCase("intermediateThrowEvent", "", definition));
    }
    cases.add(createCase("intermediateThrowEvent", JOB, "<messageEventDefinition/>"));
    cases.add(
        createCase(wait ->
            connectItems(START, createX("intermediateThrowEvent", wait, LINK))
                + connectItems(createCatch("linked", LINK), AFTER)));
    for (String definition : List.of("", ERROR, "<terminateEventDefinition/>")) {
      cases.add(
          new Case(
              definition.isEmpty(),
              true,
              wait ->
                  connectItems(
                          START,
                          createSubProcess("sub", createX("endEvent", wait, definition)),
                          AFTER)
                      + connectItems(
                          createBoundary("failed", "sub", true, ERROR), createTask("afterError"))));
    }
    cases.add(
        new Case(
            true,
            false,
            wait -> connectItems(createX("startEvent", wait, ""), createTask("first"), AFTER)));
    cases.add(
        new Case(
            true,
            false,
            wait ->
                connectItems(START, createNode("receiveTask", "wait messageRef='stop'"))
                    + connectItems(
                        createBoundary("x", "wait", true, createExtensions(wait), SIGNAL), AFTER)));
    cases.add(
        new Case(
            false,
            true,
            wait ->
                connectItems(
                        START,
                        createX(
                            "eventBasedGateway",
                            wait,
                            "<outgoing>x-scanned</outgoing><outgoing>x-stopped</outgoing>"),
                        createCatch("scanned", createMessage("scan")),
                        AFTER)
                    + connectItems("x", createCatch("stopped", createMessage("stop")))));
    cases.add(
        createCase(wait ->
            connectItems(START, createCatch("pause", createTimer("timeDuration", "PT1S")), AFTER)
                + createNode(
                    "subProcess",
                    "x triggeredByEvent='true'",
                    createExtensions(wait),
                    connectItems(
                        createNode("startEvent", "in isInterrupting='false'", SIGNAL),
                        createTask("inner")))));
    return cases;
  }

  private static Case createCase(UnaryOperator<String> model) {
    return new Case(true, true, model);
  }

  private static Case createCase(String type, String extensions, String children) {
    return createCase(
        wait -> connectItems(START, createX(type, extensions + wait, children), AFTER));
  }

  private static String createX(String type, String extensions, String children) {
    return createNode(type, "x", createExtensions(extensions), children);
  }

  static String createCompensation(String handlerId, String handler) {
    return connectItems(
            START,
            createTask("book"),
            createNode("intermediateThrowEvent", "throw", COMPENSATION),
            AFTER)
        + HANDLER_BOUNDARY
        + handler
        + "<association id='association' sourceRef='undo' targetRef='%s'/>".formatted(handlerId);
  }

  /** Returns the number of states in which "x" was active, or 0 if the model is invalid. */
  private int compareAllStates(Case testCase, String model) {
    FlowNode node;
    try {
      node =
          (FlowNode)
              TestClient.compileResource(createProcess("process", model))
                  .getFirst()
                  .findElement("x");
    } catch (IllegalArgumentException unsupportedExtension) {
      assertThat(model)
          .as(unsupportedExtension.getMessage())
          .isNotEqualTo(testCase.model().apply(""));
      return 0;
    }
    TestClient client = deployModel(model);
    InstanceDriver plain = startInstance(client, 0);
    List<Integer> stepCounts = new ArrayList<>();
    for (int count = 0; client.isRunning(plain.key); count++) {
      if (client.getActiveElementIds(plain.key).contains("x")) {
        stepCounts.add(count);
        addKind(node);
      }
      assertThat(count).as(model).isLessThan(100);
      plain.runStep();
    }
    String expected = describeEnd(plain);
    for (int stepCount : stepCounts) {
      InstanceDriver skipped = startInstance(client, stepCount);
      modifyOrRefuse(skipped, createSkip(skipped), testCase.isSkippable(), model);
      assertThat(describeEnd(skipped))
          .as("skip after %d steps of %s", stepCount, model)
          .isEqualTo(expected);
      InstanceDriver moved = startInstance(client, stepCount);
      modifyOrRefuse(moved, createMove("x", "x"), testCase.isRepeatable(), model);
      assertThat(describeEnd(moved))
          .as("move after %d steps of %s", stepCount, model)
          .isEqualTo(expected);
    }
    return stepCounts.size();
  }

  /** Selects the innermost "x", which in a loop is one item. */
  private static Modification.Builder createSkip(InstanceDriver driver) {
    List<ElementView> elements =
        driver.getView().getActiveElementsList().stream()
            .filter(
                element -> element.getElementId().equals("x") && InstanceDriver.isOwnJob(element))
            .toList();
    return Modification.newBuilder()
        .addSkips(selectKey(elements.getLast().getElementInstanceKey()));
  }

  private static void modifyOrRefuse(
      InstanceDriver driver, Modification.Builder modification, boolean isAllowed, String model) {
    RepairClient repair = new RepairClient(driver.client);
    Request.Builder request = repair.createModifyRequest(driver.key, modification);
    if (isAllowed) {
      assertThat(driver.client.sendRequest(request).getErrorMessage()).as(model).isEmpty();
    } else {
      repair.assertRejected(driver.key, request, INVALID_ARGUMENT, "cannot be");
    }
  }

  private static String describeEnd(InstanceDriver driver) {
    String outputs = driver.runToEnd().get("outputs");
    return driver.completedIds.stream().filter(id -> id.startsWith("after")).toList()
        + " "
        + outputs;
  }

  private static TestClient deployModel(String model) {
    TestClient client = new TestClient(new MemoryCluster(1));
    TestDeployments deployments = new TestDeployments(client.cluster);
    deployments.deployResources(
        deployments.createProcess("process", model),
        deployments.createProcess(
            "child", connectItems(START, createCatch("wait", createMessage("scan")))),
        deployments.createDecisions("called", "", "1"));
    return client;
  }

  private static InstanceDriver startInstance(TestClient client, int stepCount) {
    InstanceDriver driver =
        new InstanceDriver(
            client, client.createInstance("process", "k", "{'key':'k','items':[1,2,3]}"));
    IntStream.range(0, stepCount).forEach(_ -> driver.runStep());
    return driver;
  }

  private void addKind(FlowNode node) {
    coveredKinds.add(node.getClass().getSimpleName());
    if (node instanceof CatchEvent event) {
      coveredKinds.add(event.getDefinition().getClass().getSimpleName());
    } else if (node instanceof ThrowEvent event) {
      coveredKinds.add(event.getDefinition().getClass().getSimpleName());
    }
  }

  private static Stream<String> listKinds(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses())
            .flatMap(ModificationEquivalenceTest::listKinds)
        : Stream.of(type.getSimpleName());
  }
}
