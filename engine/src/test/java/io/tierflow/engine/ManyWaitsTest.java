package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.protocol.Slots;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bursts of waits for keys in other slots. */
@Tag("slow")
class ManyWaitsTest extends EngineFixture {
  @BeforeEach
  void deployProcesses() {
    cluster.missProbability = 0;
    client.deployResource(MessageClient.createReceiver("single"));
    String receive =
        createNode(
            "receiveTask",
            "each messageRef='scan'",
            createExtensions(createMappings("input key=item")),
            createLoop(false, "", ""));
    client.deployResource(createProcess(PROCESS, connectItems(START, receive, END)));
  }

  /** The commands to one partition share a window, in the order of their creation. */
  @Test
  @ExpectedFailure(message = "time behind the burst")
  void burstOfWaitsDelaysNoOtherInstance() {
    String receive = "receive messageRef='scan'";
    String mappings = Models.createExtensions(Models.createMappings("input key=string(item)"));
    String each = createNode("receiveTask", receive, mappings, Models.createLoop(false, "", ""));
    client.deployResource(Models.createProcess(PROCESS, connectItems(START, each)));
    cluster.minDelayMillis = 200;
    client.submitHeldRequest(
        client.createInstanceRequest(PROCESS, "k", "{'items':" + formatRange(10_000) + "}"));
    cluster.runFor(100);
    long startMillis = cluster.nowMillis;

    client.createInstance(PROCESS, "k", "{'items':['remote']}");

    assertThat(cluster.nowMillis - startMillis).as("time behind the burst").isLessThan(2_000);
  }

  @Test
  void bufferedMessagesThatEndBoundaryWaitsCostLinearWork() {
    String receive =
        createNode(
            "subProcess",
            "each",
            createExtensions(createMappings("input key=string(item)")),
            createLoop(false, "", ""),
            connectItems(
                createNode("startEvent", "eachStart"),
                createNode("receiveTask", "receive messageRef='scan'")),
            Models.createBoundary("lost", "receive", true, Models.createMessage("stop")));
    client.deployResource(createProcess("parcels", connectItems(START, receive, END)));

    long smallBytes = measureBufferedRun(Integer.getInteger("engine.waitCount", 1_000) / 2);
    long largeBytes = measureBufferedRun(Integer.getInteger("engine.waitCount", 1_000));

    assertThat(largeBytes).isLessThan(smallBytes * 5 / 2);
  }

  /** Returns the bytes that an instance with {@code itemCount} buffered messages writes. */
  private long measureBufferedRun(int itemCount) {
    for (int item = 0; item < itemCount; item++) {
      client.publishMessage("scan", Integer.toString(item), MessageClient.HOUR_MILLIS, "{}");
    }
    cluster.statistics.resetCounters();
    client.awaitResult(
        client.createInstance("parcels", "k", "{'items':" + formatRange(itemCount) + "}"));
    long writtenBytes = cluster.statistics.writtenBytes;
    cluster.assertNoRecordRemains();
    return writtenBytes;
  }

  @Test
  void unansweredOpensAreRepeatedAtABoundedRate() {
    blockPartition(1);
    startWaits(10_000);
    cluster.runFor(15_000);
    cluster.statistics.resetCounters();

    cluster.runFor(1_000);

    assertThat(cluster.statistics.slotCommandCount).isBetween(1L, 2_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForAnUnavailablePartitionDoNotBlockOthers(boolean hasNewTerm) {
    blockPartition(1);
    startWaits(70_000);
    cluster.runFor(4_000);
    cluster.lossProbability = 1;
    long instanceKey =
        client.createHeldInstance(
            "single", "k", MessageClient.formatVariables(listKeys(0, 1).getFirst(), 1));
    if (hasNewTerm) {
      cluster.restartPartition(0);
    }
    cluster.lossProbability = 0;
    cluster.runFor(5_000);

    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("receive");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unansweredOpensDoNotBlockOthersToTheSamePartition(boolean hasNewTerm) {
    blockPartition(1);
    startWaits(70_000);
    cluster.runFor(4_000);
    String key = listKeys(1, 1).getFirst();
    long instanceKey =
        client.createHeldInstance("single", "k", MessageClient.formatVariables(key, 1));
    if (hasNewTerm) {
      cluster.restartPartition(0);
    }

    cluster.blockedSlots.remove(Slots.getSlotOfCorrelationKey(key));
    cluster.runFor(150_000);

    assertThat(cluster.partitions.getFirst().engine.getLongestOutboxWaitMillis())
        .isGreaterThanOrEqualTo(149_000);
    assertThat(cluster.watermarkMillis).isLessThan(cluster.nowMillis - 150_000);
    assertThat(client.getActiveElementIds(instanceKey)).containsExactly("receive");
  }

  @Test
  void fullOutboxScansOnlyAsManyRecordsAsItCanSend() {
    blockPartition(1);
    startWaits(70_000);
    cluster.runFor(15_000);
    cluster.statistics.resetCounters();

    cluster.runFor(60_000);

    assertThat(cluster.statistics.scannedRecordCount)
        .isLessThan(2 * cluster.statistics.slotCommandCount);
  }

  /** The commands of a held close stay unanswered until all other waits of its instance end. */
  @Test
  void burstBeyondTheTrackedEntriesTakesAllBufferedMessages() {
    List<String> keys = listKeys(0, 90_000);
    keys.forEach(key -> client.publishMessage("scan", key, MessageClient.HOUR_MILLIS, "{}"));
    blockPartition(0);
    for (int start = 0; start < keys.size(); start += 100) {
      startWaits(keys.get(start), keys.subList(start, start + 100));
    }
    cluster.runFor(4_000);

    cluster.blockedSlots.clear();
    cluster.runFor(30_000);

    assertThat(cluster.countRecords()).doesNotContainKey(RecordKind.OUTBOX);
  }

  /** The close of a wait is the answer to its delivery. */
  @Test
  void closesDoNotQueueBehindDeliveries() {
    List<String> keys = listKeys(0, 5_000);
    long instanceKey =
        new MessageClient(client).createReceiver("single", keys.get(0), keys.get(1), 1);
    List<String> awaitedKeys = keys.subList(2, keys.size());
    blockPartition(0);
    startWaits("k", awaitedKeys);
    cluster.blockedSlots.clear();
    cluster.runFor(10_000);
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("k"));
    for (String key : awaitedKeys) {
      if (!cluster.blockedSlots.contains(Slots.getSlotOfCorrelationKey(key))) {
        client.submitHeldRequest(client.createPublishRequest("scan", key, 0, "{}"));
      }
    }
    Integer deliveryCount = cluster.countRecords().get(RecordKind.OUTBOX);

    client.cancelInstance(instanceKey);
    cluster.runFor(100);

    assertThat(cluster.countRecords()).containsEntry(RecordKind.OUTBOX, deliveryCount);
  }

  /** Computing the purge bound reads the time offset of each entry's slot. */
  @Test
  void tickVisitsFewEntriesOfAFullOutbox() {
    blockPartition(1);
    startWaits(50_000);
    cluster.runFor(4_000);
    List<String> keys = listKeys(0, 100);

    cluster.statistics.resetCounters();
    for (String key : keys) {
      // The end of this wait's open makes the purge bound stale.
      client.createInstance("single", "k", MessageClient.formatVariables(key, 1));
      cluster.advanceTime(MemoryCluster.TICK_MILLIS);
    }

    assertThat(cluster.statistics.timeOffsetReadCount / keys.size()).isBetween(500L, 4_000L);
  }

  @Test
  void coldSiblingsRegisterWithFewReruns() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createNode(
                    "subProcess",
                    "each",
                    createLoop(false, "", ""),
                    connectItems(
                        createNode("startEvent", "eachStart"),
                        createNode("receiveTask", "receive messageRef='scan'")),
                    Models.createBoundary(
                        "stopped", "receive", true, Models.createMessage("stop"))))));
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    long instanceKey =
        client.createHeldInstance(
            PROCESS, "k", "{'key':'remote','items':" + formatRange(300) + "}");
    cluster.runFor(1_000);

    cluster.missProbability = 1;
    cluster.statistics.resetCounters();
    cluster.blockedSlots.clear();
    cluster.runFor(3_000);

    assertThat(cluster.statistics.maxAttemptCount).isLessThan(20);
    assertThat(client.getActiveElementIds(instanceKey)).contains("receive");
  }

  /** A wait that ends with its first message returns all others of its delivery. */
  @Test
  void competingWaitsAreSentEachBufferedMessageAboutOnce() {
    int waitCount = 300;
    int messageBytes = 500;
    MessageClient messages = new MessageClient(client);
    messages.publishRange("remote", 0, waitCount, MessageClient.HOUR_MILLIS, messageBytes);
    cluster.blockedSlots.add(Slots.getSlotOfCorrelationKey("remote"));
    startCompetingWaits(waitCount);

    cluster.statistics.resetCounters();
    cluster.blockedSlots.clear();
    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.OUTBOX));

    assertThat(cluster.statistics.slotCommandBytes / waitCount)
        .isBetween((long) messageBytes, 4L * messageBytes);
  }

  /** One at a time, each wait would take a round trip of 20 ms. */
  @Test
  void competingWaitsTakeTheirBufferedMessagesConcurrently() {
    new MessageClient(client).publishRange("remote", 0, 1_000, MessageClient.HOUR_MILLIS, 0);
    cluster.minDelayMillis = 10;
    startCompetingWaits(1_000);
    for (int step = 0; step < 100; step++) {
      cluster.advanceTime(10);
    }

    assertThat(cluster.countRecords())
        .as("the records after 50 round trips")
        .doesNotContainKey(RecordKind.OUTBOX);
  }

  private void startCompetingWaits(int count) {
    for (int index = 0; index < count; index++) {
      client.createHeldInstance("single", "k", MessageClient.formatVariables("remote", 1));
    }
  }

  private void blockPartition(int index) {
    IntStream.range(0, MemoryCluster.HALF)
        .forEach(slot -> cluster.blockedSlots.add(index * MemoryCluster.HALF + slot));
  }

  /** The instance is in partition 0, and its keys are in partition 1. */
  private void startWaits(int count) {
    startWaits("k", listKeys(1, count));
  }

  private void startWaits(String placementKey, List<String> keys) {
    String items = keys.stream().collect(Collectors.joining("','", "['", "']"));
    client.createHeldInstance(PROCESS, placementKey, "{'items':" + items + "}");
  }

  private static List<String> listKeys(int partitionIndex, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(Integer::toString)
        .filter(key -> Slots.getSlotOfCorrelationKey(key) / MemoryCluster.HALF == partitionIndex)
        .limit(count)
        .toList();
  }
}
