package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.ERROR;
import static io.tierflow.engine.Models.ESCALATION;
import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createEnd;
import static io.tierflow.engine.Models.createEventSubProcess;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a scope sees, catches and ends, also when its steps span transactions. */
class ScopeTest extends EngineFixture {
  private static final String OUTPUT = "outputCollection='outputs' outputElement='=output'";
  private static final String COMPENSATE = "<compensateEventDefinition/>";

  /** More elements than one transaction starts or removes. */
  private static final int WIDE_COUNT = 600;

  private static final String WIDE_VARIABLES =
      "{'key':'k','items':" + formatRange(WIDE_COUNT) + "}";

  @ParameterizedTest
  @CsvSource({
    "=numberOfCompletedInstances * 4 >= numberOfInstances, 150",
    "=numberOfActiveInstances = 10, 590",
    "=numberOfActiveInstances = 0, 600"
  })
  void completionConditionCountsInstancesThatHaveNotStarted(String condition, int expectedCount) {
    long key =
        deployAndStart(
            WIDE_VARIABLES,
            connectItems(
                START,
                createScript("copy", "output", "=item", createLoop(false, OUTPUT, condition)),
                createScript("count", "count", "=count(outputs[item != null])")));
    assertThat(client.awaitResult(key)).containsEntry("count", Integer.toString(expectedCount));
  }

  @Test
  void instancesSeeTheOutputCollectionAndCannotOverwriteIt() {
    long key =
        deployAndStart(
            "{'items':[1,2],'outputs':0}", connectItems(START, createLoopTask(true, OUTPUT)));
    assertThat(client.completeJob("each", "{'output':'a','outputs':[]}"))
        .containsEntry("outputs", "[null,null]");
    assertThat(client.getVariables(key)).containsEntry("outputs", "0");
    assertThat(client.completeJob("each", "{'output':'b'}")).containsEntry("outputs", "['a',null]");
    assertThat(client.awaitResult(key)).containsEntry("outputs", "['a','b']");
  }

  @Test
  void dottedOutputExtendsTheParentsObjectAndNotTheJobs() {
    String mappings = createMappings("output car.make=car.make", "output car.year=car.year");
    long key =
        deployAndStart("{'car':{'id':3}}", connectItems(START, createTask("inspect", mappings)));
    client.completeJob("inspect", "{'car':{'make':'VW','year':1998,'rust':true}}");
    assertThat(client.awaitResult(key)).containsEntry("car", "{'id':3,'make':'VW','year':1998}");
  }

  @Test
  void errorInANonInterruptingEventSubProcessReachesItsSibling() {
    long key =
        deployAndStart(
            "{'key':'k'}",
            connectItems(START, createTask("work")),
            createEventSubProcess("onScan", false, createMessage("scan"), createEnd("fail", ERROR)),
            createEventSubProcess("onError", true, ERROR, createTask("recover")));
    client.publishMessage("scan", "k", 0, "");
    assertThat(client.getActiveElementIds(key)).containsExactly("onError", "recover");
  }

  @Test
  void eventSubProcessDoesNotCatchItsOwnEscalation() {
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createNode(
                    "subProcess",
                    "inner",
                    connectItems(
                        createNode("startEvent", "innerStart"), createEnd("raise", ESCALATION)),
                    createEventSubProcess(
                        "relay", false, ESCALATION, createEnd("again", ESCALATION)))),
            connectItems(
                createBoundary("caught", "inner", false, ESCALATION), createTask("notify")));
    assertThat(client.getActiveElementIds(key)).containsExactly("notify");
  }

  @Test
  void activitiesOfACompensationHandlerAreNotCompensated() {
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createTask("book"),
                createNode("intermediateThrowEvent", "first", COMPENSATE),
                createEnd("second", COMPENSATE)),
            createBoundary("booked", "book", true, COMPENSATE),
            createNode(
                "subProcess",
                "unbook isForCompensation='true'",
                connectItems(createNode("startEvent", "unbookStart"), createTask("release")),
                createBoundary("released", "release", true, COMPENSATE),
                createTask("rebook isForCompensation='true'"),
                "<association id='inner' sourceRef='released' targetRef='rebook'/>"),
            "<association id='outer' sourceRef='booked' targetRef='unbook'/>");
    client.completeJob("book", "");
    client.completeJob("release", "");
    assertThat(client.isRunning(key)).isFalse();
  }

  @Test
  void terminatedScopeCatchesNothingWhileItsElementsAreRemoved() {
    requireDefaultBudget();
    long key =
        deployAndStart(
            WIDE_VARIABLES,
            connectItems(
                START,
                createNode(
                    "subProcess",
                    "inner",
                    connectItems(
                        createNode("startEvent", "innerStart"),
                        createNode("parallelGateway", "fork"),
                        createLoopTask(false, "")),
                    connectItems(
                        "fork",
                        createTask("abort"),
                        createEnd("terminate", "<terminateEventDefinition/>")),
                    createEventSubProcess(
                        "onScan", false, createMessage("scan"), createTask("scanned")),
                    createEventSubProcess("onAlert", false, SIGNAL, createTask("alerted"))),
                createTask("after")),
            connectItems(
                createBoundary("stopped", "inner", true, createMessage("stop")),
                createTask("cleanUp")),
            connectItems(
                createBoundary("late", "inner", true, createTimer("timeDuration", "PT10S")),
                createTask("remind")));
    List<LeasedJob> jobs = client.activateJobs("each");
    LeasedJob abort = client.activateJob("abort");
    cluster.pauseTasks();
    client.completeJob(abort, "");
    assertThat(cluster.countRecords().get(RecordKind.ELEMENT)).isGreaterThan(WIDE_COUNT / 2);
    assertThat(client.getActiveElementIds(key)).containsExactly("after");

    client.publishMessage("scan", "k", 0, "");
    client.publishMessage("stop", "k", 0, "");
    assertThat(
            client
                .sendRequest(
                    client.createCompleteRequest(jobs.getLast().getLease().getJobKey(), ""))
                .getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);
    client.submitRequest(client.createBroadcastRequest("alert", ""), 0);
    cluster.advanceTime(10_000);
    cluster.resumeTasks();
    cluster.runFor(1_000);
    assertThat(client.getActiveElementIds(key)).containsExactly("after");
    client.completeJob("after", "");
    cluster.assertNoRecordRemains();
  }

  @Test
  void instanceEndsBeforeItsElementsAreRemoved() {
    requireDefaultBudget();
    long key =
        deployAndStart(
            WIDE_VARIABLES,
            connectItems(START, createLoopTask(false, "")),
            connectItems(createBoundary("stopped", "each", true, createMessage("stop")), END));
    cluster.pauseTasks();
    client.publishMessage("stop", "k", 0, "{'reason':1}");
    assertThat(client.awaitResult(key)).containsEntry("reason", "1");
    assertThat(cluster.countRecords()).containsKey(RecordKind.ELEMENT);
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.resumeTasks();
    cluster.assertNoRecordRemains();
  }

  @Test
  void bufferedMessageWaitsForTheStepsOfThePreviousOne() {
    for (int value = 1; value <= 3; value++) {
      client.publishMessage("scan", "k", TestClient.TTL_MILLIS, "{'value':" + value + "}");
    }
    String slowCopy =
        createSubProcess(
            "slowCopy",
            createScript("delay", "unused", "=item", createLoop(true, "", "")),
            createScript("append", "seen", "=append(seen, value)"));
    long key =
        deployAndStart(
            WIDE_VARIABLES.replace("{", "{'seen':[],"),
            connectItems(START, createTask("work")),
            createEventSubProcess("onScan", false, createMessage("scan"), slowCopy));
    cluster.runFor(1_000);
    assertThat(client.getVariables(key)).containsEntry("seen", "[1,2,3]");
  }

  @Test
  void dueTimerWaitsForTheStepsThatCancelIt() {
    cluster.pauseTasks();
    client.deployResource(
        Models.createProcess(
            PROCESS,
            connectItems(
                START,
                createScript("delay", "unused", "=item", createLoop(true, "", "")),
                createTask("after")),
            connectItems(
                createBoundary("late", "delay", true, createTimer("timeDuration", "PT0S")),
                createTask("remind"))));
    String variables = "{'items':" + formatRange(2_000) + "}";
    client.submitRequest(client.createInstanceRequest(PROCESS, "k", variables), 0);
    cluster.advanceTime(MemoryCluster.TICK_MILLIS);
    cluster.resumeTasks();
    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.STEP_QUEUE_PAGE));
    assertThat(client.activateJobs("remind")).isEmpty();
    assertThat(client.activateJobs("after")).hasSize(1);
  }

  @Test
  void messageInterruptsAnEndlessLoop() {
    String loop =
        createNode(
            "subProcess",
            "spin",
            connectItems(
                createNode("startEvent", "spinStart"),
                createNode("task", "a"),
                createNode("task", "b"),
                "a"));
    long key =
        deployAndStart(
            "{'key':'k'}",
            connectItems(START, loop),
            connectItems(createBoundary("stopped", "spin", true, createMessage("stop")), END));
    client.publishMessage("stop", "k", 0, "{'reason':1}");
    assertThat(client.awaitResult(key)).containsEntry("reason", "1");
    cluster.assertNoRecordRemains();
  }

  private static String createLoopTask(boolean isSequential, String attributes) {
    return createNode(
        "serviceTask",
        "each",
        createExtensions(createJobType("each")),
        createLoop(isSequential, attributes, ""));
  }
}
