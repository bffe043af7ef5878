package io.tierflow.engine;

import static io.tierflow.engine.MessageClient.HOUR_MILLIS;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createSubProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.Records;
import io.tierflow.engine.codec.SlotCommandTimes;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UpdateJob;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No delay of a command, a timer or a commit changes which messages a wait takes. */
class CommittedTimeTest extends EngineFixture {
  private static final String VARIABLES = "{'key':'k','items':[1,2]}";
  private static final String DELAY = createCatch("delay", createTimer("timeDuration", "PT3S"));
  private static final String ZERO = createCatch("zero", createTimer("timeDuration", "PT0S"));
  private static final String LAST_WAIT = createCatch("last", createMessage("stop"));
  private static final String RECEIVED = createTask("received");
  private static final String AGAIN = createNode("exclusiveGateway", "again");
  private static final String PAST_DATES =
      createNode(
          "subProcess",
          "each",
          createLoop(true, "", ""),
          connectItems(
              createNode("startEvent", "eachStart"),
              createCatch("date", createTimer("timeDate", "2020-01-01T00:00:00Z"))));
  private static final String REMOTE_WAIT =
      createNode(
          "receiveTask",
          "remoteWait messageRef='scan'",
          createExtensions(createMappings("input key=\"remote\"")));

  /** Each command is held for 10 s, so the message for the last wait has long expired. */
  @ParameterizedTest
  @CsvSource({"4, 100, received", "5, 100, received", "4, -100, last", "5, -100, last"})
  void waitBehindAHeldBufferedDeliveryBeginsAtTheStartOfTheInstance(
      int featureLevel, long remainingTtlMillis, String expectedId) {
    cluster.featureLevel = featureLevel;
    client.deployResource(
        createProcess(PROCESS, connectItems(START, REMOTE_WAIT, LAST_WAIT, RECEIVED)));
    client.publishMessage("scan", "remote", HOUR_MILLIS, "{}");
    client.publishMessage("stop", "k", 1_000, "{}");
    cluster.runFor(1_000 - remainingTtlMillis);
    cluster.minDelayMillis = 10_000;

    long key = client.createHeldInstance(PROCESS, "k", VARIABLES);
    cluster.runFor(90_000);

    assertThat(client.getActiveElementIds(key)).containsExactly(expectedId);
  }

  @Test
  void previousFeatureLevelSendsNoProbe() {
    cluster.featureLevel = 4;
    List<SlotCommand> commands = new ArrayList<>();
    cluster.slotCommandInterceptor =
        payload -> {
          commands.add(Records.parseRecord(SlotCommand.parser(), payload));
          return payload;
        };
    client.publishMessage("scan", "remote", HOUR_MILLIS, "{}");
    deployAndStart(VARIABLES, connectItems(START, DELAY, REMOTE_WAIT, RECEIVED));
    cluster.minDelayMillis = 5_000;
    cluster.runFor(30_000);

    assertThat(client.activateJobs("received")).hasSize(1);
    assertThat(commands).noneMatch(command -> command.getProbeMillis() != 0);
  }

  @ParameterizedTest
  @CsvSource({"-3600000, 4000, last", "-3600000, 6000, received", "3600000, 6000, received"})
  void differenceOfTheChannelsClockChangesNoResult(
      long leadMillis, long ttlMillis, String expectedId) {
    long key = deployAndStart(VARIABLES, connectItems(START, REMOTE_WAIT, LAST_WAIT, RECEIVED));
    retainExpiredMessages();
    client.publishMessage("stop", "k", ttlMillis, "{}");
    cluster.slotCommandInterceptor =
        payload -> {
          SlotCommand command = Records.parseRecord(SlotCommand.parser(), payload);
          return SlotCommandTimes.shiftTimes(command, command.hasDelivery() ? leadMillis : 0)
              .toByteString();
        };
    cluster.runFor(5_000);

    client.publishMessage("scan", "remote", HOUR_MILLIS, "{}");

    assertThat(client.getActiveElementIds(key)).containsExactly(expectedId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"flow", "timer", "subProcess", "join", "boundary", "interruptedScope"})
  void timerOfAnotherBranchDoesNotPostponeTheWaitBehindADelayedMessage(String path) {
    String interruption =
        connectItems(
            createBoundary("interrupt", "work", true, createMessage("scan")),
            createScript("restoreKey", "key", "=\"k\""),
            LAST_WAIT);
    String useRemoteKey = createScript("useRemoteKey", "key", "=\"remote\"");
    String branch =
        switch (path) {
          case "flow" -> connectItems(START, REMOTE_WAIT, LAST_WAIT);
          case "timer" -> connectItems(START, REMOTE_WAIT, ZERO, LAST_WAIT);
          case "subProcess" ->
              connectItems(START, createSubProcess("scope", REMOTE_WAIT), LAST_WAIT);
          case "join" ->
              connectItems(START, REMOTE_WAIT, createNode("parallelGateway", "join"), LAST_WAIT)
                  + connectItems("start", "join");
          case "boundary" -> connectItems(START, useRemoteKey, createTask("work")) + interruption;
          default ->
              connectItems(START, useRemoteKey, createSubProcess("work", createTask("inner")))
                  + interruption;
        };

    assertThat(runOutage(branch)).containsExactly("received");
  }

  /** The first copy of the open is held, and seems to come from the future nevertheless. */
  @Test
  void heldOpenFromAClockThatIsAheadKeepsItsMessage() {
    long key = deployAndStart(VARIABLES, connectItems(START, DELAY, REMOTE_WAIT, RECEIVED));
    client.publishMessage("scan", "remote", 4_000, "{}");
    cluster.slotCommandInterceptor =
        payload -> {
          SlotCommand command = Records.parseRecord(SlotCommand.parser(), payload);
          return SlotCommandTimes.shiftTimes(command, command.hasOpen() ? HOUR_MILLIS : 0)
              .toByteString();
        };
    cluster.minDelayMillis = 10_000;

    cluster.runFor(90_000);

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  /** The sender's clock is 20 s behind, and the delay of the first probes would hide that. */
  @ParameterizedTest
  @CsvSource({
    "OPEN, 2500, 0",
    "OPEN, 5100, 1",
    "DELIVERY, 2500, 0",
    "DELIVERY, 5100, 1",
    "SIGNAL, 2500, 0",
    "SIGNAL, 5100, 1"
  })
  void delayedProbeDoesNotHideADifferenceOfTheClocks(
      SlotCommand.CommandCase type, long ttlMillis, int expectedJobCount) {
    cluster.hasTimeDifference = true;

    assertThat(countJobsAfterDelayedProbes(type, ttlMillis)).isEqualTo(expectedJobCount);
  }

  @Test
  @ExpectedFailure(message = "jobs behind the expired message")
  void differenceThatTheClusterHasNotSeenChangesNoResult() {
    assertThat(countJobsAfterDelayedProbes(SlotCommand.CommandCase.OPEN, 2_500))
        .as("jobs behind the expired message")
        .isZero();
  }

  private int countJobsAfterDelayedProbes(SlotCommand.CommandCase type, long ttlMillis) {
    String start = createNode("startEvent", "start", createMessage("order"));
    client.deployResource(
        createProcess(
            PROCESS,
            switch (type) {
              case OPEN -> connectItems(START, LAST_WAIT, RECEIVED);
              case DELIVERY -> connectItems(START, REMOTE_WAIT, LAST_WAIT, RECEIVED);
              default -> connectItems(start, LAST_WAIT, RECEIVED);
            }));
    if (type == SlotCommand.CommandCase.DELIVERY) {
      client.createInstance(PROCESS, "k", VARIABLES);
    }
    retainExpiredMessages();
    client.publishMessage("stop", "k", ttlMillis, "{}");
    cluster.runFor(5_000);
    cluster.slotCommandInterceptor =
        payload -> {
          SlotCommand command = Records.parseRecord(SlotCommand.parser(), payload);
          boolean isLate = command.getCommandCase() == type;
          return SlotCommandTimes.shiftTimes(command, isLate ? -20_000 : 0).toByteString();
        };
    cluster.minDelayMillis = 25_000;

    switch (type) {
      case OPEN -> client.createHeldInstance(PROCESS, "elsewhere", VARIABLES);
      case DELIVERY ->
          client.submitHeldRequest(client.createPublishRequest("scan", "remote", 1, "{}"));
      default -> client.submitHeldRequest(client.createPublishRequest("order", "", 0, VARIABLES));
    }
    cluster.runFor(80_000);
    cluster.minDelayMillis = 0;
    cluster.runFor(10_000);
    return client.activateJobs("received").size();
  }

  @Test
  void instanceOfAStartMessageWithoutAKeyBeginsAtThePublication() {
    String start = createNode("startEvent", "start", createMessage("order"));
    client.deployResource(createProcess(PROCESS, connectItems(start, LAST_WAIT, RECEIVED)));
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createPublishRequest("order", "", 0, VARIABLES));
    client.publishMessage("stop", "k", 3_000, "{}");
    cluster.runFor(7_000);

    cluster.lossProbability = 0;
    cluster.runFor(2_000);

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void lookupOfALeaseDoesNotPostponeTheWaitBehindADelayedMessage(int featureLevel) {
    cluster.featureLevel = featureLevel;
    long key =
        deployAndStart(
            VARIABLES,
            connectItems(START, REMOTE_WAIT, LAST_WAIT, RECEIVED),
            connectItems("start", createTask("work")));
    long jobKey = client.activateJob("work").getLease().getJobKey();
    client.publishMessage("stop", "k", 2_000, "{}");
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createPublishRequest("scan", "remote", HOUR_MILLIS, "{}"));
    cluster.runFor(5_000);

    client.sendAndExpectOk(
        client.startRequestForKey(jobKey).setUpdateJob(UpdateJob.newBuilder().setJobKey(jobKey)));
    cluster.lossProbability = 0;
    cluster.runFor(2_000);

    assertThat(client.getActiveElementIds(key)).containsExactlyInAnyOrder("work", "received");
  }

  /** Release 0.4.0 could not continue a late step. */
  @Test
  void previousFeatureLevelBeginsEachWaitAtTheClockOfItsInstance() {
    cluster.featureLevel = 4;

    assertThat(runOutage(connectItems(START, REMOTE_WAIT, LAST_WAIT))).containsExactly("last");
  }

  @Test
  void timerOfAnotherBranchDoesNotPostponeAnInclusiveJoinWithAnUnusedFlow() {
    String fork = createNode("inclusiveGateway", "fork");
    String join = createNode("inclusiveGateway", "join");
    String branch =
        connectItems(START, fork, "=true", REMOTE_WAIT, join, LAST_WAIT)
            + connectItems("fork", "=false", "join");

    assertThat(runOutage(branch)).as("elements behind the join").containsExactly("received");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 51})
  void repeatedPastDatesTakeNoLogicalTime(int itemCount) {
    assertThat(repeatPastDates(itemCount)).containsExactly("received");
  }

  @Test
  void endlessCycleAroundAMultiInstanceReleasesThePurgeBoundAfterAnOutage() {
    deployAndStart(
        "{'key':'k','items':" + formatRange(60) + "}",
        connectItems(START, DELAY, AGAIN, PAST_DATES, "again"),
        connectItems("start", LAST_WAIT));
    cluster.advanceTime(HOUR_MILLIS);

    cluster.runFor(5_000);

    assertThat(cluster.nowMillis - cluster.watermarkMillis).isLessThan(2_000);
  }

  @Test
  void finiteCycleOverAPastDateTakesNoLogicalTime() {
    assertThat(runLoopAfterOutage("0", createCountingCycle(ZERO, 100)))
        .as("elements behind the cycle")
        .containsExactly("received");
  }

  @Test
  void finiteCycleOverASignalThrowTakesNoLogicalTime() {
    String throwSignal = createNode("intermediateThrowEvent", "throw", Models.SIGNAL);

    assertThat(runLoopAfterOutage("0", createCountingCycle(throwSignal, 100)))
        .containsExactly("received");
  }

  @Test
  void outageInACycleBeyondItsLimitTakesNoLogicalTime() {
    long key =
        deployAndStart(
            "{'key':'k','items':0}",
            connectItems(START, DELAY),
            createCountingCycle(ZERO, 200),
            connectItems("last", RECEIVED));
    client.publishMessage("stop", "k", 30_000, "{}");
    cluster.runFor(3_300);
    assertThat(Integer.parseInt(client.getVariables(key).get("items"))).isBetween(55, 190);

    cluster.advanceTime(60_000);
    cluster.runFor(20_000);

    assertThat(client.getActiveElementIds(key)).containsExactly("received");
  }

  @Test
  void endlessCountingCycleHoldsThePurgeBoundOnlyByItsOutage() {
    runLoopAfterOutage("0", createCountingCycle(ZERO, Integer.MAX_VALUE));

    cluster.runFor(30_000);

    assertThat(cluster.nowMillis - cluster.watermarkMillis).isBetween(55_000L, 60_000L);
  }

  @Test
  void previousFeatureLevelGivesACycleTheRealTime() {
    cluster.featureLevel = 4;

    assertThat(runLoopAfterOutage("0", createCountingCycle(ZERO, 3))).containsExactly("last");
  }

  @Test
  void anyNumberOfRepeatedPastDatesTakesNoLogicalTime() {
    assertThat(repeatPastDates(100)).as("elements behind the loop").containsExactly("received");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void retryOfAnUnansweredPublicationRestartsItsTtl(
      boolean hasIdempotencyKey, boolean waitsBeforeAnswer) {
    client.deployResource(createProcess(PROCESS, connectItems(START, LAST_WAIT, RECEIVED)));
    Request.Builder request = client.createPublishRequest("stop", "k", 4_000, "{}");
    request.getRequestIdBuilder().setClientSupplied(hasIdempotencyKey);
    // The partition replaces this late answer, and reports no purge bound while its commits stall.
    client.sendAndExpectOk(request);
    cluster.nowMillis += 5_000;
    if (waitsBeforeAnswer) {
      client.createInstance(PROCESS, "k", VARIABLES);
    }

    client.sendAndExpectOk(request.setIsRetry(true));
    if (!waitsBeforeAnswer) {
      cluster.runFor(3_000);
      client.createInstance(PROCESS, "k", VARIABLES);
    }

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void repeatWithTheSameIdempotencyKeyDoesNotRestartTheTtl() {
    client.deployResource(createProcess(PROCESS, connectItems(START, LAST_WAIT, RECEIVED)));
    Request.Builder request = client.createPublishRequest("stop", "k", 4_000, "{}");
    request.getRequestIdBuilder().setClientSupplied(true);
    client.sendAndExpectOk(request);
    cluster.runFor(3_000);

    client.sendAndExpectOk(request.setIssuedAtMillis(cluster.nowMillis).setIsRetry(true));
    cluster.runFor(2_000);

    assertThat(client.getActiveElementIds(client.createInstance(PROCESS, "k", VARIABLES)))
        .containsExactly("last");
  }

  /** No expired message is purged while this open is lost. */
  private void retainExpiredMessages() {
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("blocked"));
    client.deployResource(createProcess("other", connectItems(START, LAST_WAIT)));
    client.createHeldInstance("other", "elsewhere", "{'key':'blocked'}");
  }

  /** "scan" is matched at 0 s, "stop" expires at 2 s, and an unrelated timer fires at 3 s. */
  private List<String> runOutage(String branch) {
    long key =
        deployAndStart(
            VARIABLES, branch, connectItems("last", RECEIVED), connectItems("start", DELAY));
    client.publishMessage("stop", "k", 2_000, "{}");
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("k"));
    client.submitHeldRequest(client.createPublishRequest("scan", "remote", HOUR_MILLIS, "{}"));
    cluster.runFor(10_000);
    cluster.blockedSlots.clear();
    cluster.runFor(2_000);
    return client.getActiveElementIds(key);
  }

  private static String createCountingCycle(String event, int repetitionCount) {
    return connectItems(
            "delay",
            AGAIN,
            event,
            createScript("count", "items", "=items + 1"),
            createNode("exclusiveGateway", "check"),
            "=items = " + repetitionCount,
            LAST_WAIT)
        + connectItems("check", "=items < " + repetitionCount, "again");
  }

  private List<String> repeatPastDates(int itemCount) {
    return runLoopAfterOutage(formatRange(itemCount), connectItems("delay", PAST_DATES, LAST_WAIT));
  }

  private List<String> runLoopAfterOutage(String items, String loop) {
    long key =
        deployAndStart(
            "{'key':'k','items':" + items + "}",
            connectItems(START, DELAY),
            loop,
            connectItems("last", RECEIVED));
    client.publishMessage("stop", "k", 6_000, "{}");
    cluster.advanceTime(60_000);
    cluster.runFor(5_000);
    return client.getActiveElementIds(key);
  }
}
