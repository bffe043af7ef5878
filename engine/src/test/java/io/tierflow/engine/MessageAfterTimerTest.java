package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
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
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message reaches the waits that the timers begin which were due before it expired. */
class MessageAfterTimerTest extends EngineFixture {
  private static final String TIMER = createTimer("timeDuration", "PT10S");
  private static final String DELAY = createCatch("delay", TIMER);
  private static final String STEPS =
      createScript("each", "last", "=item", createLoop(true, "", ""));
  private static final String WAIT = createCatch("wait", createMessage("scan"));
  private static final String RECEIVED = createTask("received");

  @ParameterizedTest
  @CsvSource({
    "k, 0, 10001, received",
    "k, 2000, 10001, received",
    "remote, 0, 10001, received",
    "remote, 2000, 10001, received",
    "k, 0, 10000, wait",
    "remote, 0, 10000, wait"
  })
  void waitBeginsWhenItsTimerWasDue(
      String correlationKey, int stepCount, long ttlMillis, String expectedId) {
    long key = startSteps(correlationKey, stepCount);
    client.publishMessage("scan", correlationKey, ttlMillis, "{}");
    cluster.nowMillis += 60_000;
    restartPartitions();
    cluster.runFor(1_000);

    assertThat(client.getActiveElementIds(key)).containsExactly(expectedId);
    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @Test
  void expiredMessageIsRetainedWhileATimerIsOverdue() {
    long key = startSteps("remote", 0);
    client.publishMessage("scan", "remote", 20_000, "{'value':1}");
    cluster.pauseTasks();
    cluster.advanceTime(MessageClient.HOUR_MILLIS);
    cluster.runFor(1_000);
    // A publication purges its channel.
    client.publishMessage("scan", "remote", 20_000, "{'value':2}");
    cluster.resumeTasks();

    assertThat(client.getVariables(key).get("value")).as("the received value").isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publicationWithoutTtlAwaitsEachInstanceOfItsKey(boolean requiresCorrelation) {
    List<Long> keys = new ArrayList<>();
    for (String processId : List.of("first", "second", "third")) {
      client.deployResource(createProcess(processId, connectItems(START, DELAY, WAIT, RECEIVED)));
      keys.add(client.createInstance(processId, "k", "{'key':'k'}"));
    }
    // No tick follows, so the index has not found the timers.
    cluster.nowMillis += 20_000;
    Request.Builder request = client.createPublishRequest("scan", "k", 0, "{}");
    request.getPublishMessageBuilder().setRequireCorrelation(requiresCorrelation);
    client.sendAndExpectOk(request);

    assertThat(keys)
        .allSatisfy(key -> assertThat(client.getActiveElementIds(key)).containsExactly("received"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void publicationWithoutTtlAwaitsTheRemainingStepsOfATimer(String fault) {
    long key = startSteps("k", 2_000);
    beginTimerStep(fault);
    long callId = client.submitHeldRequest(client.createPublishRequest("scan", "k", 0, "{}"));
    runTasksSlowlyUntilAnswered(callId);
    cluster.resumeTasks();

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @ParameterizedTest
  @CsvSource({
    "k, 11001, received",
    "remote, 11001, received",
    "k, 11000, wait",
    "remote, 11000, wait"
  })
  void waitBeginsAtTheSecondOfTwoOverdueDates(String key, long ttlMillis, String expectedId) {
    assertThat(runTwoOverdueTimers(key, 11_000, ttlMillis)).containsExactly(expectedId);
  }

  @Test
  void waitBehindAPastDateBeginsWhenTheTimerBeforeItWasDue() {
    assertThat(runTwoOverdueTimers("k", 5_000, 11_000))
        .as("elements after the outage")
        .containsExactly("received");
  }

  @Test
  void waitBehindAZeroDurationBeginsWhenTheTimerBeforeItWasDue() {
    String timer = createTimer("timeDuration", "PT0S");

    assertThat(runOutageWithSecondTimer(timer, "{'key':'k'}", "k", 11_000))
        .as("elements after the outage")
        .containsExactly("received");
  }

  @ParameterizedTest
  @CsvSource({"1, 10000, wait", "16, 10001, received", "16, 10000, wait"})
  void zeroDurationsPassOnExactlyTheDueTime(int timerCount, long ttlMillis, String expectedId) {
    long key = startZeroDurations(timerCount);
    client.publishMessage("scan", "k", ttlMillis, "{}");
    cluster.nowMillis += 60_000;
    for (int round = 0; round < 20; round++) {
      restartPartitions();
      cluster.runFor(40);
    }

    assertThat(client.getActiveElementIds(key)).containsExactly(expectedId);
  }

  @Test
  void seventeenZeroDurationsPassOnTheDueTime() {
    long key = startZeroDurations(17);
    client.publishMessage("scan", "k", 10_001, "{}");
    cluster.nowMillis += 60_000;
    cluster.runFor(2_000);

    assertThat(client.getActiveElementIds(key))
        .as("elements after 17 zero durations")
        .containsExactly("received");
  }

  @Test
  void publicationWithoutTtlAwaitsAZeroDurationBehindAnOverdueTimer() {
    long key = startZeroDurations(2);
    cluster.pauseTasks();
    cluster.nowMillis += 20_000;
    long callId = client.submitRequest(client.createPublishRequest("scan", "k", 0, "{}"), 0);
    runTasksSlowlyUntilAnswered(callId);
    cluster.resumeTasks();
    cluster.runFor(1_000);

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  /** The first instance is in the key's mailbox, and a page of the gate has 32 others. */
  @ParameterizedTest
  @ValueSource(ints = {32, 33, 40, 500})
  void publicationWithoutTtlAwaitsTheLastOfManyInstancesOfItsKey(int idleCount) {
    client.deployResource(createProcess("idle", connectItems(START, RECEIVED)));
    for (int index = 0; index < idleCount; index++) {
      client.createInstance("idle", "k", "{}");
    }
    long key = startZeroDurations(0);
    cluster.nowMillis += 20_000;

    client.publishMessage("scan", "k", 0, "{}");
    cluster.runFor(1_000);

    assertThat(client.getActiveElementIds(key))
        .as("elements of the last instance")
        .containsExactly("received");
  }

  @Test
  void publicationWithoutTtlAwaitsTheMailboxInstanceBehindManyOthers() {
    long key = startZeroDurations(0);
    client.deployResource(createProcess("idle", connectItems(START, RECEIVED)));
    for (int index = 0; index < 64; index++) {
      client.createInstance("idle", "k", "{}");
    }
    cluster.nowMillis += 20_000;

    client.publishMessage("scan", "k", 0, "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @Test
  void otherKeysAndNamesDoNotAwaitTheStepsOfATimer() {
    startSteps("k", 20_000);
    beginTimerStep("none");
    publishUnrelatedMessages();

    assertThat(cluster.countRecords()).containsKey(RecordKind.STEP_QUEUE_PAGE);
  }

  @Test
  void otherKeysAndNamesDoNotAwaitAHeldTimer() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, createNode("receiveTask", "receive messageRef='scan'")),
            connectItems(createBoundary("timeout", "receive", true, TIMER), WAIT)));
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    client.createHeldInstance(PROCESS, "k", "{'key':'remote'}");
    cluster.runFor(20_000);

    publishUnrelatedMessages();
  }

  @Test
  void publicationDoesNotAwaitTheTimersOfOtherKeysInItsSlot() {
    client.deployResource(createProcess(PROCESS, connectItems(START, DELAY, WAIT, RECEIVED)));
    String otherKey = findOtherKeyInSlot();
    for (int index = 0; index < 2_000; index++) {
      client.createInstance(PROCESS, otherKey, "{'key':'" + otherKey + "'}");
    }
    long key = client.createInstance(PROCESS, "k", "{'key':'k'}");
    cluster.pauseTasks();
    cluster.advanceTime(20_000);
    publishPromptly("scan", "k", 0);
    cluster.resumeTasks();

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @Test
  void loopsOverAPastDateStarveNoPublication() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createNode("exclusiveGateway", "again"),
                createNode("receiveTask", "receive messageRef='scan'")),
            connectItems(
                createBoundary(
                    "past", "receive", true, createTimer("timeDate", "2020-01-01T00:00:00Z")),
                "again")));
    for (int index = 0; index < 3; index++) {
      client.createInstance(PROCESS, "k", "{'key':'k'}");
    }

    client.publishMessage("scan", "k", 0, "{}");
  }

  private long startSteps(String correlationKey, int count) {
    return deployAndStart(
        "{'key':'%s','items':%s}".formatted(correlationKey, formatRange(count)),
        connectItems(START, DELAY, STEPS, WAIT, RECEIVED));
  }

  private long startZeroDurations(int timerCount) {
    List<String> items = new ArrayList<>(List.of(START, DELAY));
    for (int index = 0; index < timerCount; index++) {
      items.add(createCatch("zero" + index, createTimer("timeDuration", "PT0S")));
    }
    items.addAll(List.of(WAIT, RECEIVED));
    return deployAndStart("{'key':'k'}", connectItems(items.toArray(String[]::new)));
  }

  private List<String> runTwoOverdueTimers(String key, long dateDelayMillis, long ttlMillis) {
    Instant due = Instant.ofEpochMilli(cluster.nowMillis + dateDelayMillis);
    String variables = "{'key':'%s','due':'%s'}".formatted(key, due);
    return runOutageWithSecondTimer(
        createTimer("timeDate", "=date and time(due)"), variables, key, ttlMillis);
  }

  /** Returns the active elements after an outage that covers both timers. */
  private List<String> runOutageWithSecondTimer(
      String timer, String variables, String key, long ttlMillis) {
    client.deployResource(
        createProcess(
            PROCESS, connectItems(START, DELAY, createCatch("second", timer), WAIT, RECEIVED)));
    long instanceKey = client.createInstance(PROCESS, "k", variables);
    client.publishMessage("scan", key, ttlMillis, "{}");
    cluster.nowMillis += 60_000;
    restartPartitions();
    cluster.runFor(1_000);
    return client.getActiveElementIds(instanceKey);
  }

  private void publishUnrelatedMessages() {
    publishPromptly("scan", findOtherKeyInSlot(), 0);
    publishPromptly("stop", "k", 0);
    publishPromptly("scan", "k", 60_000);
  }

  private void publishPromptly(String name, String correlationKey, long ttlMillis) {
    long callId =
        client.submitRequest(client.createPublishRequest(name, correlationKey, ttlMillis, "{}"), 0);
    for (int round = 0; round < 10; round++) {
      cluster.runPausedTasksOnce();
    }
    assertThat(cluster.responses).containsKey(callId);
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
  }

  private static String findOtherKeyInSlot() {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(Integer::toString)
        .filter(key -> Slots.getSlotOfCorrelationKey(key) == Slots.getSlotOfCorrelationKey("k"))
        .findFirst()
        .orElseThrow();
  }
}
