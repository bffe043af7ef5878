package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.SIGNAL;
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

import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.TimeOffset;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a later timer nor a later input overtakes an overdue timer. */
class TimerOrderTest extends EngineFixture {
  private static final String FORK = createNode("parallelGateway", "fork");

  /** Its items make the instance's elements spill, or too many to search. */
  private static final String PADDING =
      connectItems(
          "fork",
          createTask("padding")
              .replace("</serviceTask>", createLoop(false, "", "") + "</serviceTask>"));

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 300})
  void earlierTimerWinsAlthoughItsTransactionIsParked(int itemCount) {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, FORK, createTask("work")),
            connectItems("fork", createTask("other")),
            PADDING,
            createTimerPath("late", "timeDuration", "PT15S"),
            createTimerPath("early", "timeDuration", "PT10S")));
    List<Long> keys =
        IntStream.range(0, 20)
            .mapToObj(index ->
                client.createInstance(PROCESS, "k" + index, formatVariables("k", itemCount)))
            .toList();
    cluster.maxParkMillis = 50;
    cluster.missProbability = 0.5;

    cluster.advanceTime(20_000);
    cluster.runFor(5_000);

    assertThat(keys)
        .allSatisfy(key -> assertThat(client.getVariables(key)).containsEntry("winner", "'early'"));
  }

  @ParameterizedTest
  @CsvSource({
    "completion, 0",
    "completion, 40",
    "update, 0",
    "update, 40",
    "k, 0",
    "k, 40",
    "remote, 0",
    "signal, 0",
    "signal, 40",
    "update, 300",
    "k, 300",
    "remote, 300",
    "signal, 300"
  })
  void overdueTimerPrecedesALaterInput(String input, int itemCount) {
    long key =
        deployAndStart(
            formatVariables(input.equals("remote") ? input : "k", itemCount),
            connectItems(
                START, FORK, createTask("work"), createScript("noteJob", "winner", "=\"job\"")),
            connectItems("fork", createTask("other")),
            PADDING,
            createTimerPath("early", "timeDuration", "PT10S"),
            createBoundary("message", "work", true, createMessage("scan")),
            createBoundary("signal", "work", true, SIGNAL));
    long jobKey = client.activateJob("work").getLease().getJobKey();
    // No tick follows, so the index has not found the timer.
    cluster.nowMillis += 20_000;

    switch (input) {
      case "completion" ->
          assertThat(client.sendRequest(client.createCompleteRequest(jobKey, "{}")).getStatus())
              .isEqualTo(Response.Status.NOT_FOUND);
      case "update" -> client.setVariables(key, "{'winner':'update'}");
      case "signal" -> client.broadcastSignal("alert", "{'winner':'signal'}");
      default -> client.publishMessage("scan", input, 0, "{'winner':'message'}");
    }
    cluster.runFor(1_000);

    assertThat(client.getVariables(key))
        .containsEntry("winner", input.equals("update") ? "'update'" : "'early'");
  }

  @Test
  void overdueTimerPrecedesALaterInputInALargeInstance() {
    long key =
        deployAndStart(
            formatVariables("k", 300),
            connectItems(
                START, FORK, createTask("work"), createScript("noteJob", "winner", "=\"job\"")),
            PADDING,
            createTimerPath("early", "timeDuration", "PT10S"));
    long jobKey = client.activateJob("work").getLease().getJobKey();
    // No tick follows, so the index has not found the timer.
    cluster.nowMillis += 20_000;

    client.sendRequest(client.createCompleteRequest(jobKey, "{}"));
    cluster.runFor(1_000);

    assertThat(client.getVariables(key).get("winner"))
        .isNotNull()
        .as("winner in the large instance")
        .isEqualTo("'early'");
  }

  /** The index needs more pages for these timers than the rounds for which an input yields. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allOverdueTimersOfALargeInstancePrecedeALaterInput(boolean isRestarted) {
    String delays =
        createNode(
            "subProcess",
            "each",
            createLoop(false, "", ""),
            connectItems(
                createNode("startEvent", "eachStart"),
                createCatch("delay", createTimer("timeDuration", "PT10M")),
                createScript("noteTimer", "winner", "=\"timer\"")));
    long key =
        deployAndStart(
            formatVariables("k", 5_000), connectItems(START, delays, createTask("work")));
    cluster.nowMillis += 1_200_000;
    if (isRestarted) {
      restartPartitions();
    }

    client.setVariables(key, "{'winner':'update'}");

    assertThat(client.getActiveElementIds(key)).containsExactly("work");
    assertThat(client.getVariables(key)).containsEntry("winner", "'update'");
  }

  @Test
  void publicationWithoutTtlReachesAWaitOnceItsLateTimerHasFired() {
    publishAfterDueTime("remote", 0, false);
    assertThat(new MessageClient(client).listMessages("remote")).isEmpty();

    client.publishMessage("scan", "remote", 0, "{}");

    assertThat(client.activateJobs("received")).hasSize(1);
  }

  @Test
  void publicationWithoutTtlReachesTheWaitThatAnOverdueTimerBegins() {
    assertThat(publishAfterDueTime("remote", 0, false))
        .as("elements after the publication")
        .containsExactly("received");
  }

  @ParameterizedTest
  @CsvSource({
    "signal, 0, true",
    "k, 0, true",
    "k, 0, false",
    "remote, 0, true",
    "k, 60000, false",
    "remote, 60000, false"
  })
  void publicationReachesTheWaitIfTheTimerHasFiredOrItHasATtlOrTheMainKey(
      String input, long ttlMillis, boolean hasTimerFired) {
    assertThat(publishAfterDueTime(input, ttlMillis, hasTimerFired)).containsExactly("received");
  }

  @Test
  void overdueTimerEndsTheInstanceBeforeALaterCancellation() {
    long key =
        deployAndStart(
            "{}",
            connectItems(START, createTask("work")),
            createTimerPath("early", "timeDuration", "PT10S"));
    cluster.nowMillis += 20_000;

    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.NOT_FOUND);
    assertThat(client.awaitResult(key)).containsEntry("winner", "'early'");
  }

  @Test
  void heldInputPrecedesATimerThatIsDueAfterItsArrival() {
    long key =
        deployAndStart(
            formatVariables("remote", 0),
            connectItems(
                START, FORK, createTask("work"), createScript("noteJob", "winner", "=\"job\"")),
            connectItems(
                "fork", createTask("other"), createCatch("receive", createMessage("scan"))),
            createTimerPath("late", "timeDuration", "PT10S"));
    long jobKey = client.activateJob("work").getLease().getJobKey();
    long otherJobKey = client.activateJob("other").getLease().getJobKey();
    cluster.lossProbability = 1;
    client.submitHeldRequest(client.createCompleteRequest(otherJobKey, "{}"));
    long callId = client.submitHeldRequest(client.createCompleteRequest(jobKey, "{}"));

    cluster.runFor(20_000);
    cluster.lossProbability = 0;

    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(client.getVariables(key)).containsEntry("winner", "'job'");
  }

  @Test
  void inputDoesNotWaitForTheTimersOfOtherInstances() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, createTask("work")),
            createTimerPath("early", "timeDuration", "PT10S")));
    List<Long> keys =
        IntStream.range(0, 2_000)
            .mapToObj(index -> client.createInstance(PROCESS, "k" + index, "{}"))
            .toList();
    cluster.workLimit = 1;
    cluster.missProbability = 0;
    cluster.pauseTasks();
    cluster.advanceTime(20_000);

    long callId = client.submitHeldRequest(client.createCompleteRequest(keys.getLast() + 1, "{}"));
    for (int round = 0; round < 50; round++) {
      cluster.runPausedTasksOnce();
    }

    assertThat(cluster.responses).containsKey(callId);
  }

  /** No call sees the wait before it is registered. A deadline still fires the timers in order. */
  @ParameterizedTest
  @CsvSource({"PT1H, received", "PT11.5S, late"})
  void bufferedMessagePrecedesTheTimeoutOfAWaitThatHasNotTakenEffect(
      Duration deadline, String expectedId) {
    String date =
        createTimer("timeDate", Instant.ofEpochMilli(cluster.nowMillis).plus(deadline).toString());
    long instanceKey =
        deployAndStart(
            "{'key':'remote'}",
            connectItems(
                START,
                createCatch("delay", createTimer("timeDuration", "PT10S")),
                createNode("receiveTask", "wait messageRef='scan'"),
                createTask("received")),
            connectItems(
                createBoundary("timeout", "wait", true, createTimer("timeDuration", "PT1S")),
                createTask("late")),
            connectItems(createBoundary("deadline", "wait", true, date), createTask("overdue")));
    cluster.minDelayMillis = 3_000;
    cluster.runFor(12_500);

    client.publishMessage("scan", "remote", MessageClient.HOUR_MILLIS, "{}");
    cluster.runFor(30_000);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly(expectedId);
  }

  @Test
  void earliestOfThePastDatesWins() {
    long key =
        deployAndStart(
            "{}",
            connectItems(START, createTask("work"), END),
            createTimerPath("late", "timeDate", "2020-01-02T00:00:00Z"),
            createTimerPath("early", "timeDate", "2020-01-01T00:00:00Z"),
            createTimerPath("last", "timeDate", "2020-01-03T00:00:00Z"));

    assertThat(client.awaitResult(key)).containsEntry("winner", "'early'");
  }

  @Test
  void loopOverAPastDateStarvesNoInput() {
    long key =
        deployAndStart(
            "{}",
            connectItems(
                START,
                createNode("exclusiveGateway", "again"),
                createCatch("wait", createTimer("timeDate", "2020-01-01T00:00:00Z")),
                "again"));

    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);
    cluster.assertNoRecordRemains();
  }

  @Test
  void loopOverAPastDateStarvesNoInputOfALargeInstance() {
    long key =
        deployAndStart(
            formatVariables("k", 300),
            connectItems(
                START,
                FORK,
                createNode("exclusiveGateway", "again"),
                createCatch("wait", createTimer("timeDate", "2020-01-01T00:00:00Z")),
                "again"),
            PADDING);

    assertThat(client.cancelInstance(key).getStatus()).isEqualTo(Response.Status.OK);
    cluster.assertNoRecordRemains();
  }

  @Test
  void calendarStepShortensNoIntervalOfACycle() {
    deployAndStart(
        "{}",
        connectItems(START, createTask("work")),
        connectItems(
            createBoundary("every", "work", false, createTimer("timeCycle", "R/PT60S")),
            createTask("remind")));
    cluster.timeOffset = TimeOffset.newBuilder().setMillis(-55_000).build();

    for (int count = 0; count < 3; count++) {
      cluster.runFor(60_000 - MemoryCluster.TICK_MILLIS);
      assertThat(client.activateJobs("remind")).isEmpty();
      cluster.runFor(MemoryCluster.TICK_MILLIS);
      client.completeJob("remind", "{}");
    }
  }

  /** Level 4 stores no total in a timer, which then allows for any downtime. */
  @ParameterizedTest
  @CsvSource({
    "5, 0, 0, 0",
    "5, 20000, 0, 0",
    "5, 0, 5000, 5000",
    "5, 0, 15000, 12000",
    "4, 0, 0, 12000"
  })
  void stepBackPostponesADurationOnlyByTheUnverifiedDowntimeWithinIt(
      int level, long earlierDowntimeMillis, long downtimeMillis, long expectedDelayMillis) {
    cluster.featureLevel = level;
    cluster.unverifiedDowntimeMillis = earlierDowntimeMillis;
    deployAndStart(
        "{}",
        connectItems(
            START, createCatch("delay", createTimer("timeDuration", "PT30S")), createTask("late")));
    cluster.runFor(16_000);
    cluster.unverifiedDowntimeMillis += downtimeMillis;
    cluster.timeOffset =
        TimeOffset.newBuilder()
            .setMillis(12_000)
            .setCorrectedAtMillis(cluster.nowMillis - 12_000)
            .build();
    cluster.partitions.forEach(partition -> partition.engine.onTimeOffsetsChanged());

    cluster.runFor(14_000 + expectedDelayMillis - MemoryCluster.TICK_MILLIS);
    assertThat(client.activateJobs("late")).isEmpty();
    cluster.runFor(MemoryCluster.TICK_MILLIS);
    assertThat(client.activateJobs("late")).hasSize(1);
  }

  /** Returns the active element ids. {@code input} is "signal" or a correlation key. */
  private List<String> publishAfterDueTime(String input, long ttlMillis, boolean hasTimerFired) {
    boolean isSignal = input.equals("signal");
    long key =
        deployAndStart(
            formatVariables(input, 0),
            connectItems(
                START,
                createCatch("delay", createTimer("timeDuration", "PT10S")),
                createCatch("wait", isSignal ? SIGNAL : createMessage("scan")),
                createTask("received")));
    if (hasTimerFired) {
      cluster.runFor(20_000);
    } else {
      cluster.nowMillis += 20_000;
    }

    if (isSignal) {
      client.broadcastSignal("alert", "{}");
    } else {
      client.publishMessage("scan", input, ttlMillis, "{}");
    }
    cluster.runFor(1_000);
    return client.getActiveElementIds(key);
  }

  private static String createTimerPath(String id, String kind, String value) {
    return connectItems(
        createBoundary(id, "work", true, createTimer(kind, value)),
        createScript(id + "Note", "winner", "=\"" + id + "\""));
  }

  private static String formatVariables(String correlationKey, int itemCount) {
    return "{'key':'%s','items':%s}".formatted(correlationKey, formatRange(itemCount));
  }
}
