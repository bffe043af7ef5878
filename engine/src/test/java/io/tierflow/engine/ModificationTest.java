package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createEventSubProcess;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createLoopTask;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.RepairClient.createActivation;
import static io.tierflow.engine.RepairClient.createMove;
import static io.tierflow.engine.RepairClient.selectId;
import static io.tierflow.engine.RepairClient.selectKey;
import static io.tierflow.protocol.schema.Response.Status.FAILED_PRECONDITION;
import static io.tierflow.protocol.schema.Response.Status.INVALID_ARGUMENT;
import static io.tierflow.protocol.schema.Response.Status.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.schema.Activation;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.ElementView;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Modification;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModificationTest extends EngineFixture {
  private static final String SEQUENCE =
      connectItems(START, createTask("a"), createTask("b"), createTask("c"), END);
  private static final String NESTED =
      connectItems(
              START,
              createTask("a"),
              createSubProcess("sub", createTask("x"), createTask("y")),
              createTask("b"),
              END)
          + createBoundary("stopped", "sub", true, createMessage("stop"))
          + connectItems("stopped", createTask("cleanup"));
  private static final String FORK =
      connectItems(
              START,
              createNode("parallelGateway", "fork"),
              createTask("a"),
              createNode("parallelGateway", "join"),
              createTask("c"))
          + connectItems("fork", createTask("b"), "join");

  private final RepairClient repair = new RepairClient(client);

  @Test
  void moveCancelsTheLeasedJobAndAppliesOnceIfRepeated() {
    EventReplay replay = new EventReplay(cluster);
    long key = deployAndStart("{}", SEQUENCE);
    LeasedJob job = client.activateJob("a");
    Request.Builder request =
        repair.createModifyRequest(
            key,
            Modification.newBuilder()
                .addTerminations(selectKey(job.getElementInstanceKey()))
                .addActivations(createActivation("c")));

    client.sendAndExpectOk(request);
    client.sendAndExpectOk(request.setIsRetry(true));

    assertThat(client.getActiveElementIds(key)).containsExactly("c");
    assertThat(
            client
                .sendRequest(client.createCompleteRequest(job.getElementInstanceKey(), "{}"))
                .getStatus())
        .isEqualTo(NOT_FOUND);
    assertThat(replay.readStates().get(key).tokens()).isEqualTo(Map.of("c", 1));
    assertThat(replay.readEvents().stream().filter(Event::hasOperation).map(Event::getOperation))
        .singleElement()
        .satisfies(operation -> {
          assertThat(operation.getActivatedElementIdsList()).containsExactly("c");
          assertThat(operation.getTerminatedElementIdsList()).containsExactly("a");
        });
    client.completeJob("c", "{}");
    cluster.assertNoRecordRemains();
  }

  @Test
  void createdScopeGetsVariablesBeforeItsWaitsAndRunsNoStartEvent() {
    long key = deployAndStart("{}", NESTED);
    Modification.Builder move = createMove("a", "y");
    repair.assertRejected(
        key, repair.createModifyRequest(key, move), FAILED_PRECONDITION, "a new wait cannot begin");
    Activation.Builder target = move.getMovesBuilder(0).getTargetBuilder();
    target
        .addVariablesBuilder()
        .setScopeId("sub")
        .setVariables(TestClient.toJson("{'key':'remote'}"));
    target.addVariablesBuilder().setVariables(TestClient.toJson("{'global':1}"));

    repair.modifyInstance(key, move);

    assertThat(client.getActiveElementIds(key)).containsExactly("sub", "y");
    assertThat(client.getVariables(key)).isEqualTo(Map.of("global", "1"));
    client.publishMessage("stop", "remote", 0, "{}");
    assertThat(client.getActiveElementIds(key)).containsExactly("cleanup");
  }

  @Test
  void scopeIsReusedUnlessAnAncestorIsGiven() {
    long key = deployAndStart("{'key':'k'}", NESTED);
    client.completeJob("a", "{}");

    repair.modifyInstance(key, Modification.newBuilder().addActivations(createActivation("y")));
    assertThat(client.getActiveElementIds(key)).containsExactlyInAnyOrder("sub", "x", "y");
    repair.modifyInstance(
        key, Modification.newBuilder().addActivations(createActivation("y").setAncestorKey(key)));

    assertThat(client.getActiveElementIds(key))
        .containsExactlyInAnyOrder("sub", "x", "y", "sub", "y");
    assertRejected(
        key,
        Modification.newBuilder().addActivations(createActivation("x")),
        INVALID_ARGUMENT,
        "has 2 active instances");
  }

  @Test
  void activationInsideATerminatedScopeIsRejected() {
    long key = deployAndStart("{'key':'k'}", NESTED);
    client.completeJob("a", "{}");

    assertRejected(
        key,
        Modification.newBuilder()
            .addTerminations(selectKey(repair.getElementKey(key, "sub")))
            .addActivations(createActivation("y")),
        INVALID_ARGUMENT,
        "inside subProcess 'sub'");

    repair.modifyInstance(key, createMove("sub", "y"));
    assertThat(client.getActiveElementIds(key)).containsExactly("sub", "y");
  }

  @ParameterizedTest
  @CsvSource({
    "start, cannot be activated",
    "stopped, cannot be activated",
    "a-sub, is a sequence flow",
    "other, has no element 'other'"
  })
  void invalidTargetIsRejectedAfterAValidOne(String targetId, String cause) {
    long key = deployAndStart("{}", NESTED);

    assertRejected(
        key,
        Modification.newBuilder()
            .addActivations(createActivation("b"))
            .addActivations(createActivation(targetId)),
        INVALID_ARGUMENT,
        cause);
  }

  @Test
  void selectorsMustNameSomethingOfTheInstance() {
    long key = deployAndStart("{}", SEQUENCE);
    long otherKey = client.createInstance(PROCESS, "k", "{}");

    assertRejected(
        key,
        Modification.newBuilder().addTerminations(selectKey(repair.getElementKey(otherKey, "a"))),
        INVALID_ARGUMENT,
        "no active element instance");
    assertRejected(
        key, createMove("b", "c"), FAILED_PRECONDITION, "none of the selected elements is active");
    Activation.Builder activation = createActivation("b");
    activation.addVariablesBuilder().setScopeId("c");
    assertRejected(
        key,
        Modification.newBuilder().addActivations(activation),
        INVALID_ARGUMENT,
        "variable scope 'c'");
  }

  @Test
  void terminationOfTheLastElementTerminatesItsScopes() {
    long key = deployAndStart("{'key':'k'}", NESTED);
    client.completeJob("a", "{}");

    repair.modifyInstance(key, Modification.newBuilder().addTerminations(selectId("x")));

    assertThat(client.sendRequest(client.createAwaitRequest(key)).getErrorMessage())
        .contains("cancelled");
    cluster.assertNoRecordRemains();
  }

  @Test
  void calledInstanceCanBeModifiedButNotEmptied() {
    repair.deployProcess("child", SEQUENCE);
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                createNode(
                    "callActivity",
                    "call",
                    createExtensions("<zeebe:calledElement processId='child'/>"))));
    long childKey = repair.getElementKey(key, "child");

    assertRejected(
        childKey,
        Modification.newBuilder().addTerminations(selectId("a")),
        FAILED_PRECONDITION,
        "Terminate callActivity 'call'");
    repair.modifyInstance(childKey, createMove("a", "end"));

    assertThat(client.awaitResult(key)).isEmpty();
  }

  @Test
  void skipPassesItsTokenToAJoinAndCompletesAnEmptyScope() {
    long key = deployAndStart("{}", FORK);

    repair.modifyInstance(key, Modification.newBuilder().addSkips(selectId("a")));
    assertThat(client.getActiveElementIds(key)).containsExactly("b");
    client.completeJob("b", "{'done':true}");
    repair.modifyInstance(key, Modification.newBuilder().addSkips(selectId("c")));

    assertThat(client.awaitResult(key)).containsKey("done");
  }

  @Test
  void terminationOfAGatewayRemovesItsWaitingTokens() {
    long key = deployAndStart("{}", FORK);
    client.completeJob("a", "{}");

    repair.modifyInstance(key, createMove("b", "c").addTerminations(selectId("join")));
    client.completeJob("c", "{}");

    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void tokensMoveWithinTheirInstancesOfALoop() {
    String loop =
        createNode(
            "subProcess",
            "each",
            createLoop(false, "outputCollection='results' outputElement='=item'", ""),
            connectItems(createNode("startEvent", "inner"), createTask("x"), createTask("y")));
    long key = deployAndStart("{'items':" + formatRange(20) + "}", connectItems(START, loop));

    assertRejected(
        key,
        Modification.newBuilder().addActivations(createActivation("y")),
        FAILED_PRECONDITION,
        "inside the multi-instance");
    repair.modifyInstance(key, createMove("x", "y"));
    // The last of these is outside the instance's record, and has no key record.
    ElementView last =
        client.queryInstance(key).getInstance().getActiveElementsList().stream()
            .filter(element -> element.getElementId().equals("each"))
            .toList()
            .getLast();
    repair.modifyInstance(
        key, Modification.newBuilder().addTerminations(selectKey(last.getElementInstanceKey())));
    client.activateJobs("y").forEach(job -> client.completeJob(job, "{}"));

    assertThat(client.awaitResult(key).get("results"))
        .isEqualTo(formatRange(20).replace("19", "null"));
  }

  @Test
  void eventSubProcessStartsWithoutInterrupting() {
    long key =
        deployAndStart(
            "{'key':'k'}",
            SEQUENCE,
            createEventSubProcess("handler", true, createMessage("stop"), createTask("handle")));

    repair.modifyInstance(
        key, Modification.newBuilder().addActivations(createActivation("handler")));

    assertThat(client.getActiveElementIds(key)).containsExactly("a", "handler", "handle");
  }

  @Test
  void tokenThatReturnsToAnInterruptedScopeReopensItsEventSubProcesses() {
    long key = startInterruptedInstance();

    repair.modifyInstance(key, createMove("stopTask", "b"));
    throwError(client.activateJob("b"), "E1", "{}");
    assertThat(client.getActiveElementIds(key)).containsExactly("failed", "errorTask");
    repair.modifyInstance(key, createMove("errorTask", "b"));
    client.publishMessage("stop", "k", 0, "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("stopped", "stopTask");
  }

  @Test
  void tokenInAnotherEventSubProcessAlsoEndsTheInterruption() {
    long key = startInterruptedInstance();

    repair.modifyInstance(key, createMove("stopTask", "errorTask"));
    client.publishMessage("stop", "k", 0, "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("stopped", "stopTask");
  }

  @Test
  void runningCompensationCannotRepeatWithoutItsHandlers() {
    long key =
        deployAndStart(
            "{}",
            ModificationEquivalenceTest.createCompensation(
                "x", createTask("x isForCompensation='true'")));
    client.completeJob("book", "{}");

    assertRejected(key, createMove("throw", "throw"), INVALID_ARGUMENT, "has started its handlers");
    Modification.Builder move = createMove("throw", "x");
    move.getMovesBuilder(0).setAncestorRule(ElementMove.AncestorRule.INFERRED);
    assertRejected(key, move, INVALID_ARGUMENT, "belongs to a compensation handler");
  }

  @ParameterizedTest
  @CsvSource({
    "endEvent, true",
    "endEvent, false",
    "intermediateThrowEvent, true",
    "intermediateThrowEvent, false"
  })
  void escalationIsSkippedUnlessItWouldInterrupt(String type, boolean isInterrupting) {
    String listener = createExtensions(Models.createListeners("execution", "start log"));
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                Models.createSubProcess("sub", createNode(type, "x", listener, Models.ESCALATION)),
                createTask("after")),
            Models.createBoundary("caught", "sub", isInterrupting, Models.ESCALATION));
    Modification.Builder skip = Modification.newBuilder().addSkips(selectId("x"));

    if (isInterrupting) {
      assertRejected(key, skip, INVALID_ARGUMENT, "cannot be skipped");
    } else {
      repair.modifyInstance(key, skip);
      assertThat(client.getActiveElementIds(key)).containsExactly("after");
    }
  }

  @Test
  void startInstructionsReplaceTheStartEvent() {
    repair.deployProcess(
        PROCESS,
        NESTED,
        createEventSubProcess("handler", false, createMessage("scan"), createTask("handle")));
    Request.Builder invalid = client.createInstanceRequest(PROCESS, "k", "{}");
    invalid.getCreateInstanceBuilder().addStartElementIds("b");
    assertThat(client.sendRequest(invalid).getStatus()).isEqualTo(FAILED_PRECONDITION);
    assertThat(cluster.countRecords()).isEmpty();
    Request.Builder request = client.createInstanceRequest(PROCESS, "k", "{'key':'remote'}");
    request.getCreateInstanceBuilder().addAllStartElementIds(List.of("x", "y", "b"));

    long key = client.sendAndExpectOk(request).getKey();
    client.publishMessage("scan", "remote", 0, "{}");

    assertThat(client.getActiveElementIds(key))
        .containsExactlyInAnyOrder("sub", "x", "y", "b", "handler", "handle");
  }

  @Test
  void sequentialLoopLosesNoItemUnlessItIsTerminatedItself() {
    long key = startLoop(true);
    Modification.Builder termination =
        Modification.newBuilder()
            .addTerminations(selectKey(client.activateJob("x").getElementInstanceKey()))
            .addActivations(createActivation("after"));

    assertRejected(key, termination, FAILED_PRECONDITION, "before 2 of its items have started");
    repair.modifyInstance(key, termination.addTerminations(selectId("x")));

    assertThat(client.getActiveElementIds(key)).containsExactly("after");
  }

  @Test
  void skippedLoopKeepsItsOutputsAndOneItemCannotRepeat() {
    long key = startLoop(false);
    List<LeasedJob> jobs = client.activateJobs("x");
    client.completeJob(jobs.getFirst(), "{'cost':7}");
    Modification.Builder move = createMove("x", "x");
    move.getMovesBuilder(0).setSource(selectKey(jobs.getLast().getElementInstanceKey()));

    assertRejected(key, move, INVALID_ARGUMENT, "cannot be repeated alone");
    repair.modifyInstance(key, Modification.newBuilder().addSkips(selectId("x")));

    assertThat(client.getVariables(key)).containsEntry("costs", "[7,null,null]");
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void skippedItemReadsNoResultOfAnother(boolean isSequential) {
    String loop =
        createLoop(
            isSequential,
            "outputCollection='costs' outputElement='=[item, cost]'",
            "=numberOfCompletedInstances >= 2 and cost = 7");
    long key =
        deployAndStart(
            "{'items':[1,2,3]}",
            connectItems(START, createLoopTask("x", loop), createTask("after")));
    List<LeasedJob> jobs = new ArrayList<>(client.activateJobs("x"));
    client.completeJob(jobs.getFirst(), "{'cost':7}");
    jobs.addAll(client.activateJobs("x"));

    repair.modifyInstance(
        key, Modification.newBuilder().addSkips(selectKey(jobs.get(1).getElementInstanceKey())));
    jobs.addAll(client.activateJobs("x"));
    client.completeJob(jobs.get(2), "{'cost':9}");

    assertThat(client.getVariables(key)).containsEntry("costs", "[[1,7],null,[3,9]]");
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "false, 1"})
  void skippedScopeKeepsTheCompletionsOfItsRunningScopes(boolean isLoop, int expectedCount) {
    String tasks =
        connectItems(createNode("startEvent", "in"), createTask("book"), createTask("confirm"))
            + MigrationEquivalenceTest.createHandler("book", "refund");
    String booking =
        isLoop
            ? createNode("subProcess", "booking", createLoop(false, "", ""), tasks)
            : createNode(
                "subProcess",
                "booking",
                connectItems(
                    createNode("startEvent", "outer"), createNode("subProcess", "nested", tasks)));
    long key =
        deployAndStart(
            "{'items':[1,2]}",
            connectItems(
                START,
                booking,
                createNode("intermediateThrowEvent", "throw", "<compensateEventDefinition/>")));
    client.activateJobs("book").forEach(job -> client.completeJob(job, "{}"));

    repair.modifyInstance(key, Modification.newBuilder().addSkips(selectId("booking")));

    assertThat(client.activateJobs("refund")).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"x, x", "inner, inner", "inner, handler"})
  void activatedHandlerJoinsTheRunningCompensation(String terminatedId, String activatedId) {
    String handler =
        terminatedId.equals("x")
            ? createTask("x isForCompensation='true'")
            : createNode(
                "subProcess",
                "handler isForCompensation='true'",
                connectItems(createNode("startEvent", "in"), createTask("inner")));
    long key =
        deployAndStart(
            "{}",
            ModificationEquivalenceTest.createCompensation(
                terminatedId.equals("x") ? "x" : "handler", handler));
    client.completeJob("book", "{}");

    repair.modifyInstance(
        key,
        Modification.newBuilder()
            .addTerminations(selectId(activatedId))
            .addActivations(createActivation(activatedId)));
    client.completeJob(terminatedId, "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("after");
  }

  @ParameterizedTest
  @CsvSource({"skip, 1", "move, 1", "terminate, 0"})
  void deadlockedJoinGivesUpItsToken(String instruction, int shipCount) {
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                createNode("parallelGateway", "fork"),
                createNode("inclusiveGateway", "first"),
                createTask("ship"),
                createNode("inclusiveGateway", "second"),
                createTask("bill"),
                "first"),
            connectItems("fork", "second"));
    Modification.Builder modification = Modification.newBuilder();
    switch (instruction) {
      case "skip" -> modification.addSkips(selectId("first"));
      case "move" -> modification = createMove("first", "ship");
      default -> modification.addTerminations(selectKey(repair.getElementKey(key, "first")));
    }
    assertThat(client.getActiveElementIds(key)).containsExactlyInAnyOrder("first", "second");

    repair.modifyInstance(key, modification);

    assertThat(client.queryInstance(key).getInstance().getIncidentsList()).isEmpty();
    assertThat(client.activateJobs("ship")).hasSize(shipCount);
    Modification.Builder termination = Modification.newBuilder();
    List.of("ship", "second", "bill").forEach(id -> termination.addTerminations(selectId(id)));
    repair.modifyInstance(key, termination);
    assertThat(client.isRunning(key)).as("a token waits at the first join").isFalse();
  }

  @Test
  void keyOfAListenerIsRefusedWithItsOwner() {
    long key =
        deployAndStart(
            "{}",
            connectItems(START, createTask("a", Models.createListeners("execution", "start l"))));
    long listenerKey = client.activateJob("l").getLease().getJobKey();

    assertRejected(
        key,
        Modification.newBuilder().addTerminations(selectKey(listenerKey)),
        INVALID_ARGUMENT,
        "a listener of serviceTask 'a'");
  }

  private long startInterruptedInstance() {
    long key =
        deployAndStart(
            "{'key':'k'}",
            SEQUENCE,
            createEventSubProcess("stopped", true, createMessage("stop"), createTask("stopTask")),
            createEventSubProcess("failed", true, Models.ERROR, createTask("errorTask")));
    client.publishMessage("stop", "k", 0, "{}");
    return key;
  }

  private long startLoop(boolean isSequential) {
    return deployAndStart(
        "{'items':[1,2,3]}",
        connectItems(
            START,
            createNode(
                "serviceTask",
                "x",
                createExtensions(Models.createJobType("x")),
                createLoop(isSequential, "outputCollection='costs' outputElement='=cost'", "")),
            createTask("after")));
  }

  private void assertRejected(
      long key, Modification.Builder modification, Response.Status status, String cause) {
    repair.assertRejected(key, repair.createModifyRequest(key, modification), status, cause);
  }
}
