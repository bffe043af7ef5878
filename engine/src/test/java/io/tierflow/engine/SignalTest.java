package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.SIGNAL;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The order between waits and signals. The name "alert" and the key "k" are in different slots. */
@Tag("slow")
class SignalTest extends EngineFixture {
  private static final String TWO_CATCHES =
      connectItems(START, createCatch("first", SIGNAL), createCatch("second", SIGNAL), END);
  private static final String THROW = createNode("intermediateThrowEvent", "send", SIGNAL);

  @Test
  void broadcastWaitsForAnOpenThatWasLostBeforeANewTermAndASlotMove() {
    cluster.lossProbability = 1;
    long key = deployAndStart("", TWO_CATCHES);
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    cluster.moveSlots(0);
    cluster.runFor(100);
    cluster.lossProbability = 0;

    client.broadcastSignal("alert", "");

    assertThat(client.getActiveElementIds(key)).containsExactly("second");
  }

  /** The watermark is that far ahead until all partitions have followed a step backward. */
  @Test
  void signalAndStartBelowTheWatermarkAreResentAndNotAcknowledged() {
    client.deployResource(
        createProcess(
            "listener",
            connectItems(
                createNode("startEvent", "start", SIGNAL), Models.createTask("signalled"))));
    client.deployResource(
        createProcess(
            "ordered",
            connectItems(
                createNode("startEvent", "start", Models.createMessage("order")),
                Models.createTask("started"))));
    cluster.watermarkMillis = cluster.nowMillis + 600_000;
    long key = deployAndStart("", connectItems(START, THROW, END));
    long callId =
        client.submitRequest(
            client.createPublishRequest("order", "", TestClient.TTL_MILLIS, ""), 0);
    cluster.runFor(5_000);

    cluster.watermarkMillis = 0;
    client.waitForResponse(callId);
    client.awaitResult(key);

    assertThat(client.activateJobs("signalled")).hasSize(1);
    assertThat(client.activateJobs("started")).hasSize(1);
  }

  @Test
  void consecutiveBroadcastsAdvanceConsecutiveWaitsDespiteLossAndDuplication() {
    client.deployResource(createProcess(PROCESS, TWO_CATCHES));
    cluster.lossProbability = 0.3;
    cluster.duplicationProbability = 0.3;
    cluster.maxDelayMillis = 100;
    for (int round = 0; round < 20; round++) {
      List<Long> keys =
          IntStream.range(0, 10)
              .mapToObj(
                  index -> client.createInstance(PROCESS, index == 0 ? "alert" : "k" + index, ""))
              .toList();
      client.broadcastSignal("alert", "");
      keys.forEach(key -> assertThat(client.getActiveElementIds(key)).containsExactly("second"));
      client.broadcastSignal("alert", "");
      keys.forEach(key -> assertThat(client.isRunning(key)).isFalse());
    }
    cluster.assertNoRecordRemains();
  }

  @Test
  void delayedSignalIsPublishedOnceDespiteLostAcknowledgements() {
    client.deployResource(
        createProcess(
            "listener",
            connectItems(createNode("startEvent", "start", SIGNAL), createTask("signalled"))));
    cluster.duplicationProbability = 0.5;
    cluster.maxDelayMillis = 2_000;
    // The barrier queries the first slot of each partition.
    cluster.blockedSlots.add(0);
    long key = deployAndStart("", connectItems(START, THROW, END));
    cluster.runFor(300_000);
    assertThat(client.activateJobs("signalled")).isEmpty();
    assertThat(cluster.nowMillis - cluster.watermarkMillis).as("watermark lag").isLessThan(60_000);

    cluster.blockedSlots.clear();
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("k"));
    cluster.runFor(900_000);
    cluster.blockedSlots.clear();
    cluster.runFor(30_000);

    assertThat(cluster.nowMillis - cluster.watermarkMillis).as("watermark lag").isLessThan(60_000);
    assertThat(client.isRunning(key)).isFalse();
    assertThat(client.activateJobs("signalled")).hasSize(1);
  }

  @Test
  void delayedSignalReportsItsWholeWait() {
    cluster.blockedSlots.add(0);
    deployAndStart("", connectItems(START, THROW, END));

    cluster.runFor(300_000);

    assertThat(cluster.partitions)
        .as("outbox wait")
        .anyMatch(partition -> partition.engine.getLongestOutboxWaitMillis() > 290_000);
  }

  @Test
  void repeatedBroadcastPublishesOnce() {
    long key = deployAndStart("", TWO_CATCHES);
    cluster.maxDelayMillis = 100;
    Request.Builder request = client.createBroadcastRequest("alert", "");
    long firstCallId = client.submitRequest(request, 0);

    long signalKey = client.sendAndExpectOk(request).getKey();

    assertThat(client.getActiveElementIds(key)).containsExactly("second");
    cluster.runFor(2_000);
    assertThat(cluster.responses.get(firstCallId).getKey()).isEqualTo(signalKey);
    assertThat(client.getActiveElementIds(key)).containsExactly("second");
  }

  @Test
  void waitsAfterAThrowEventAndAStartEventMissTheirSignal() {
    cluster.duplicationProbability = 1;
    cluster.maxDelayMillis = 100;
    client.deployResource(
        createProcess(
            "listener",
            connectItems(
                createNode("startEvent", "start", SIGNAL),
                createCatch("wait", SIGNAL),
                createTask("late"))));
    long key = deployAndStart("", connectItems(START, THROW, createCatch("wait", SIGNAL), END));
    cluster.runFor(5_000);

    assertThat(cluster.countRecords().get(RecordKind.PUBLIC_KEY)).isEqualTo(2);
    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.BACKLOG);
    assertThat(client.getActiveElementIds(key)).containsExactly("wait");
  }

  @Test
  void largeFanOutIsAcknowledgedAfterItsDeliveryAndReachesNoLaterWait() {
    cluster.missProbability = 0;
    client.deployResource(
        createProcess(PROCESS, connectItems(START, createCatch("wait", SIGNAL), END)));
    for (int index = 0; index < 100_000; index++) {
      client.createInstance(PROCESS, "k" + index, "");
    }

    long callId = client.submitHeldRequest(client.createBroadcastRequest("alert", ""));
    long lateKey = client.createInstance(PROCESS, "late", "");

    assertThat(cluster.countRecords().get(RecordKind.PUBLIC_KEY)).isGreaterThan(99_000);
    long startMillis = cluster.nowMillis;
    assertThat(client.waitForResponse(callId).getStatus()).isEqualTo(Response.Status.OK);
    assertThat(cluster.nowMillis - startMillis).isLessThanOrEqualTo(60_000);
    assertThat(cluster.countRecords()).containsEntry(RecordKind.PUBLIC_KEY, 1);
    assertThat(client.getActiveElementIds(lateKey)).containsExactly("wait");
  }

  @Test
  void moreThrownSignalsThanAnOutboxTracksDoNotBlockTheBarrier() {
    cluster.missProbability = 0;
    cluster.moveSlots(0);
    client.deployResource(createProcess(PROCESS, connectItems(START, THROW, END)));
    cluster.lossProbability = 1;
    for (int index = 0; index < 70_000; index++) {
      client.createInstance(PROCESS, "k" + index, "");
    }
    assertThat(cluster.countRecords()).containsEntry(RecordKind.THROWN_SIGNAL, 70_000);
    cluster.lossProbability = 0;

    cluster.runFor(10_000);

    assertThat(cluster.countRecords())
        .doesNotContainKeys(RecordKind.THROWN_SIGNAL, RecordKind.PUBLIC_KEY);
  }
}
