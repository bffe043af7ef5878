package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.ERROR;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createEnd;
import static io.tierflow.engine.Models.createEventSubProcess;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An inclusive join waits for each branch that can still deliver a missing token, and no other. */
class InclusiveJoinTest extends EngineFixture {
  private static final String MERGE = createNode("exclusiveGateway", "merge");
  private static final String SPLIT = createNode("parallelGateway", "split");
  private static final String JOIN = createNode("inclusiveGateway", "join");
  private static final String SYMMETRIC_JOINS =
      connectItems(START, SPLIT)
          + END
          + createSymmetricBranch("left", "right")
          + createSymmetricBranch("right", "left");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForABranchThatSharesAnErrorHandler(boolean isInLoop) {
    long key =
        deployAndStart(
            "{'isRejected':true}",
            connectItems(START, MERGE, SPLIT, createTask("customs"), JOIN, createTask("ship")),
            connectItems(
                "split",
                createTask("insurance"),
                createNode("exclusiveGateway", "check"),
                "=isRejected",
                createTask("rework"),
                "insurance"),
            connectItems("check", "=not(isRejected)", "join"),
            connectItems(createBoundary("a", "customs", true, ERROR), createTask("review"), "join"),
            connectItems(createBoundary("b", "insurance", true, ERROR), "review"),
            isInLoop ? connectItems("ship", "merge") : "");
    throwError(client.activateJob("customs"), "E1", "{}");

    client.completeJob("review", "{}");
    assertThat(client.getActiveElementIds(key)).containsExactly("insurance");
    client.completeJob("insurance", "{}");
    assertThat(client.getActiveElementIds(key)).containsExactly("rework");
    client.completeJob("rework", "{'isRejected':false}");
    client.completeJob("insurance", "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("ship");
  }

  @Test
  void doesNotWaitForTheNextIterationOfALoop() {
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                MERGE,
                SPLIT,
                createNode("inclusiveGateway", "choice"),
                "=true",
                createTask("taken"),
                JOIN,
                createTask("ship"),
                createNode("inclusiveGateway", "outerJoin"),
                createTask("last"),
                "merge"),
            connectItems("choice", "=false", createTask("skipped"), "join"),
            connectItems("split", createTask("other"), "outerJoin"));

    client.completeJob("taken", "{}");
    assertThat(client.getActiveElementIds(key)).containsExactly("other", "ship");
    client.completeJob("other", "{}");
    client.completeJob("ship", "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("last");
  }

  @Test
  void joinOfAnInnerLoopDoesNotWaitForTheNextIterationOfAnOuterLoop() {
    long key =
        deployAndStart(
            "{'isRejected':true}",
            connectItems(
                START,
                MERGE,
                SPLIT,
                createTask("review"),
                createNode("exclusiveGateway", "check"),
                "=isRejected",
                createNode("inclusiveGateway", "choice"),
                "=true",
                createTask("taken"),
                JOIN,
                "review"),
            connectItems("choice", "=false", createTask("skipped"), "join"),
            connectItems(
                "check",
                "=not(isRejected)",
                createNode("parallelGateway", "both"),
                createTask("last"),
                "merge"),
            connectItems("split", createTask("book"), "both"));
    client.completeJob("review", "{}");

    client.completeJob("taken", "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("book", "review");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loopIntoOneBranchDoesNotMakeTwoJoinsWaitForEachOther(boolean isBookedFirst) {
    String book =
        connectItems(
            "split",
            createTask("book"),
            createNode("inclusiveGateway", "outerJoin"),
            createTask("check"),
            "papers");
    String papers =
        connectItems(
            "split",
            createTask("papers"),
            createNode("inclusiveGateway", "choice"),
            "=true",
            createTask("taken"),
            JOIN,
            "outerJoin");
    long key =
        deployAndStart(
            "{}",
            connectItems(START, SPLIT),
            isBookedFirst ? book + papers : papers + book,
            connectItems("choice", "=false", createTask("skipped"), "join"));

    Stream.of("book", "papers", "taken").forEach(type -> client.completeJob(type, "{}"));

    assertThat(client.getActiveElementIds(key)).containsExactly("check");
  }

  @Test
  void joinInALoopWaitsForTheTaskWhoseBoundaryEventHasFired() {
    long key =
        deployAndStart(
            "{'key':'k'}",
            connectItems(START, createTask("inspect"), JOIN, createTask("release"), "inspect"),
            connectItems(
                createBoundary("changed", "inspect", false, createMessage("scan")),
                createTask("amend"),
                "join"));
    client.publishMessage("scan", "k", 0, "{}");

    client.completeJob("amend", "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("inspect");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForABranchThatHasAnExitAndAReworkLoop(boolean isHandlerShared) {
    assertJoinAwaitsInspection(isHandlerShared, "end");
  }

  /** Such a task dominates no flow of the join. */
  @Test
  void waitsForAnOptionalTaskThatHasAnExitAndAReworkLoop() {
    assertJoinAwaitsInspection(true, "check");
  }

  @Test
  void waitsForATaskBehindAForkThatHasAnExitAndAReworkLoop() {
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START, SPLIT, createTask("papers"), JOIN, createTask("release"), "inspect"),
            connectItems("split", createTask("inspect"), createNode("parallelGateway", "fork")),
            connectItems("fork", createTask("weigh"), createNode("parallelGateway", "merge")),
            connectItems("fork", createNode("exclusiveGateway", "check"), "=true", "merge"),
            connectItems("check", "=false", END),
            connectItems("merge", createTask("seal"), "join"),
            connectItems(createBoundary("a", "papers", true, ERROR), createTask("handle"), "join"),
            connectItems(createBoundary("b", "seal", true, ERROR), "handle"));
    Stream.of("inspect", "weigh").forEach(type -> client.completeJob(type, "{}"));
    throwError(client.activateJob("papers"), "E1", "{}");

    client.completeJob("handle", "{}");

    assertThat(client.getActiveElementIds(key)).as("active elements").containsExactly("seal");
  }

  private void assertJoinAwaitsInspection(boolean isHandlerShared, String skipTargetId) {
    long key =
        deployAndStart(
            "{'key':'k'}",
            connectItems(
                START, SPLIT, createTask("papers"), JOIN, createTask("release"), "inspect"),
            connectItems(
                "split", createNode("exclusiveGateway", "isNeeded"), "=false", skipTargetId),
            connectItems("isNeeded", "=true", createTask("inspect")),
            connectItems("inspect", createNode("exclusiveGateway", "check"), "=true", "join"),
            connectItems("check", "=false", END),
            connectItems(createTask("handle"), "join"),
            isHandlerShared
                ? connectItems(createBoundary("a", "papers", true, ERROR), "handle")
                    + connectItems(createBoundary("b", "inspect", true, ERROR), "handle")
                : connectItems(
                    createBoundary("changed", "inspect", false, createMessage("scan")), "handle"));
    if (isHandlerShared) {
      throwError(client.activateJob("papers"), "E1", "{}");
    } else {
      client.publishMessage("scan", "k", 0, "{}");
      client.completeJob("papers", "{}");
    }

    client.completeJob("handle", "{}");
    assertThat(client.getActiveElementIds(key)).as("active elements").containsExactly("inspect");
    client.completeJob("inspect", "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("release");
  }

  @Test
  void joinOfTwoOverlappingLoopsWaitsForItsBranch() {
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START, MERGE, SPLIT, createTask("book"), JOIN, createTask("check"), "papers"),
            connectItems(
                "split",
                createTask("papers"),
                createNode("exclusiveGateway", "isComplete"),
                "=true",
                "join"),
            connectItems("isComplete", "=false", "merge"));

    client.completeJob("book", "{}");

    assertThat(client.getActiveElementIds(key)).as("active elements").containsExactly("papers");
  }

  @Test
  void joinsWaitForEachOtherIfALoopReturnsIntoAnInnerBranch() {
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                SPLIT,
                createNode("inclusiveGateway", "choice"),
                "=true",
                createTask("taken"),
                JOIN,
                createNode("inclusiveGateway", "outerJoin"),
                createTask("check"),
                "skipped"),
            connectItems("choice", "=false", createTask("skipped"), "join"),
            connectItems("split", createTask("book"), "outerJoin"));

    Stream.of("book", "taken").forEach(type -> client.completeJob(type, "{}"));
    assertThat(getIncidentKeys(key)).containsOnlyKeys("join", "outerJoin");
    client.resolveIncident(getIncidentKeys(key).get("join"));

    assertThat(client.getActiveElementIds(key)).as("active elements").containsExactly("check");
  }

  @ParameterizedTest
  @CsvSource({
    "parallelGateway, label, false", "inclusiveGateway, label, false",
        "parallelGateway, merge, false",
    "inclusiveGateway, merge, false", "parallelGateway, label, true",
        "inclusiveGateway, label, true"
  })
  void doesNotWaitForAnOuterBranchIfALoopReturnsIntoItsOwn(
      String outerJoinType, String secondReturnId, boolean hasBypass) {
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                MERGE,
                SPLIT,
                createNode("exclusiveGateway", "isNeeded"),
                "=true",
                createNode("inclusiveGateway", "choice"),
                "=true",
                createTask("label"),
                JOIN,
                createTask("book"),
                createNode(outerJoinType, "outerJoin"),
                createNode("exclusiveGateway", "check"),
                "=true",
                END),
            connectItems("isNeeded", "=false", hasBypass ? "book" : "end"),
            connectItems("choice", "=false", createTask("papers"), "join"),
            connectItems("check", "=false", "papers"),
            connectItems("check", "=false", secondReturnId),
            connectItems("split", createTask("confirm"), "outerJoin"));

    client.completeJob("label", "{}");

    assertThat(client.getActiveElementIds(key)).containsExactlyInAnyOrder("book", "confirm");
  }

  /** With a bypass, the join does not dominate the waiting token. */
  @ParameterizedTest
  @CsvSource({
    "end, true",
    "merge, true",
    "amend, true",
    "end, false",
    "merge, false",
    "amend, false"
  })
  void doesNotWaitForATokenBehindItThatCanReturnToEitherBranch(
      String bypassTargetId, boolean hasExit) {
    long key =
        deployAndStart(
            "{}",
            connectItems(START, createNode("exclusiveGateway", "bypass"), "=true", SPLIT),
            connectItems("bypass", "=false", bypassTargetId),
            connectItems("split", createTask("papers"), JOIN),
            connectItems("split", createTask("book"), "join"),
            connectItems("join", MERGE, createNode("parallelGateway", "fork"), createTask("check")),
            connectItems("fork", createTask("amend"), createNode("exclusiveGateway", "route")),
            hasExit
                ? connectItems("check", "book") + connectItems("route", "=true", END)
                : connectItems(
                        "check", createNode("exclusiveGateway", "isRejected"), "=true", "book")
                    + connectItems("isRejected", "=false", END),
            connectItems("route", "=false", "book"),
            connectItems("route", "=false", "papers"));

    Stream.of("book", "papers", "check", "book").forEach(type -> client.completeJob(type, "{}"));

    assertThat(client.getActiveElementIds(key))
        .containsExactlyInAnyOrder("amend", "amend", "check");
  }

  /** The split's third flow skips the join, so the amendment also follows the split. */
  @ParameterizedTest
  @CsvSource({"papers, true", "papers, false", "join, true", "join, false"})
  void doesNotWaitForATokenBehindItIfItsSplitCanSkipIt(String returnId, boolean hasExit) {
    long key =
        deployAndStart(
            "{}",
            connectItems(START, createNode("inclusiveGateway", "split"), "=false", MERGE),
            connectItems("split", "=true", createTask("papers"), JOIN, "merge"),
            connectItems("split", "=true", createTask("book"), "join"),
            connectItems("merge", createNode("parallelGateway", "fork"), createTask("check")),
            connectItems("check", createNode("exclusiveGateway", "isRejected"), "=true", "book"),
            connectItems("isRejected", "=false", END),
            connectItems("fork", createTask("amend"), createNode("exclusiveGateway", "route")),
            hasExit ? connectItems("route", "=true", "end") : "",
            connectItems("route", "=false", "book"),
            connectItems("route", "=false", returnId));

    Stream.of("book", "papers", "check", "book").forEach(type -> client.completeJob(type, "{}"));

    assertThat(client.getActiveElementIds(key))
        .containsExactlyInAnyOrder("amend", "amend", "check");
  }

  /**
   * Both runs are equal until a join fires, and need opposite orders, so no rule can choose. By the
   * rule of BPMN 2.0, neither join ever fires.
   */
  @ParameterizedTest
  @CsvSource({"left, right", "right, left"})
  void symmetricJoinsFireOnceWhicheverTaskContinuesToTheOther(String firstId, String secondId) {
    long key = deployAndStart("{}", SYMMETRIC_JOINS);
    restartPartitions();
    Map<String, Long> incidentKeys = getIncidentKeys(key);
    assertThat(incidentKeys).containsOnlyKeys("leftJoin", "rightJoin");
    assertThat(client.queryInstance(key).getInstance().getIncidentsList())
        .allSatisfy(incident ->
            assertThat(incident.getErrorMessage()).contains("'leftJoin'", "'rightJoin'"));

    client.resolveIncident(incidentKeys.get(firstId + "Join"));

    assertThat(client.resolveIncident(incidentKeys.get(secondId + "Join")).getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);
    assertThat(client.getActiveElementIds(key)).containsExactly(firstId);
    client.completeJob(firstId, "{'continues':true}");
    assertThat(client.getActiveElementIds(key)).containsExactly(secondId);
    client.completeJob(secondId, "{'continues':false}");
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void deadlockKeepsItsIncidentsWhileOtherBranchesRun() {
    long key =
        deployAndStart(
            "{}", SYMMETRIC_JOINS, connectItems("split", createTask("other"), createTask("next")));
    Map<String, Long> incidentKeys = getIncidentKeys(key);

    client.completeJob("other", "{}");
    client.completeJob("next", "{}");

    assertThat(getIncidentKeys(key)).hasSize(2).isEqualTo(incidentKeys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminationRemovesTheIncidentsOfADeadlock(boolean isCancelled) {
    long key =
        deployAndStart(
            "{'key':'k'}",
            SYMMETRIC_JOINS,
            createEventSubProcess("handler", true, createMessage("scan"), createTask("handle")));
    assertThat(getIncidentKeys(key)).hasSize(2);

    if (isCancelled) {
      client.cancelInstance(key);
    } else {
      client.publishMessage("scan", "k", 0, "{}");
      assertThat(getIncidentKeys(key)).isEmpty();
      client.completeJob("handle", "{}");
    }

    assertThat(client.isRunning(key)).isFalse();
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.INCIDENT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void variableUpdateRaisesTheIncidentsOfAStoredDeadlock(boolean isInSubProcess) {
    long key = loadStoredDeadlock(isInSubProcess);
    assertThat(client.getActiveElementIds(key)).doesNotContain("left");

    client.setVariables(
        isInSubProcess
            ? client.queryInstance(key).getInstance().getActiveElements(0).getElementInstanceKey()
            : key,
        "{'continues':false}");
    client.resolveIncident(getIncidentKeys(key).get("leftJoin"));

    Stream.of("left", "right").forEach(type -> client.completeJob(type, "{}"));
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  @ExpectedFailure(message = "incidents without an update")
  void storedDeadlockRaisesItsIncidentsWithoutAnUpdate() {
    long key = loadStoredDeadlock(false);

    cluster.advanceTime(MessageClient.HOUR_MILLIS);
    cluster.runFor(1_000);

    assertThat(getIncidentKeys(key)).as("incidents without an update").containsKey("leftJoin");
  }

  /** Parallel joins leave the state that the inclusive joins of releases 0.1.0 and 0.2.0 left. */
  private long loadStoredDeadlock(boolean isInSubProcess) {
    String joins = SYMMETRIC_JOINS;
    String subProcess =
        connectItems(createNode("startEvent", "outer"), createNode("subProcess", "scope", joins));
    String xml = Models.createProcess(PROCESS, isInSubProcess ? subProcess : joins);
    MemoryCluster oldCluster = new MemoryCluster(1);
    TestClient oldClient = new TestClient(oldCluster);
    oldClient.deployResource(xml.replace("inclusiveGateway", "parallelGateway"));
    long key = oldClient.createInstance(PROCESS, "k", "{}");
    client.deployResource(xml);
    oldCluster.values.forEach((storageKey, value) -> {
      if (cluster.values.putIfAbsent(storageKey, value) == null) {
        cluster.store.put(storageKey, value);
      }
    });
    cluster.nextCounter = oldCluster.nextCounter;
    cluster.runFor(1_000);
    restartPartitions();
    return key;
  }

  @Test
  void incidentAtOneJoinDoesNotStallAnother() {
    long key =
        deployAndStart(
            "{}",
            connectItems(START, SPLIT, createTask("price"), JOIN, "=false", END),
            connectItems("join", "=false", createEnd("otherEnd")),
            connectItems(
                "split",
                createTask("pack"),
                createNode("inclusiveGateway", "dispatch"),
                createTask("ship")),
            connectItems("split", createTask("inspect"), MERGE, "=true", createTask("archive")),
            connectItems("merge", "=false", "join"),
            connectItems("merge", "=false", "dispatch"));

    Stream.of("price", "pack", "inspect").forEach(type -> client.completeJob(type, "{}"));

    assertThat(client.getIncident(key).getElementId()).isEqualTo("join");
    assertThat(client.getActiveElementIds(key)).contains("ship");
  }

  private Map<String, Long> getIncidentKeys(long instanceKey) {
    return client.queryInstance(instanceKey).getInstance().getIncidentsList().stream()
        .collect(Collectors.toMap(IncidentView::getElementId, IncidentView::getIncidentKey));
  }

  private static String createSymmetricBranch(String id, String otherId) {
    return connectItems(
            "split",
            createNode("inclusiveGateway", id + "Join"),
            createTask(id),
            createNode("exclusiveGateway", id + "Check"),
            "=continues",
            otherId + "Join")
        + connectItems(id + "Check", "=not(continues)", "end");
  }
}
