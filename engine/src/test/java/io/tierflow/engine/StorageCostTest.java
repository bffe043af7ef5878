package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reads and mutations of the benchmark's shipment process, which decide its CPU cost. */
class StorageCostTest extends EngineFixture {
  private static final Path MODEL = ShipmentBenchmark.MODELS.resolve("shipment.bpmn");
  private static final String SHIPMENT_ID = "shipment-12345678";
  private static final String CUSTOMS_REFERENCE = "customs-12345678";
  private static final int MESSAGE_COUNT = 65;

  private int messageCount;

  @BeforeEach
  void startShipment() throws IOException {
    client.deployResource(Files.readString(MODEL));
    String variables =
        """
        {'shipmentId':'%s','customsReference':'%s','resumed':true,'count':0,'checksum':0,
        'trackingAction':0,'customsCount':0,'customsChecksum':0,'customsAction':0,'receiptSum':0,
        'details':'%s'}\
        """
            .formatted(SHIPMENT_ID, CUSTOMS_REFERENCE, "d".repeat(330));
    client.createInstance("shipment", SHIPMENT_ID, variables);
    cluster.advanceTime(3_600_000);
    cluster.statistics.resetCounters();
  }

  @Test
  void messageToAnIdleInstanceCostsOneReadAndOnePut() {
    publishSeries("tracking", SHIPMENT_ID, 800_000);
    assertCost("message, 800 s apart", 1, 1, 600);
  }

  @Test
  void messagesWithinOneTtlShareTheirPages() {
    publishSeries("tracking", SHIPMENT_ID, 1_000);
    assertCost("message, 1 s apart", 1, 1.25, 1_150);
  }

  @Test
  void messageFromAnotherSlotNeedsNoOpenOrClose() {
    publishSeries("customs", CUSTOMS_REFERENCE, 800_000);
    assertThat(cluster.statistics.slotCommandCount).isEqualTo(2 * MESSAGE_COUNT);
    assertCost("message from another slot", 4, 5, 1_400);
  }

  @Test
  void messageWithItsJob() {
    for (int index = 1; index <= MESSAGE_COUNT; index++) {
      client.sendDemand(
          TestClient.GATEWAY, index, TestClient.createSubscription("notify-customer", 1));
      publishMessage("tracking", SHIPMENT_ID, index);
      client.completeJob(client.takePushedJobs().getFirst(), "{'receipt':5}");
      cluster.advanceTime(800_000);
    }
    assertCost("message and its job", 3.1, 4.2, 1_400);
  }

  @Test
  void largeVariableIsNotRewritten() {
    client.setVariables(
        client.findInstances(SHIPMENT_ID).getFirst(), "{'manifest':'" + "m".repeat(250_000) + "'}");
    cluster.advanceTime(3_600_000);
    cluster.statistics.resetCounters();
    publishSeries("tracking", SHIPMENT_ID, 800_000);
    assertCost("message beside 250 KB", 1, 1, 600);
  }

  @Test
  void newTermScansNoSlotWithoutWork() {
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    client.sendDemand(TestClient.GATEWAY, 1, TestClient.createSubscription("notify-customer", 1));
    cluster.runFor(1_000);
    System.out.println("new term: " + cluster.statistics.scannedRangeCount + " seeks");
    assertThat(cluster.statistics.scannedRangeCount).isLessThan(20);
  }

  @Test
  void calledProcessAndLoopThatEndInTheirFirstTransactionWriteNoRecord() throws IOException {
    client.deployResource(Files.readString(ShipmentBenchmark.MODELS.resolve("nested.bpmn")));
    client.createInstance(
        "nested",
        "n",
        "{'shipmentId':'n','resumed':true,'count':0,'checksum':0,'trackingAction':0}");
    cluster.statistics.resetCounters();
    publishSeries("tracking", "n", 1_000);
    assertCost("message with a call and a loop", 1, 1.35, 1_500);
  }

  @Test
  void cleanupTasksOfOneSlotShareTheirScans() {
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      client.publishMessage("name" + index, "unused", 0, "");
      cluster.runFor(1_000);
    }
    cluster.statistics.resetCounters();
    cluster.runFor(400_000);
    assertThat(cluster.statistics.deleteCount).isGreaterThan(MESSAGE_COUNT);
    assertThat(cluster.statistics.scannedRangeCount).isLessThan(10);
  }

  @Test
  void completedJobCausesNoScanAtItsDeadline() {
    client.sendDemand(TestClient.GATEWAY, 1, TestClient.createSubscription("notify-customer", 1));
    publishMessage("tracking", SHIPMENT_ID, 1);
    client.completeJob(client.takePushedJobs().getFirst(), "{'receipt':5}");
    cluster.statistics.resetCounters();

    cluster.advanceTime(3_600_000);

    assertThat(cluster.statistics.scannedRangeCount).isZero();
  }

  private void publishSeries(String name, String correlationKey, long intervalMillis) {
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      publishMessage(name, correlationKey, 0);
      cluster.advanceTime(intervalMillis);
    }
  }

  private void publishMessage(String name, String correlationKey, int action) {
    String variables =
        "{'value':123456,'action':%d,'note':'%s'}".formatted(action, "n".repeat(114));
    Request.Builder request =
        client.createPublishRequest(name, correlationKey, TestClient.TTL_MILLIS, variables);
    request.getPublishMessageBuilder().setMessageId("message-" + messageCount++);
    client.sendAndExpectOk(request);
  }

  private void assertCost(String item, double maxReads, double maxMutations, int maxBytes) {
    Statistics statistics = cluster.statistics;
    double count = MESSAGE_COUNT;
    System.out.println(item + ": " + statistics.formatTotals(count));
    assertThat(statistics.readCount / count).isLessThanOrEqualTo(maxReads);
    assertThat((statistics.putCount + statistics.deleteCount) / count)
        .isLessThanOrEqualTo(maxMutations);
    assertThat(statistics.writtenBytes / count).isLessThanOrEqualTo(maxBytes);
  }
}
