package io.tierflow.engine;

import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An outage that delays a timer does not change which messages the steps behind it take. */
class LateTimerTest extends EngineFixture {
  private static final long HOUR_MILLIS = MessageClient.HOUR_MILLIS;
  private static final String DELAY = createCatch("delay", createTimer("timeDuration", "PT10S"));
  private static final String WAIT = createCatch("wait", createMessage("scan"));
  private static final String RECEIVED = createTask("received");
  private static final String LATE = createTask("late");
  private static final String LAST_WAIT = createCatch("last", createMessage("stop"));
  private static final String TWO_KEYS = "{'key':'k','otherKey':'remote'}";
  private static final String REMOTE_WAIT =
      createNode(
          "receiveTask",
          "remoteWait messageRef='stop'",
          Models.createExtensions(Models.createMappings("input key=otherKey")));

  private final long startMillis = cluster.nowMillis;

  @ParameterizedTest
  @CsvSource({"10001, 1", "10000, 0"})
  void waitBehindAStartTimerBeginsWhenItWasDue(long ttlMillis, int expectedCount) {
    String start = createNode("startEvent", "start", createDate(10_000));
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(start, Models.createScript("setKey", "key", "=\"k\""), WAIT, RECEIVED)));
    client.publishMessage("scan", "k", ttlMillis, "{}");
    runOutage();

    assertThat(client.activateJobs("received")).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "k, 11001, received",
    "k, 11000, wait",
    "remote, 11001, received",
    "remote, 11000, wait"
  })
  void dateBehindABufferedMessageKeepsItsTime(String key, long ttlMillis, String expectedId) {
    long instanceKey =
        deployAndStart(
            formatKey(key),
            connectItems(
                START,
                DELAY,
                createCatch("first", createMessage("stop")),
                createCatch("second", createDate(11_000)),
                WAIT,
                RECEIVED));
    client.publishMessage("stop", key, HOUR_MILLIS, "{}");
    client.publishMessage("scan", key, ttlMillis, "{}");
    runOutage();

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @ParameterizedTest
  @CsvSource({"10001, 10001, 1, 1", "10001, 10000, 1, 0", "10000, 10001, 0, 0"})
  void successorStartsWhenTheTimerWasDue(
      long startTtlMillis, long ttlMillis, int instanceCount, int jobCount) {
    startLockHolder();
    publishStart("end", startTtlMillis);
    publishStart("wait", startTtlMillis);
    client.publishMessage("scan", "k", ttlMillis, "{}");
    runOutage();

    assertThat(client.findInstances("k")).hasSize(instanceCount);
    assertThat(client.activateJobs("received")).hasSize(jobCount);
    client.findInstances("k").forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  @Test
  void successorDoesNotStartBeforeItsMessageWasPublished() {
    startLockHolder();
    client.publishMessage("scan", "k", 15_000, "{}");
    cluster.nowMillis += 20_000;
    publishStart("wait", 1_000);
    runOutage();

    assertThat(client.getActiveElementIds(client.findInstances("k").getFirst()))
        .containsExactly("wait");
  }

  @Test
  void waitBehindAThrownSignalBeginsWhenTheTimerWasDue() {
    String thrower = createNode("intermediateThrowEvent", "throw", SIGNAL);
    long key = deployAndStart(formatKey("k"), connectItems(START, DELAY, thrower, WAIT, RECEIVED));
    client.publishMessage("scan", "k", 16_000, "{}");
    runOutage();

    assertThat(client.getActiveElementIds(key))
        .as("elements after the throw")
        .containsExactly("received");
  }

  @ParameterizedTest
  @CsvSource({
    "k, 0, received",
    "k, 12000, received",
    "k, 12001, late",
    "remote, 0, received",
    "remote, 12000, received",
    "remote, 12501, late"
  })
  void boundaryTimerPrecedesALaterMessage(String key, long publishMillis, String expectedId) {
    long instanceKey =
        deployAndStart(
            formatKey(key),
            connectItems(START, createSubProcess("window", DELAY, WAIT), RECEIVED),
            connectItems(createBoundary("deadline", "window", true, createDate(12_000)), LATE));
    publishAt(publishMillis, "scan", key);
    // A slow delivery does not make its message later.
    cluster.minDelayMillis = 3_000;
    runOutage();
    cluster.runFor(30_000);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"k", "remote"})
  void messageThatATimerHasPrecededStaysBuffered(String key) {
    long instanceKey =
        deployAndStart(
            formatKey(key),
            connectItems(START, DELAY, createSubProcess("window", WAIT), RECEIVED),
            connectItems(createBoundary("deadline", "window", true, createDate(12_000)), LATE));
    publishAt(15_000, "scan", key);
    runOutage();
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("late");

    long nextKey = deployAndStart(formatKey(key), connectItems(START, WAIT, RECEIVED));
    assertThat(client.getActiveElementIds(nextKey)).containsExactly("received");
  }

  @ParameterizedTest
  @CsvSource({"k", "remote"})
  void messageFollowsATimerThatDoesNotEndItsWait(String key) {
    long instanceKey =
        deployAndStart(
            formatKey(key),
            connectItems(START, createSubProcess("window", DELAY, WAIT), RECEIVED),
            connectItems(
                createBoundary("reminder", "window", false, createTimer("timeCycle", "R/PT12S")),
                LATE));
    publishAt(15_000, "scan", key);
    runOutage();

    assertThat(client.getActiveElementIds(instanceKey))
        .containsExactlyInAnyOrder("late", "received");
  }

  @ParameterizedTest
  @CsvSource({"5000, received", "11000, received", "13000, late"})
  void secondTimerIsOrderedByItsOwnTime(long dateMillis, String expectedId) {
    String second = createCatch("second", createDate(dateMillis));
    long instanceKey =
        deployAndStart(
            "{}",
            connectItems(START, createSubProcess("window", DELAY, second), RECEIVED),
            connectItems(createBoundary("deadline", "window", true, createDate(12_000)), LATE));
    runOutage();

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @Test
  void loopOverOverdueDatesRunsUntilItsDeadline() {
    String date =
        "=date and time(\"%s\") + duration(\"PT1S\") * round"
            .formatted(Instant.ofEpochMilli(startMillis));
    String window =
        createSubProcess(
            "window",
            createNode("exclusiveGateway", "again"),
            createCatch("next", createTimer("timeDate", date)),
            Models.createScript("increment", "round", "=round + 1"),
            "again");
    long instanceKey =
        deployAndStart(
            "{'round':1}",
            connectItems(START, window),
            connectItems(createBoundary("deadline", "window", true, createDate(3_000_500)), LATE));
    cluster.nowMillis += HOUR_MILLIS;
    runOutage();

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("late");
    assertThat(client.getVariables(instanceKey)).containsEntry("round", "3001");
  }

  @Test
  void lateMessageFiresNoTimerBeforeAnEarlierHeldInput() {
    long instanceKey =
        deployAndStart(
            formatKey("remote"),
            connectItems(START, createTask("other"), WAIT),
            connectItems("start", createTask("work"), RECEIVED),
            connectItems(createBoundary("deadline", "work", true, createDate(12_000)), LATE));
    long jobKey = client.activateJob("work").getLease().getJobKey();
    long otherJobKey = client.activateJob("other").getLease().getJobKey();
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createCompleteRequest(otherJobKey, "{}"));
    client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    publishAt(15_000, "scan", "remote");
    cluster.lossProbability = 0;
    cluster.runFor(2_000);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("received");
  }

  @Test
  void timerPrecedesALaterMessageWhileAnotherKeyIsUndrained() {
    long instanceKey = startWaitsForTwoKeys("wait");
    publishAt(15_000, "scan", "k");
    runOutage();

    assertThat(client.getActiveElementIds(instanceKey))
        .as("elements after the deadline")
        .contains("late");
  }

  @Test
  void timerPrecedesALaterMessageInALargeInstance() {
    requireDefaultBudget();
    deployAndStart(
        "{'key':'k','items':" + IntStream.range(0, 300).boxed().toList() + "}",
        connectItems(START, createSubProcess("window", DELAY, WAIT), RECEIVED),
        connectItems(createBoundary("deadline", "window", true, createDate(12_000)), LATE),
        connectItems(
            "start",
            createNode(
                "serviceTask",
                "each",
                Models.createExtensions(Models.createJobType("each")),
                Models.createLoop(false, "", ""))));
    publishAt(15_000, "scan", "k");
    runOutage();

    assertThat(client.activateJobs("late")).as("jobs after the deadline").hasSize(1);
  }

  @Test
  void lateMessageFiresNoTimerBeforeTheEarlyMessageOfAnotherKey() {
    long instanceKey = startWaitsForTwoKeys("remoteWait");
    publishAt(0, "stop", "remote");
    publishAt(15_000, "scan", "k");
    runOutage();

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("received");
  }

  @ParameterizedTest
  @CsvSource({"20000, 0", "20001, 1"})
  void successorStartsAtTheLatestMessageOfItsPredecessor(long ttlMillis, int instanceCount) {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(createNode("startEvent", "start", createMessage("order")), DELAY, WAIT),
            connectItems("delay", REMOTE_WAIT)));
    client.publishMessage("order", "k", 0, TWO_KEYS);
    client.publishMessage("order", "k", ttlMillis, TWO_KEYS);
    publishInReverseDeliveryOrder();

    assertThat(client.findInstances("k")).hasSize(instanceCount);
  }

  @ParameterizedTest
  @CsvSource({
    "parallelGateway, 20000, last",
    "parallelGateway, 20001, received",
    "inclusiveGateway, 20000, last",
    "inclusiveGateway, 20001, received"
  })
  void waitBehindAJoinBeginsAtItsLatestToken(String joinType, long ttlMillis, String expectedId) {
    long instanceKey =
        deployAndStart(
            TWO_KEYS,
            connectItems(START, DELAY, WAIT, createNode(joinType, "join"), LAST_WAIT, RECEIVED),
            connectItems("delay", REMOTE_WAIT, "join"));
    client.publishMessage("stop", "k", ttlMillis, "{}");
    publishInReverseDeliveryOrder();

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"20000, last", "20001, received"})
  void waitBehindASubProcessBeginsAtItsLatestMessage(long ttlMillis, String expectedId) {
    String window =
        createNode(
            "subProcess",
            "window",
            connectItems(createNode("startEvent", "windowStart"), DELAY, WAIT),
            connectItems("delay", REMOTE_WAIT));
    String pastDate = createCatch("pastDate", createDate(1_000));
    long instanceKey =
        deployAndStart(TWO_KEYS, connectItems(START, window, pastDate, LAST_WAIT, RECEIVED));
    client.publishMessage("stop", "k", ttlMillis, "{}");
    publishInReverseDeliveryOrder();

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @ParameterizedTest
  @CsvSource({"20000, 0", "20001, 1"})
  void calledProcessBehindAJoinBeginsAtItsLatestToken(long ttlMillis, int jobCount) {
    client.deployResource(createProcess("child", connectItems(START, LAST_WAIT, RECEIVED)));
    String call =
        createNode(
            "callActivity",
            "call",
            Models.createExtensions("<zeebe:calledElement processId='child'/>"));
    deployAndStart(
        TWO_KEYS,
        connectItems(START, DELAY, WAIT, createNode("parallelGateway", "join"), call),
        connectItems("delay", REMOTE_WAIT, "join"));
    client.publishMessage("stop", "k", ttlMillis, "{}");
    publishInReverseDeliveryOrder();

    assertThat(client.activateJobs("received")).hasSize(jobCount);
  }

  @ParameterizedTest
  @CsvSource({"12000, last", "12001, received"})
  void waitBesideAJoinBeginsAtItsOwnMessage(long ttlMillis, String expectedId) {
    long instanceKey =
        deployAndStart(
            TWO_KEYS,
            connectItems(START, DELAY, WAIT, createNode("parallelGateway", "join")),
            connectItems("delay", REMOTE_WAIT, "join"),
            connectItems("remoteWait", createNode("task", "detour"), LAST_WAIT, RECEIVED));
    client.publishMessage("stop", "k", ttlMillis, "{}");
    publishInReverseDeliveryOrder();

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @ParameterizedTest
  @CsvSource({"k", "remote"})
  void overdueTimersBeforeABufferedMessageWaitForNoResend(String key) {
    StringBuilder reminders = new StringBuilder(createTask("remind"));
    for (int index = 0; index < 40; index++) {
      String date = createDate(11_000 + index);
      reminders.append(
          connectItems(createBoundary("reminder" + index, "wait", false, date), "remind"));
    }
    long instanceKey =
        deployAndStart(
            formatKey(key),
            connectItems(
                START, DELAY, createNode("receiveTask", "wait messageRef='scan'"), RECEIVED),
            reminders.toString());
    publishAt(15_000, "scan", key);
    runOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
    assertThat(client.getActiveElementIds(instanceKey)).filteredOn("remind"::equals).hasSize(40);
  }

  @ParameterizedTest
  @CsvSource({"k", "remote"})
  void messageThatExpiresDuringTheOutageFollowsAnEarlierTimer(String key) {
    long instanceKey =
        deployAndStart(
            formatKey(key),
            connectItems(START, createSubProcess("window", DELAY, WAIT), RECEIVED),
            connectItems(createBoundary("reminder", "window", false, createDate(12_000)), LATE));
    cluster.nowMillis += 15_000;
    client.publishMessage("scan", key, 1_000, "{}");
    cluster.minDelayMillis = 700;
    runOutage();
    cluster.runFor(10_000);

    assertThat(client.getActiveElementIds(instanceKey))
        .containsExactlyInAnyOrder("late", "received");
  }

  /** The instance takes the later message first, because that is in its own slot. */
  private void publishInReverseDeliveryOrder() {
    publishAt(12_000, "stop", "remote");
    publishAt(20_000, "scan", "k");
    runOutage();
  }

  private long startWaitsForTwoKeys(String deadlineOwnerId) {
    return deployAndStart(
        TWO_KEYS,
        connectItems(START, DELAY, createNode("receiveTask", "wait messageRef='scan'")),
        connectItems("delay", REMOTE_WAIT, RECEIVED),
        connectItems(createBoundary("deadline", deadlineOwnerId, true, createDate(12_000)), LATE));
  }

  private void startLockHolder() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                createNode("startEvent", "start", createMessage("order")),
                createNode("exclusiveGateway", "split"),
                "=path = \"delay\"",
                DELAY),
            connectItems("split", "=path = \"end\"", Models.END),
            connectItems("split", "=path = \"wait\"", WAIT, RECEIVED)));
    publishStart("delay", 0);
  }

  private void publishStart(String path, long ttlMillis) {
    client.publishMessage("order", "k", ttlMillis, "{'key':'k','path':'" + path + "'}");
  }

  /** No tick precedes the publication, so the timers stay overdue. */
  private void publishAt(long elapsedMillis, String name, String key) {
    cluster.nowMillis = startMillis + elapsedMillis;
    client.publishMessage(name, key, HOUR_MILLIS, "{}");
  }

  private void runOutage() {
    cluster.nowMillis += 60_000;
    restartPartitions();
    cluster.runFor(2_000);
  }

  private String createDate(long elapsedMillis) {
    return createTimer("timeDate", Instant.ofEpochMilli(startMillis + elapsedMillis).toString());
  }

  private static String formatKey(String key) {
    return "{'key':'" + key + "'}";
  }
}
