package io.tierflow.engine;

import static io.tierflow.engine.Models.ERROR;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createEnd;
import static io.tierflow.engine.Models.createEventSubProcess;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.codec.Records;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.ConfirmHit;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message without a TTL follows the overdue timer of an instance that another key has placed. */
class AnnouncedWaitTest extends AnnouncementFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "flow",
        "boundary",
        "cycle",
        "gateway",
        "eventSubProcess",
        "scopeEnd",
        "pastDate",
        "error",
        "nextBoundary",
        "inclusiveJoin"
      })
  void publicationWaitsForTheTimerOfAnUnavailableInstance(String shape) {
    deployAndStart(VARIABLES, createModel(shape));

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void eachFiringOfACycleIsAnnouncedAndTheLastIsWithdrawn() {
    deployAndStart(VARIABLES, createModel("cycle"));
    publishDuringOutage();
    publishDuringOutage();
    assertThat(client.activateJobs("received")).hasSize(2);

    cluster.pauseTasks();
    cluster.nowMillis += 60_000;

    assertThat(isAnsweredAtOnce("scan", "remote")).isTrue();
  }

  @Test
  void onlyAnOverdueTimerOfItsNameAndKeyDelaysAPublication() {
    deployAndStart(VARIABLES, PATH);
    cluster.pauseTasks();
    cluster.nowMillis += 9_999;
    assertThat(isAnsweredAtOnce("scan", "remote")).isTrue();

    cluster.nowMillis += 1;

    assertThat(isAnsweredAtOnce("stop", "remote")).isTrue();
    assertThat(isAnsweredAtOnce("scan", "other")).isTrue();
    assertThat(isAnsweredAtOnce("scan", "remote")).isFalse();
  }

  @Test
  void timerThatBeganLaterAndIsDueEarlierDelaysThePublication() {
    String delay = createCatch("delay", createTimer("timeDuration", "=delay"));
    deployAndStart("{'key':'remote','delay':'PT1H'}", connectItems(START, delay, WAIT, RECEIVED));
    client.createInstance(PROCESS, "k", "{'key':'remote','delay':'PT10S'}");

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void announcementIsNoWaitAndEndsWithItsInstance() {
    String setKey = createScript("setKey", "key", "=\"remote\"");
    long key = deployAndStart("{'key':'k'}", connectItems(START, setKey, DELAY, WAIT, RECEIVED));
    assertThat(searchRemoteKey()).isEmpty();
    ConfirmHit hit = ConfirmHit.newBuilder().setKey(key).setCorrelationKey("remote").build();
    Request.Builder confirmation = client.startRequestForKey(key).clearRequestId();
    assertThat(client.sendRequest(confirmation.setConfirmHit(hit)).getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);

    client.cancelInstance(key);

    cluster.assertNoRecordRemains();
  }

  @Test
  void searchHitHasOnlyTheWaitAmongSpilledAnnouncements() {
    String timers =
        createNode(
            "subProcess",
            "each",
            Models.createLoop(false, "", ""),
            connectItems(createNode("startEvent", "eachStart"), DELAY, WAIT));
    String stop = createCatch("stopped", createMessage("stop"));
    deployAndStart(
        "{'key':'remote','items':" + formatRange(150) + "}",
        connectItems(START, createNode("parallelGateway", "fork"), timers)
            + connectItems("fork", stop));
    cluster.runFor(1_000);

    assertThat(searchRemoteKey()).map(ConfirmHit::getSubscriptionKeysCount).containsExactly(1);
  }

  @Test
  void timerOfAPartitionWhoseClockIsBehindDelaysNoPublicationBeforeItIsDue() {
    cluster.slotCommandInterceptor =
        payload -> {
          SlotCommand command = Records.parseRecord(SlotCommand.parser(), payload);
          return SlotCommandTimes.shiftTimes(command, command.hasOpen() ? -600_000 : 0)
              .toByteString();
        };
    deployAndStart(VARIABLES, PATH);
    cluster.runFor(100);

    assertThat(isAnsweredAtOnce("scan", "remote")).isTrue();

    publishDuringOutage();
    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void previousFeatureLevelAnnouncesNothing() {
    cluster.featureLevel = 4;
    deployAndStart(VARIABLES, PATH);
    cluster.pauseTasks();
    cluster.nowMillis += 20_000;

    assertThat(isAnsweredAtOnce("scan", "remote")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"script", "mapping", "item", "loop", "secondTimer", "sameText", "call", "return"})
  void publicationWaitsForATimerWhoseStepComputesTheKey(String shape) {
    deployAndStart("{'key':'k','items':['remote'],'n':0}", createComputingModel(shape));
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs behind the computed key").hasSize(1);
  }

  @Test
  void changesShareThePendingTrialOfATimer() {
    String copy = createScript("copy", "key", "=next");
    long key = deployAndStart("{'next':'k'}", connectItems(START, DELAY, copy, WAIT, RECEIVED));
    cluster.runFor(100);
    cluster.pauseTasks();

    for (int index = 0; index < 20; index++) {
      client.setVariables(key, "{'next':'key" + index + "'}");
    }

    assertThat(cluster.countRecords().get(RecordKind.DUE_TASK)).isLessThanOrEqualTo(3);
  }

  @Test
  void backlogOfTrialsDelaysNoTimer() {
    String distant = createCatch("delay", createTimer("timeDuration", "P30D"));
    client.deployResource(
        createProcess("distant", connectItems(START, distant, SET_KEY, WAIT, RECEIVED)));
    String near = createCatch("delay", createTimer("timeDuration", "PT0.2S"));
    long key = deployAndStart("{}", connectItems(START, near, RECEIVED));
    cluster.pauseTasks();
    for (int index = 0; index < 1_000; index++) {
      client.createInstance("distant", "k", "{'key':'k'}");
    }
    cluster.nowMillis += 200;

    for (int round = 0; round < 10; round++) {
      cluster.advanceTime(MemoryCluster.TICK_MILLIS);
      cluster.runPausedTasksOnce();
    }

    assertThat(cluster.countRecords().get(RecordKind.DUE_TASK))
        .as("entries of 1,000 timers and of their pending trials")
        .isGreaterThan(1_500);
    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 3_600})
  void trialThatARestartHasLostRunsAfterASecond(int waitSeconds) {
    cluster.pauseTasks();
    deployAndStart(
        "{'key':'k'}", createComputingModel("script").replace("PT10S", "PT" + waitSeconds + "S"));
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.resumeTasks();
    cluster.runFor(1_100);
    cluster.nowMillis += (waitSeconds - 10) * 1_000L;

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void trialLeavesNoEffect() {
    String fork = createNode("parallelGateway", "fork");
    long key =
        deployAndStart(
            "{'key':'k'}",
            connectItems(START, DELAY, SET_KEY, fork, WAIT),
            connectItems("fork", RECEIVED));
    client.publishMessage("scan", "k", 1_000, "{}");
    cluster.runFor(2_000);

    assertThat(client.getActiveElementIds(key)).containsExactly("delay");
    assertThat(client.getVariables(key)).containsEntry("key", "'k'");
    assertThat(client.activateJobs("received")).isEmpty();
    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void variableThatChangesWhileTheTimerRunsIsAnnounced(boolean isComputed) {
    String copy = createScript("copy", "key", "=next");
    long key =
        deployAndStart(
            isComputed ? "{'key':'k','next':'old'}" : "{'key':'old'}",
            isComputed ? connectItems(START, DELAY, copy, WAIT, RECEIVED) : PATH);
    client.setVariables(key, isComputed ? "{'next':'remote'}" : VARIABLES);
    cluster.runFor(100);

    publishDuringOutage(() -> assertThat(isAnsweredAtOnce("scan", "old")).isTrue());

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void previousFeatureLevelRunsNoTrial() {
    cluster.featureLevel = 4;
    long key = deployAndStart("{'key':'k'}", createComputingModel("script"));
    client.setVariables(key, "{'key':'other'}");
    cluster.runFor(100);
    cluster.pauseTasks();
    cluster.nowMillis += 20_000;

    assertThat(isAnsweredAtOnce("scan", "remote")).isTrue();
  }

  @Test
  void dateThatAStepOfTheCalendarMakesDueDelaysThePublication() {
    String date = Instant.ofEpochMilli(cluster.nowMillis + 3_600_000).toString();
    String delay = createCatch("delay", createTimer("timeDate", date));
    deployAndStart(VARIABLES, connectItems(START, delay, WAIT, RECEIVED));
    cluster.runFor(100);
    cluster.timeOffset = TimeOffset.newBuilder().setMillis(-3_590_000).build();
    int slot = Slots.getSlotOfCorrelationKey("k");
    cluster.getOwner(slot).dateReviewSlots.set(slot);
    cluster.getOwner(slot).engine.onTimeOffsetsChanged();
    cluster.runFor(1_000);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  /** The key's slot has the same inputs as without the instance, and no answer awaits them. */
  @Test
  @ExpectedFailure(message = "jobs behind the lost announcement")
  void publicationWaitsForATimerWhoseAnnouncementIsLostInTheOutage() {
    cluster.lossProbability = 1;
    deployAndStart(VARIABLES, PATH);

    publishDuringOutage(() -> cluster.lossProbability = 0);

    assertThat(client.activateJobs("received")).as("jobs behind the lost announcement").hasSize(1);
  }

  @Test
  void variableThatOnlyTheCalledProcessReadsIsAnnounced() {
    client.deployResource(createProcess("called", connectItems(START, WAIT, RECEIVED)));
    long key = deployAndStart("{'key':'old'}", connectItems(START, DELAY, CALL));
    cluster.runFor(100);
    client.setVariables(key, VARIABLES);
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void variableThatOnlyTheCallingProcessReadsIsAnnounced() {
    client.deployResource(
        createProcess(
            "called", connectItems(START, DELAY), connectItems("start", createTask("work"))));
    deployAndStart("{'key':'old'}", connectItems(START, CALL, WAIT, RECEIVED));
    cluster.runFor(100);
    client.completeJob(client.activateJob("work"), VARIABLES);
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void publicationWaitsForACalledTimerWhoseCallersOtherTokenFollowsItsTrial() {
    client.deployResource(createProcess("called", connectItems(START, DELAY)));
    deployAndStart(
        VARIABLES,
        connectItems(START, CALL, createNode("parallelGateway", "join"), WAIT, RECEIVED),
        connectItems("start", createTask("work"), "join"));
    cluster.runFor(100);
    client.completeJob(client.activateJob("work"), "{}");
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs behind the caller's join").hasSize(1);
  }

  @Test
  void publicationWaitsForTheTimerOfAnItemWhoseSiblingEndsAfterItsTrial() {
    assertPublicationWaitsForAnItemsTimer("[1,2]");
  }

  @Test
  void publicationWaitsForTheTimerOfTheOnlyItem() {
    assertPublicationWaitsForAnItemsTimer("[1]");
  }

  /** Only the first item's job stays open, until its timer interrupts it. */
  private void assertPublicationWaitsForAnItemsTimer(String items) {
    String body =
        connectItems(createNode("startEvent", "itemStart"), createTask("work"))
            + createBoundary("late", "work", true, TIMER);
    String loop = createNode("subProcess", "each", Models.createLoop(false, "", ""), body);
    deployAndStart(
        "{'key':'k','items':" + items + "}", connectItems(START, loop, SET_KEY, WAIT, RECEIVED));
    cluster.runFor(100);
    client.activateJobs("work").stream().skip(1).forEach(job -> client.completeJob(job, "{}"));
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs behind the multi-instance").hasSize(1);
  }

  @Test
  void variableThatChangesInTheCallerIsAnnounced() {
    client.deployResource(createProcess("called", connectItems(START, DELAY)));
    String call = CALL.replace("'called'", "'called' propagateAllChildVariables='false'");
    long key = deployAndStart("{'key':'old'}", connectItems(START, call, WAIT, RECEIVED));
    cluster.runFor(100);
    client.setVariables(key, VARIABLES);
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 2", "false, 40", "true, 40", "true, 150"})
  void publicationWaitsForTheTimerOfTheLastItem(boolean isCall, int itemCount) {
    startItems(isCall, itemCount, "");
    completeItems(itemCount - 1);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void endOfAnItemRepeatsNoTrialWhileSeveralRemain() {
    startItems(true, 20, "");
    LeasedJob job = client.activateJobs("work").getFirst();
    cluster.pauseTasks();
    int taskCount = cluster.countRecords().get(RecordKind.DUE_TASK);

    client.completeJob(job, "{'result':1}");

    assertThat(cluster.countRecords().get(RecordKind.DUE_TASK)).isLessThan(taskCount + 5);
  }

  @Test
  void publicationWaitsForATimerWhoseStepStartsACompensation() {
    String compensate = "<compensateEventDefinition/>";
    deployAndStart(
        VARIABLES,
        connectItems(
            START,
            createNode("task", "book"),
            DELAY,
            createNode("intermediateThrowEvent", "throw", compensate)),
        createBoundary("boundary", "book", true, compensate),
        createNode(
            "subProcess",
            "undo isForCompensation='true'",
            connectItems(createNode("startEvent", "undoStart"), WAIT, RECEIVED)),
        "<association id='association' sourceRef='boundary' targetRef='undo'/>");
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void publicationWaitsForATimerBeforeAJoinWhoseOtherTokenFollowsItsTrial() {
    String join = createNode("parallelGateway", "join");
    deployAndStart(
        "{'key':'k'}",
        connectItems(START, DELAY, join, SET_KEY, WAIT, RECEIVED),
        connectItems("start", createTask("work"), "join"));
    cluster.runFor(100);
    client.completeJob(client.activateJob("work"), "{}");
    cluster.runFor(100);

    publishDuringOutage();

    assertThat(client.activateJobs("received")).as("jobs behind the join").hasSize(1);
  }

  private String createComputingModel(String shape) {
    String receive = "receive messageRef='scan'";
    return switch (shape) {
      case "script" -> connectItems(START, DELAY, SET_KEY, WAIT, RECEIVED);
      case "mapping" -> {
        String mappings = createExtensions(createMappings("input key=\"remote\""));
        yield connectItems(START, DELAY, createNode("receiveTask", receive, mappings), RECEIVED);
      }
      case "item" -> {
        String loop = Models.createLoop(false, "", "").replace("'item'", "'key'");
        yield connectItems(START, DELAY, createNode("receiveTask", receive, loop), RECEIVED);
      }
      case "loop" ->
          connectItems(
                  START,
                  DELAY,
                  createNode("exclusiveGateway", "again"),
                  createScript("count", "n", "=n + 1"),
                  createScript("setKey", "key", "=if n = 3 then \"remote\" else \"other\""),
                  createNode("exclusiveGateway", "check"),
                  "=n = 3",
                  WAIT,
                  RECEIVED)
              + connectItems("check", "=n != 3", "again");
      case "secondTimer" -> {
        String zero = createCatch("zero", createTimer("timeDuration", "PT0S"));
        yield connectItems(START, DELAY, zero, SET_KEY, WAIT, RECEIVED);
      }
      case "sameText" ->
          connectItems(
                  START,
                  createNode("exclusiveGateway", "again"),
                  createNode("receiveTask", receive),
                  RECEIVED)
              + connectItems(createBoundary("late", "receive", true, TIMER), SET_KEY, "again");
      case "call" -> {
        client.deployResource(
            createProcess("called", connectItems(START, SET_KEY, WAIT, RECEIVED)));
        yield connectItems(START, DELAY, CALL);
      }
      default -> {
        client.deployResource(createProcess("called", connectItems(START, DELAY)));
        yield connectItems(START, CALL, SET_KEY, WAIT, RECEIVED);
      }
    };
  }

  private List<ConfirmHit> searchRemoteKey() {
    Request.Builder search = client.startRequest(Slots.getSlotOfCorrelationKey("remote"));
    search.clearRequestId().getFindInstancesBuilder().setCorrelationKey("remote");
    return client.sendAndExpectOk(search).getPage().getUnconfirmedHitsList();
  }

  private boolean isAnsweredAtOnce(String name, String key) {
    long callId = client.submitRequest(client.createPublishRequest(name, key, 0, "{}"), 0);
    cluster.runPending();
    return cluster.responses.containsKey(callId);
  }

  private static String createModel(String shape) {
    String work = connectItems(START, createTask("work"));
    return switch (shape) {
      case "flow" -> PATH;
      case "boundary" ->
          work + connectItems(createBoundary("late", "work", true, TIMER), WAIT, RECEIVED);
      case "cycle" ->
          work
              + connectItems(
                  createBoundary("late", "work", false, createTimer("timeCycle", "R2/PT10S")),
                  WAIT,
                  RECEIVED);
      case "gateway" ->
          connectItems(
                  START,
                  createNode(
                      "eventBasedGateway",
                      "choice",
                      "<outgoing>choice-delay</outgoing><outgoing>choice-stopped</outgoing>"),
                  DELAY,
                  WAIT,
                  RECEIVED)
              + connectItems("choice", createCatch("stopped", createMessage("stop")));
      case "eventSubProcess" ->
          work
              + createEventSubProcess(
                  "late", true, TIMER, createSubProcess("inner", WAIT, RECEIVED));
      case "scopeEnd" -> connectItems(START, createSubProcess("scope", DELAY), WAIT, RECEIVED);
      case "pastDate" ->
          connectItems(
              START,
              DELAY,
              createCatch("date", createTimer("timeDate", "2020-01-01T00:00:00Z")),
              WAIT,
              RECEIVED);
      case "error" ->
          connectItems(START, createSubProcess("scope", DELAY, createEnd("failed", ERROR)))
              + connectItems(createBoundary("caught", "scope", true, ERROR), WAIT, RECEIVED);
      case "inclusiveJoin" ->
          connectItems(
                  START,
                  createNode("parallelGateway", "fork"),
                  createTask("work"),
                  createNode("inclusiveGateway", "join"),
                  WAIT,
                  RECEIVED)
              + connectItems("fork", "join")
              + createBoundary("late", "work", true, TIMER);
      default ->
          connectItems(START, DELAY, createTask("work"))
              + connectItems(createBoundary("wait", "work", true, createMessage("scan")), RECEIVED);
    };
  }
}
