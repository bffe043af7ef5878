package io.tierflow.engine;

import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A signal reaches the waits that the timers begin which were due when it was sent. */
class SignalAfterTimerTest extends EngineFixture {
  private static final String TIMER = createTimer("timeDuration", "PT10S");
  private static final String DELAY = createCatch("delay", TIMER);
  private static final String WAIT = createCatch("wait", SIGNAL);
  private static final String RECEIVED = createTask("received");
  private static final String STEPS =
      createScript("each", "last", "=item", createLoop(true, "", ""));

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void signalWaitsForAnOverdueTimerAndItsDeferredSteps(String fault) {
    long key = startSteps(2_000);
    cluster.nowMillis += 20_000;
    if (fault.equals("restart")) {
      restartPartitions();
    }
    cluster.pauseTasks();

    long callId = submitBroadcast();
    if (fault.equals("move")) {
      cluster.moveSlots(1 - Slots.getSlotOfCorrelationKey("alert") / MemoryCluster.HALF);
    }
    runTasksSlowlyUntilAnswered(callId);
    cluster.resumeTasks();

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @Test
  void signalWaitsForAnOverdueStartTimer() {
    String start = createNode("startEvent", "start", createTimer("timeCycle", "R1/PT10S"));
    client.deployResource(createProcess(PROCESS, connectItems(start, WAIT, RECEIVED)));
    cluster.runFor(1_000);
    cluster.nowMillis += 20_000;

    client.broadcastSignal("alert", "{}");

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5000, 0", "11000, 0", "11000, 20000"})
  void signalWaitsForASecondOverdueTimer(long dateDelayMillis, int stepCount) {
    String date = Instant.ofEpochMilli(cluster.nowMillis + dateDelayMillis).toString();
    String timer =
        dateDelayMillis == 0 ? createTimer("timeDuration", "PT0S") : createTimer("timeDate", date);
    long key =
        deployAndStart(
            "{'items':" + formatRange(stepCount) + "}",
            connectItems(
                START,
                DELAY,
                createCatch("second", timer),
                createCatch("third", timer),
                STEPS,
                WAIT,
                RECEIVED));
    cluster.nowMillis += 20_000;
    cluster.pauseTasks();

    runTasksSlowlyUntilAnswered(submitBroadcast());
    cluster.resumeTasks();
    cluster.runFor(1_000);

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @Test
  void loopsOverAZeroDurationStarveNoSignal() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, createNode("parallelGateway", "fork"), WAIT, RECEIVED),
            connectItems(
                "fork",
                createNode("exclusiveGateway", "again"),
                createCatch("zero", createTimer("timeDuration", "PT0S")),
                "again")));
    for (int index = 0; index < 10; index++) {
      client.createInstance(PROCESS, "k" + index, "{}");
      cluster.runFor(40);
    }
    long startMillis = cluster.nowMillis;

    client.broadcastSignal("other", "{}");
    assertThat(cluster.nowMillis - startMillis).isLessThan(100);
    client.broadcastSignal("alert", "{}");
    assertThat(cluster.nowMillis - startMillis).isLessThan(1_000);
    assertThat(client.activateJobs("received")).hasSize(10);
  }

  @Test
  void pastDatesBehindPunctualTimersPostponeSignalsBriefly() {
    String pastDate = createCatch("date", createTimer("timeDate", "2020-01-01T00:00:00Z"));
    String delay = createCatch("delay", createTimer("timeDuration", "PT0.51S"));
    client.deployResource(createProcess(PROCESS, connectItems(START, delay, pastDate, WAIT)));
    long callId = submitBroadcast();
    long sentAtMillis = cluster.nowMillis;
    for (int tick = 0; tick < 500; tick++) {
      client.createInstance(PROCESS, "k" + tick, "{}");
      cluster.advanceTime(MemoryCluster.TICK_MILLIS);
      assertThat(cluster.nowMillis - sentAtMillis).as("latency of a broadcast").isLessThan(300);
      if (cluster.responses.containsKey(callId)) {
        sentAtMillis = cluster.nowMillis;
        callId = submitBroadcast();
      }
    }
  }

  @Test
  void duplicateAnswerOfAnEarlierRoundReleasesNoPostponedSignal() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, DELAY, createCatch("receive", createMessage("scan")), WAIT)));
    client.createInstance(PROCESS, "k", "{'key':'remote'}");
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    cluster.runFor(10_600);
    cluster.duplicationProbability = 1;
    cluster.maxDelayMillis = 200;

    long callId = submitBroadcast();
    cluster.runFor(8_000);

    assertThat(cluster.responses).doesNotContainKey(callId);
    cluster.blockedSlots.clear();
    client.waitForResponse(callId);
  }

  @Test
  void signalWaitsForALongRunningStepThatCallsItsProcess() {
    client.deployResource(createProcess("inner", connectItems(START, WAIT, RECEIVED)));
    client.deployResource(createProcess("outer", connectItems(START, createCall("inner"))));
    deployAndStart(
        "{'items':" + formatRange(200_000) + "}",
        connectItems(START, DELAY, STEPS, createCall("outer")));

    assertOnlyItsSignalAwaitsTheStep("none");
  }

  @Test
  void signalWaitsForALongRunningStepInAReplacedVersionOfACalledProcess() {
    client.deployResource(
        createProcess("child", connectItems(START, DELAY, STEPS, WAIT, RECEIVED)));
    deployAndStart(
        "{'items':" + formatRange(200_000) + "}", connectItems(START, createCall("child")));
    client.deployResource(createProcess("child", connectItems(START, createCall("child"))));

    assertOnlyItsSignalAwaitsTheStep("restart");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void slowStepDelaysOnlyTheSignalsOfItsProcess(String fault) {
    startSteps(5_000);

    assertOnlyItsSignalAwaitsTheStep(fault);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unregisteredWaitDelaysOnlyTheSignalsOfItsProcess(boolean isTimerHeld) {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, DELAY, WAIT, RECEIVED),
            connectItems(
                isTimerHeld ? "start" : "delay", createCatch("receive", createMessage("scan")))));
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    if (isTimerHeld) {
      client.createHeldInstance(PROCESS, "k", "{'key':'remote'}");
    } else {
      client.createInstance(PROCESS, "k", "{'key':'remote'}");
    }
    cluster.runFor(20_000);
    long callId = submitBroadcast();
    long otherCallId = client.submitRequest(client.createBroadcastRequest("other", "{}"), 0);
    cluster.runFor(1_000);
    assertThat(cluster.responses).containsKey(otherCallId).doesNotContainKey(callId);

    cluster.blockedSlots.clear();
    client.waitForResponse(callId);
    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void signalWaitsForAHeldTimer() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, createNode("receiveTask", "receive messageRef='scan'")),
            connectItems(createBoundary("timeout", "receive", true, TIMER), WAIT, RECEIVED)));
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    long key = client.createHeldInstance(PROCESS, "k", "{'key':'remote'}");
    cluster.runFor(20_000);

    long callId = submitBroadcast();
    cluster.runFor(1_000);
    cluster.blockedSlots.clear();
    client.waitForResponse(callId);

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "move"})
  void signalWaitsForAStepThatAFaultHasInterrupted(String fault) {
    long key = startSteps(2_000);
    beginTimerStep(fault);
    runTasksSlowlyUntilAnswered(submitBroadcast());
    cluster.resumeTasks();

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @Test
  void longRunningStepDelaysOnlyTheSignalsOfItsProcess() {
    long key = startSteps(200_000);
    cluster.nowMillis += 20_000;
    cluster.pauseTasks();
    long callId = submitBroadcast();
    runTasksSlowlyUntilAnswered(
        client.submitRequest(client.createBroadcastRequest("other", "{}"), 0));
    assertThat(cluster.countRecords()).containsKey(RecordKind.STEP_QUEUE_PAGE);

    runTasksSlowlyUntilAnswered(callId);
    cluster.resumeTasks();
    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @Test
  void signalWithAComputedNameWaitsForALongRunningStep() {
    client.deployResource(
        createProcess(PROCESS, connectItems(START, DELAY, STEPS, WAIT, RECEIVED))
            .replace("name='alert'", "name='=signalName'"));
    long key =
        client.createInstance(
            PROCESS, "k", "{'signalName':'alert','items':" + formatRange(200_000) + "}");
    beginTimerStep("none");
    runTasksSlowlyUntilAnswered(submitBroadcast());
    cluster.resumeTasks();

    assertThat(client.getActiveElementIds(key))
        .as("elements after the broadcast")
        .containsExactly("received");
  }

  @Test
  @ExpectedFailure(message = "records when the other signal is acknowledged")
  void signalPassesALongRunningStepThatComputesAnotherName() {
    client.deployResource(
        createProcess(PROCESS, connectItems(START, DELAY, STEPS, WAIT, RECEIVED))
            .replace("name='alert'", "name='=signalName'"));
    client.createInstance(
        PROCESS, "k", "{'signalName':'alert','items':" + formatRange(200_000) + "}");
    beginTimerStep("none");

    runTasksSlowlyUntilAnswered(
        client.submitRequest(client.createBroadcastRequest("other", "{}"), 0));

    assertThat(cluster.countRecords())
        .as("records when the other signal is acknowledged")
        .containsKey(RecordKind.STEP_QUEUE_PAGE);
  }

  @Test
  void signalWaitsForALongRunningStepThatCallsAComputedProcessId() {
    client.deployResource(createProcess("child", connectItems(START, WAIT, RECEIVED)));
    deployAndStart(
        "{'childId':'child','items':" + formatRange(200_000) + "}",
        connectItems(START, DELAY, STEPS, createCall("=childId")));
    beginTimerStep("none");
    runTasksSlowlyUntilAnswered(submitBroadcast());
    cluster.resumeTasks();

    assertThat(client.activateJobs("received")).as("jobs after the broadcast").hasSize(1);
  }

  @Test
  void signalWithAComputedNameWaitsForASecondOverdueTimer() {
    String zero = createTimer("timeDuration", "PT0S");
    String path =
        connectItems(
            START,
            DELAY,
            createCatch("second", zero),
            createCatch("third", zero),
            createCatch("fourth", zero),
            WAIT,
            RECEIVED);
    client.deployResource(
        createProcess(PROCESS, path).replace("name='alert'", "name='=signalName'"));
    long key = client.createInstance(PROCESS, "k", "{'signalName':'alert'}");
    cluster.nowMillis += 20_000;
    client.waitForResponse(submitBroadcast());
    cluster.runFor(1_000);

    assertThat(client.getActiveElementIds(key))
        .as("elements after the broadcast")
        .containsExactly("received");
  }

  @Test
  void signalWaitsForAShortCycle() {
    assertSignalAwaitsCycle(20_000);
  }

  /** The cycle counts as long-running after at most 40,000 repetitions. */
  @Test
  void signalWaitsForALongRunningCycle() {
    assertSignalAwaitsCycle(50_000);
  }

  @Test
  void signalDoesNotWaitForTheStepsOfAProcessWithoutASignalEvent() {
    deployAndStart(
        "{'items':" + formatRange(2_000) + "}", connectItems(START, DELAY, STEPS, RECEIVED));
    cluster.nowMillis += 20_000;
    cluster.pauseTasks();

    runTasksSlowlyUntilAnswered(submitBroadcast());

    assertThat(cluster.countRecords()).containsKey(RecordKind.STEP_QUEUE_PAGE);
  }

  @Test
  void signalDoesNotWaitForATimerThatThoseStepsHold() {
    deployAndStart(
        "{'items':" + formatRange(4_000) + "}",
        connectItems(START, DELAY, STEPS, RECEIVED),
        connectItems(createBoundary("timeout", "each", false, TIMER), createTask("remind")));
    cluster.nowMillis += 20_000;
    cluster.pauseTasks();
    runTasksSlowlyUntilAnswered(submitBroadcast());
    cluster.nowMillis += 20_000;

    runTasksSlowlyUntilAnswered(submitBroadcast());

    assertThat(cluster.countRecords()).containsKey(RecordKind.STEP_QUEUE_PAGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postponedSignalDoesNotHoldThePurgeWatermark(boolean isRestarted) {
    long key = throwSignalDuringLongStep();
    runTasksSlowlyUntilAnswered(
        client.submitRequest(client.createBroadcastRequest("other", "{}"), 0));
    for (int round = 0; round < 60; round++) {
      if (isRestarted && round == 10) {
        restartPartitions();
      }
      cluster.nowMillis += 5_000;
      cluster.runPausedTasksOnce();
    }
    assertThat(cluster.countRecords())
        .containsKeys(RecordKind.THROWN_SIGNAL, RecordKind.STEP_QUEUE_PAGE);
    assertThat(cluster.nowMillis - cluster.watermarkMillis).as("watermark lag").isLessThan(60_000);

    runTasksSlowlyUntil(() -> !cluster.countRecords().containsKey(RecordKind.THROWN_SIGNAL));
    cluster.resumeTasks();
    assertThat(client.getActiveElementIds(key)).containsExactly("received");
    cluster.runFor(100);
    assertThat(cluster.nowMillis - cluster.watermarkMillis).as("watermark lag").isLessThan(1_000);
  }

  @Test
  void thrownSignalWaitsForALongRunningStep() {
    long key = throwSignalDuringLongStep();
    runTasksSlowlyUntil(() -> !cluster.countRecords().containsKey(RecordKind.THROWN_SIGNAL));
    cluster.resumeTasks();

    assertThat(client.getActiveElementIds(key))
        .as("elements after the throw")
        .containsExactly("received");
  }

  @Test
  void manyBufferedMessagesDelayOnlyTheSignalsOfTheirProcess() {
    long key =
        deployAndStart(
            "{'key':'remote'}",
            connectItems(
                START,
                DELAY,
                createCatch("first", createMessage("scan")),
                createCatch("second", createMessage("stop")),
                createNode("exclusiveGateway", "again"),
                "=remaining != 0",
                "first"),
            connectItems("again", "=remaining = 0", WAIT, RECEIVED));
    for (int remaining = 200; remaining >= 0; remaining--) {
      client.publishMessage("scan", "remote", MessageClient.HOUR_MILLIS, "{}");
      client.publishMessage(
          "stop", "remote", MessageClient.HOUR_MILLIS, "{'remaining':" + remaining + "}");
    }
    cluster.minDelayMillis = 10;
    cluster.nowMillis += 20_000;
    cluster.pauseTasks();
    long callId = submitBroadcast();

    runTasksSlowlyUntilAnswered(
        client.submitRequest(client.createBroadcastRequest("other", "{}"), 0));
    long otherAnswerMillis = cluster.nowMillis;
    runTasksSlowlyUntilAnswered(callId);
    cluster.resumeTasks();

    assertThat(cluster.nowMillis - otherAnswerMillis).isGreaterThan(2_000);
    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void signalWaitsForTheSuccessorOfAnInstanceThatATimerEnds(int stepCount) {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                createNode("startEvent", "start", createMessage("order")),
                createNode("exclusiveGateway", "before"),
                "=isFirst",
                DELAY,
                STEPS,
                createNode("exclusiveGateway", "after"),
                "=isFirst",
                Models.END),
            connectItems("before", "=not(isFirst)", "each"),
            connectItems("after", "=not(isFirst)", WAIT, RECEIVED)));
    String format = "{'isFirst':%b,'items':%s}";
    client.publishMessage("order", "k", 0, format.formatted(true, formatRange(stepCount)));
    client.publishMessage(
        "order", "k", MessageClient.HOUR_MILLIS, format.formatted(false, formatRange(20_000)));
    cluster.nowMillis += 20_000;
    cluster.pauseTasks();

    runTasksSlowlyUntilAnswered(submitBroadcast());
    cluster.resumeTasks();

    assertThat(client.activateJobs("received")).hasSize(1);
    client.findInstances("k").forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  private void assertOnlyItsSignalAwaitsTheStep(String fault) {
    beginTimerStep(fault);
    long callId = submitBroadcast();
    runTasksSlowlyUntilAnswered(
        client.submitRequest(client.createBroadcastRequest("other", "{}"), 0));
    assertThat(cluster.countRecords()).containsKey(RecordKind.STEP_QUEUE_PAGE);

    runTasksSlowlyUntilAnswered(callId);
    cluster.resumeTasks();
    assertThat(client.activateJobs("received")).hasSize(1);
  }

  private void assertSignalAwaitsCycle(int repetitionCount) {
    long key =
        deployAndStart(
            "{'count':0,'limit':" + repetitionCount + "}",
            connectItems(
                START,
                DELAY,
                createScript("add", "count", "=count + 1"),
                createNode("exclusiveGateway", "again"),
                "=count < limit",
                "add"),
            connectItems("again", "=count = limit", WAIT, RECEIVED));
    beginTimerStep("none");
    runTasksSlowlyUntilAnswered(submitBroadcast());
    runTasksSlowlyUntil(() -> !cluster.countRecords().containsKey(RecordKind.STEP_QUEUE_PAGE));
    cluster.resumeTasks();

    assertThat(client.getVariables(key)).containsEntry("count", Integer.toString(repetitionCount));
    assertThat(client.getActiveElementIds(key))
        .as("elements after the broadcast")
        .containsExactly("received");
  }

  private static String createCall(String processId) {
    return createNode(
        "callActivity",
        "call",
        createExtensions("<zeebe:calledElement processId='" + processId + "'/>"));
  }

  private long throwSignalDuringLongStep() {
    client.deployResource(
        createProcess(
            "thrower", connectItems(START, createNode("intermediateThrowEvent", "throw", SIGNAL))));
    long key = startSteps(200_000);
    beginTimerStep("none");
    client.createInstance("thrower", "remote", "{}");
    return key;
  }

  private long startSteps(int count) {
    return deployAndStart(
        "{'items':" + formatRange(count) + "}", connectItems(START, DELAY, STEPS, WAIT, RECEIVED));
  }

  private long submitBroadcast() {
    long callId = client.submitRequest(client.createBroadcastRequest("alert", "{}"), 0);
    cluster.runPending();
    return callId;
  }
}
