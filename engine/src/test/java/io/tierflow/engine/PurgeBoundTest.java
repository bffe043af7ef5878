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

import io.tierflow.bpmn.model.CaughtNames;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.barrier.TimerProgress;
import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.hold.Holds;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An expired message is retained while a delayed wait can still take it, and no longer. */
class PurgeBoundTest extends EngineFixture {
  private static final String TIMER = createTimer("timeDuration", "PT10S");
  private static final String ZERO_TIMER = createTimer("timeDuration", "PT0S");
  private static final String DELAY = createCatch("delay", TIMER);
  private static final String STEPS =
      createScript("each", "last", "=item", createLoop(true, "", ""));
  private static final String WAIT = createCatch("wait", createMessage("scan"));
  private static final String RECEIVED = createTask("received");
  private static final String FORK = createNode("parallelGateway", "fork");
  private static final String THROW = createNode("intermediateThrowEvent", "throw", SIGNAL);
  private static final String VARIABLES = "{'key':'remote','items':" + formatRange(20_000) + "}";

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void expiredMessageIsRetainedDuringTheStepOfATimer(String fault) {
    long key = deployAndStart(VARIABLES, connectItems(START, DELAY, STEPS, WAIT, RECEIVED));
    publishValue(1);
    beginTimerStep(fault);
    runTasksSlowlyFor(300_000);

    assertFirstValueIsReceived(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void expiredMessageIsRetainedWhileALongStepHoldsATimer(String fault) {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(START, FORK, DELAY, WAIT, RECEIVED),
            connectItems("fork", STEPS)));

    long key = publishAndRunLongStep(fault);

    assertFirstValueIsReceived(key);
  }

  @ParameterizedTest
  @CsvSource({"none, true", "restart, true", "move, true", "none, false"})
  void expiredMessageIsRetainedBetweenTwoOverdueTimers(String fault, boolean isDate) {
    String date = Instant.ofEpochMilli(cluster.nowMillis + 11_000).toString();
    String second = createCatch("second", isDate ? createTimer("timeDate", date) : ZERO_TIMER);
    long key = deployAndStart(VARIABLES, connectItems(START, DELAY, second, WAIT, RECEIVED));
    publishValue(1);
    // This tick fires only the first timer.
    cluster.advanceTime(MessageClient.HOUR_MILLIS);
    cluster.pauseTasks();
    injectFault(fault);
    cluster.runFor(1_000);

    assertFirstValueIsReceived(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void expiredMessageIsRetainedForTheWaitBehindAThrownSignal(String fault) {
    long key = deployAndStart(VARIABLES, connectItems(START, DELAY, THROW, WAIT, RECEIVED));
    publishValue(1);
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("alert"));

    cluster.advanceTime(MessageClient.HOUR_MILLIS);
    injectFault(fault);
    cluster.runFor(1_000);
    cluster.blockedSlots.clear();

    assertFirstValueIsReceived(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "restart", "move"})
  void expiredMessageIsRetainedDuringTheStepOfACall(String fault) {
    client.deployResource(createProcess(PROCESS, connectItems(START, STEPS, WAIT, RECEIVED)));

    long key = publishAndRunLongStep(fault);

    assertFirstValueIsReceived(key);
  }

  @Test
  void watermarkFromBeforeABackwardStepPurgesNothing() {
    long key = deployAndStart(VARIABLES, connectItems(START, DELAY, WAIT, RECEIVED));
    cluster.runFor(1_000);
    publishValue(1);
    // No tick follows, so the watermark stands still as in an outage.
    cluster.nowMillis += 600_000;
    cluster.timeOffset =
        TimeOffset.newBuilder().setMillis(500_000).setCorrectedAtMillis(cluster.nowMillis).build();
    cluster.partitions.forEach(partition -> partition.engine.onTimeOffsetsChanged());
    client.publishMessage("scan", "remote", 0, "{}");
    cluster.timeOffset = TimeOffset.getDefaultInstance();

    assertFirstValueIsReceived(key);
  }

  @Test
  void stepBeyondTheTrackedOnesHoldsThePurgeBound() {
    EngineHost host = cluster.getOwner(0);
    DueIndex index =
        new DueIndex(host, new DueIndex.Settings(RecordKind.DUE_TASK, 0, 1), (_, _) -> {});
    TimerProgress progress = new TimerProgress(host, index, new Holds(host).getInputs());
    var events = new TimerProgress.CaughtEvents(CaughtNames.NONE, true);
    int stepCount = 101_000;
    for (int step = 0; step < stepCount; step++) {
      progress.onUnsettled(
          Keys.createKey(0, Keys.FIRST_COUNTER + step),
          events,
          index.startKey(0, cluster.nowMillis - step).build());
    }

    assertThat(progress.getPurgeBoundMillis()).isEqualTo(cluster.nowMillis - stepCount + 1);
  }

  @Test
  void loopOverAZeroDurationDoesNotHoldTheWatermark() {
    deployAndStart(
        "{'key':'k'}",
        connectItems(
            START,
            createNode("exclusiveGateway", "again"),
            createNode("receiveTask", "receive messageRef='scan'")),
        connectItems(createBoundary("zero", "receive", true, ZERO_TIMER), "again"));
    cluster.advanceTime(MessageClient.HOUR_MILLIS);
    cluster.runFor(5_000);

    assertThat(getWatermarkLagMillis()).isLessThan(1_000);
  }

  @Test
  void loopOverAThrowEventDoesNotHoldTheWatermark() {
    cluster.minDelayMillis = 10;
    deployAndStart(
        "{}", connectItems(START, createNode("exclusiveGateway", "again"), THROW, "again"));

    cluster.runFor(5_000);

    assertThat(getWatermarkLagMillis()).isLessThan(1_000);
  }

  /** Release 0.4.0 knows no renewal. */
  @ParameterizedTest
  @CsvSource({"5, 0, 59999", "4, 300000, 310000"})
  void signalThatALongStepHoldsHoldsTheWatermarkOnlyWithoutRenewals(
      int featureLevel, long minLagMillis, long maxLagMillis) {
    cluster.featureLevel = featureLevel;
    deployListener();
    client.deployResource(
        createProcess(PROCESS, connectItems(START, FORK, THROW), connectItems("fork", STEPS)));
    cluster.pauseTasks();
    long key = client.createHeldInstance(PROCESS, "k", VARIABLES);
    runTasksSlowlyFor(300_000);
    assertThat(cluster.countRecords())
        .containsKeys(RecordKind.THROWN_SIGNAL, RecordKind.STEP_QUEUE_PAGE);
    assertThat(getWatermarkLagMillis()).isBetween(minLagMillis, maxLagMillis);

    cluster.resumeTasks();
    cluster.runFor(1_000);
    assertThat(getWatermarkLagMillis()).isLessThan(1_000);
    assertThat(client.isRunning(key)).isFalse();
    assertThat(client.activateJobs("signalled")).hasSize(1);
  }

  @Test
  void signalThatIsHeldAfterItsPublicationIsNotPublishedAgain() {
    deployListener();
    // The acknowledgement is lost, and the timer's wait for another slot stays unregistered.
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("k"));
    deployAndStart(
        VARIABLES, connectItems(START, FORK, THROW), connectItems("fork", DELAY, WAIT, END));
    cluster.runFor(900_000);
    cluster.blockedSlots.clear();
    cluster.runFor(5_000);

    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.THROWN_SIGNAL);
    assertThat(client.activateJobs("signalled")).hasSize(1);
  }

  /** The channel does not know that its subscriber catches no message. */
  @Test
  @ExpectedFailure(message = "watermark lag during the delivery")
  void signalDeliveryToAProcessWithoutMessagesDoesNotHoldTheWatermark() {
    deployAndStart(VARIABLES, connectItems(START, createCatch("wait", SIGNAL), STEPS, RECEIVED));
    client.deployResource(createProcess("thrower", connectItems(START, THROW)));
    cluster.pauseTasks();
    client.createInstance("thrower", "remote", "{}");
    runTasksSlowlyUntil(() -> cluster.countRecords().containsKey(RecordKind.STEP_QUEUE_PAGE));
    runTasksSlowlyFor(300_000);
    assertThat(cluster.countRecords())
        .containsKeys(RecordKind.THROWN_SIGNAL, RecordKind.STEP_QUEUE_PAGE);

    assertThat(getWatermarkLagMillis()).as("watermark lag during the delivery").isLessThan(60_000);
  }

  private void deployListener() {
    client.deployResource(
        createProcess(
            "listener",
            connectItems(createNode("startEvent", "start", SIGNAL), createTask("signalled"))));
  }

  private void publishValue(int value) {
    client.publishMessage("scan", "remote", 30_000, "{'value':" + value + "}");
  }

  private void assertFirstValueIsReceived(long instanceKey) {
    // A publication purges its channel.
    publishValue(2);
    cluster.resumeTasks();
    cluster.runFor(1_000);

    assertThat(client.getVariables(instanceKey).get("value")).as("received value").isEqualTo("1");
    assertThat(getWatermarkLagMillis()).isLessThan(1_000);
  }

  private void runTasksSlowlyFor(long millis) {
    for (long endMillis = cluster.nowMillis + millis; cluster.nowMillis < endMillis; ) {
      cluster.nowMillis += 5_000;
      cluster.runPausedTasksOnce();
    }
  }

  private long getWatermarkLagMillis() {
    return cluster.nowMillis - cluster.watermarkMillis;
  }

  private long publishAndRunLongStep(String fault) {
    publishValue(1);
    cluster.pauseTasks();
    long key = client.createHeldInstance(PROCESS, "k", VARIABLES);
    runTasksSlowlyFor(100_000);
    injectFault(fault);
    runTasksSlowlyFor(200_000);
    return key;
  }
}
