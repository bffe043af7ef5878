package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An instance that waits for another slot applies its held and buffered inputs by event time. */
class InputOrderTest extends EngineFixture {
  private static final long HOUR_MILLIS = MessageClient.HOUR_MILLIS;
  private static final int REMOTE_SLOT = Slots.getSlotOfCorrelationKey("remote");
  private static final String DELAY = createCatch("delay", createTimer("timeDuration", "PT10S"));
  private static final String REMOTE_WAIT = createWait("remoteWait", "remote");
  private static final String PADDING =
      connectItems(
          "start",
          createNode(
              "serviceTask",
              "idle",
              createExtensions(createJobType("idle")),
              createLoop(false, "", "")));

  private final long startMillis = cluster.nowMillis;

  /** The input arrives at 11 s, the deadline is at 12 s, and the message is published at 15 s. */
  @ParameterizedTest
  @CsvSource({"job, 0", "job, 300", "k, 0", "k, 300", "third, 0"})
  void heldInputPrecedesTheDeadlineThatPrecedesABufferedMessage(String input, int idleCount) {
    String firstInput = input.equals("job") ? createTask("work") : createWait("work", input);
    long instanceKey =
        deployAndStart(
            formatItems(idleCount),
            connectItems(START, DELAY, REMOTE_WAIT, createNote("message")),
            connectItems(
                createBoundary("deadline", "remoteWait", true, createDate(12_000)),
                createNote("deadline")),
            connectItems("start", firstInput, createNote("input"), createTask("last")),
            connectItems(
                createBoundary("timeout", "work", true, createDate(12_000)), createNote("timeout")),
            PADDING);
    Request.Builder request =
        input.equals("job")
            ? client.createCompleteRequest(client.activateJob("work").getLease().getJobKey(), "{}")
            : client.createPublishRequest("scan", input, HOUR_MILLIS, "{}");
    cluster.blockedSlots.add(REMOTE_SLOT);
    runUntil(11_000);
    long queryId = client.submitHeldRequest(createQuery(instanceKey));
    long callId = client.submitHeldRequest(request);
    runUntil(15_000);
    client.publishMessage("scan", "remote", HOUR_MILLIS, "{}");

    cluster.blockedSlots.clear();

    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(client.waitForResponse(queryId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(client.getVariables(instanceKey)).containsEntry("notes", "['input','deadline']");
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @CsvSource({"11001, received", "11000, wait"})
  void waitBehindAHeldCallBeginsAtItsArrival(long ttlMillis, String expectedId) {
    long instanceKey =
        deployAndStart(
            "{}",
            connectItems(START, DELAY, REMOTE_WAIT),
            connectItems(
                "start", createTask("work"), createWait("wait", "k"), createTask("received")));
    long jobKey = client.activateJob("work").getLease().getJobKey();
    client.publishMessage("scan", "k", ttlMillis, "{}");
    cluster.blockedSlots.add(REMOTE_SLOT);
    runUntil(11_000);
    long callId = client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    runUntil(50_000);

    cluster.blockedSlots.clear();
    client.waitForResponse(callId);

    assertThat(client.getActiveElementIds(instanceKey))
        .containsExactlyInAnyOrder("remoteWait", expectedId);
  }

  @Test
  void heldCallHoldsThePurgeWatermarkAtItsArrival() {
    long instanceKey =
        deployAndStart(
            formatItems(20_000),
            connectItems(
                START,
                createTask("work"),
                createScript("each", "last", "=item", createLoop(true, "", ""))),
            connectItems("start", createTask("other")));
    long jobKey = client.activateJob("work").getLease().getJobKey();
    long otherKey = client.activateJob("other").getLease().getJobKey();
    cluster.pauseTasks();
    client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    runTasksSlowlyUntil(() -> cluster.nowMillis >= startMillis + 100);
    client.submitHeldRequest(client.createCompleteRequest(otherKey, "{}"));

    runTasksSlowlyUntil(() -> cluster.nowMillis >= startMillis + 400);

    assertThat(cluster.watermarkMillis).isEqualTo(startMillis + 100);
    cluster.resumeTasks();
    assertThat(client.isRunning(instanceKey)).isFalse();
  }

  /** The second timer's index entry is later than the deadline's, and its event time is earlier. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 300})
  void heldCallPrecedesADeadlineThatFollowsALateTimer(int idleCount) {
    long instanceKey =
        deployAndStart(
            formatItems(idleCount),
            connectItems(START, createCatch("first", createDate(5_000)), REMOTE_WAIT),
            connectItems(
                "start", DELAY, createCatch("second", createDate(11_000)), createNote("second")),
            connectItems("start", createTask("work"), createNote("job")),
            connectItems(
                createBoundary("deadline", "work", true, createDate(13_000)),
                createNote("deadline")),
            PADDING);
    long jobKey = client.activateJob("work").getLease().getJobKey();
    cluster.blockedSlots.add(REMOTE_SLOT);
    runUntil(12_000);
    long callId = client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));
    runUntil(20_000);

    cluster.blockedSlots.clear();
    client.waitForResponse(callId);

    assertThat(client.getVariables(instanceKey)).containsEntry("notes", "['second','job']");
  }

  /** The message at 11 s seems to be the latest input, and the other one is published at 15 s. */
  @Test
  void clockThatIsAheadLetsNoDeadlinePassAnEarlierMessage() {
    long instanceKey =
        deployAndStart(
            formatItems(0),
            connectItems(START, DELAY, REMOTE_WAIT, createNote("message"), createTask("last")),
            connectItems(
                createBoundary("deadline", "remoteWait", true, createDate(12_000)),
                createNote("deadline"),
                "last"),
            connectItems("delay", createWait("wait", "k")));
    cluster.slotCommandInterceptor =
        payload -> {
          SlotCommand command = Records.parseRecord(SlotCommand.parser(), payload);
          return command.getSubscription().getCorrelationKey().equals("remote")
                  && (command.hasDelivery() || command.hasBufferedFromMillis())
              ? SlotCommandTimes.shiftTimes(command, HOUR_MILLIS).toByteString()
              : payload;
        };
    cluster.nowMillis += 11_000;
    client.publishMessage("scan", "remote", HOUR_MILLIS, "{}");
    cluster.nowMillis += 4_000;
    client.publishMessage("scan", "k", HOUR_MILLIS, "{}");

    cluster.advanceTime(60_000);

    assertThat(client.getVariables(instanceKey)).containsEntry("notes", "['message']");
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("last");
  }

  /** A resend takes 500 ms. */
  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void bufferedMessagesOfManyKeysFollowEachOtherWithoutResends(int keyCount) {
    String mappings = createMappings("input key=string(item)", "output value=value");
    long instanceKey =
        deployAndStart(
            formatItems(keyCount),
            connectItems(
                START,
                DELAY,
                createNode(
                    "subProcess",
                    "each",
                    createLoop(false, "", ""),
                    connectItems(
                        createNode("startEvent", "eachStart"),
                        createNode(
                            "receiveTask", "wait messageRef='scan'", createExtensions(mappings)),
                        createScript("note", "notes", "=append(notes, item)"))),
                createTask("last")));
    List<Integer> order = new ArrayList<>(IntStream.range(0, keyCount).boxed().toList());
    Collections.shuffle(order, new Random(3));
    cluster.nowMillis += 20_000;
    for (int item : order) {
      cluster.nowMillis += 1_000;
      client.publishMessage("scan", Integer.toString(item), HOUR_MILLIS, "{}");
    }
    long resumeMillis = cluster.nowMillis;

    String notes = client.getVariables(instanceKey).get("notes");

    assertThat(notes).isEqualTo(order.toString().replace(" ", ""));
    assertThat(cluster.nowMillis - resumeMillis).isLessThan(100);
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.TREE_NODE);
  }

  /** A channel stores only 128 of its undrained subscribers, and 300 are too many to load. */
  @ParameterizedTest
  @CsvSource({"k, 100", "k, 300", "remote, 300"})
  void manyWaitsForOneKeyTakeItsLateMessages(String key, int waitCount) {
    String waits =
        createNode(
            "receiveTask",
            "wait messageRef='scan'",
            createExtensions(createMappings("input key=\"" + key + "\"")),
            createLoop(false, "", ""));
    long instanceKey =
        deployAndStart(
            formatItems(waitCount), connectItems(START, DELAY, waits, createTask("last")));
    for (int index = 0; index < waitCount; index++) {
      cluster.nowMillis += index % 50 == 0 ? 20_000 : 0;
      client.publishMessage("scan", key, HOUR_MILLIS, "{}");
    }

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("last");
  }

  /** The first instance defers the message, so the others stay undrained. */
  @Test
  void lateOpenBehindManyUndrainedSubscribersLeavesNoRecord() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, DELAY, REMOTE_WAIT),
            connectItems("delay", createWait("wait", "third"))));
    List<Long> instanceKeys =
        IntStream.range(0, 130).mapToObj(_ -> client.createInstance(PROCESS, "k", "{}")).toList();
    cluster.nowMillis += 20_000;
    client.publishMessage("scan", "third", HOUR_MILLIS, "{}");
    cluster.blockedSlots.add(REMOTE_SLOT);
    cluster.runFor(1_000);
    long endedKey = Keys.createKey(Keys.getSlot(instanceKeys.getFirst()), 1);
    SlotCommand.Builder open = SlotCommand.newBuilder().setSentAtMillis(cluster.nowMillis);
    open.getOpenBuilder().setWaitStartMillis(cluster.nowMillis);
    open.getSubscriptionBuilder()
        .setKey(endedKey)
        .setName("scan")
        .setCorrelationKey("third")
        .setProcessId(PROCESS)
        .getInstanceBuilder()
        .setInstanceKey(endedKey);

    int slot = Slots.getSlotOfCorrelationKey("third");
    cluster.getOwner(slot).sendSlotCommand(slot, open.build().toByteString());
    cluster.runPending();
    cluster.blockedSlots.clear();

    instanceKeys.forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40, 300})
  void earliestPastDateOfManyElementsFiresFirst(int itemCount) {
    long instanceKey =
        deployAndStart(
            formatItems(itemCount),
            connectItems(START, createPastDates("each", ""), createTask("last")));

    assertThat(client.getVariables(instanceKey).get("notes"))
        .isEqualTo(
            IntStream.range(0, itemCount).boxed().toList().reversed().toString().replace(" ", ""));
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.TREE_NODE);
  }

  /** The first loop ends at its first timer, and the removal of its elements takes many tasks. */
  @Test
  void terminatedLateTimersHideNoLiveOne() {
    String ended = createPastDates("ended", "=true").replace("2020-", "2010-");
    long instanceKey =
        deployAndStart(
            formatItems(300),
            connectItems(START, ended),
            connectItems("start", createPastDates("each", ""), createTask("last")));

    assertThat(client.getVariables(instanceKey).get("notes"))
        .isEqualTo(
            IntStream.range(0, 300)
                .boxed()
                .toList()
                .reversed()
                .toString()
                .replace(" ", "")
                .replace("[", "[299,"));
    client.cancelInstance(instanceKey);
    cluster.assertNoRecordRemains();
  }

  /** Returns a parallel loop in which a higher item waits for an earlier date. */
  private static String createPastDates(String id, String completionCondition) {
    String date = "=date and time(\"2020-01-01T00:00:00Z\") - duration(\"PT1S\") * item";
    return createNode(
        "subProcess",
        id,
        createLoop(false, "", completionCondition),
        connectItems(
            createNode("startEvent", id + "Start"),
            createCatch(id + "Date", createTimer("timeDate", date)),
            createScript(id + "Note", "notes", "=append(notes, item)")));
  }

  private Request.Builder createQuery(long instanceKey) {
    Request.Builder query = client.startRequestForKey(instanceKey).clearRequestId();
    query.getGetInstanceBuilder().setInstanceKey(instanceKey);
    return query;
  }

  private void runUntil(long elapsedMillis) {
    cluster.runFor(startMillis + elapsedMillis - cluster.nowMillis);
  }

  private String createDate(long elapsedMillis) {
    return createTimer("timeDate", Instant.ofEpochMilli(startMillis + elapsedMillis).toString());
  }

  private static String createWait(String id, String key) {
    return createNode(
        "receiveTask",
        id + " messageRef='scan'",
        createExtensions(createMappings("input key=\"" + key + "\"")));
  }

  private static String createNote(String text) {
    return createScript(text + "Note", "notes", "=append(notes, \"" + text + "\")");
  }

  private static String formatItems(int itemCount) {
    return "{'notes':[],'items':" + formatRange(itemCount) + "}";
  }
}
