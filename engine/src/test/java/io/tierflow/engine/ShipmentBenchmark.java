package io.tierflow.engine;

import io.tierflow.protocol.schema.JobSubscription;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Measures the engine's cost per message for the shipment workload, without a partition. Virtual
 * time is scaled so that a small population has the message interval of a large one.
 *
 * <p>Arguments: the seconds between two tracking messages of one shipment, which are 800 at 20
 * million live; optionally another workload of the load generator; optionally the TTL in seconds.
 */
final class ShipmentBenchmark {
  static final Path MODELS = Path.of("../loadtest/src/main/resources/io/tierflow/loadtest");

  private static final int POPULATION = 20_000;
  private static final int DEPOT_COUNT = 4;
  private static final int MESSAGES_PER_ROUND = 200_000;

  private static final List<String> JOB_TYPES =
      List.of("print-label", "customs-check", "notify-customer", "send-invoice");

  /** The numbers of the load generator's workloads. */
  private enum Workload {
    SHIPMENT(65, 10, 330, 114),
    DISPATCH(65, 100, 1_830, 114),
    RELAY(65, 50, 330, 114),
    NESTED(65, 10, 1_830, 564),
    RULES(65, 10, 330, 114),
    ORDER(4, 10, 330, 114);

    final int messageCount;
    final int jobPercent;
    final int startPaddingBytes;
    final int messagePaddingBytes;

    Workload(int messageCount, int jobPercent, int startPaddingBytes, int messagePaddingBytes) {
      this.messageCount = messageCount;
      this.jobPercent = jobPercent;
      this.startPaddingBytes = startPaddingBytes;
      this.messagePaddingBytes = messagePaddingBytes;
    }
  }

  private final Workload workload;
  private final String processId;
  private final long timeToLiveMillis;
  private final MemoryCluster cluster = new MemoryCluster(1);
  private final TestClient client = new TestClient(cluster);
  private final Random random = new Random(1);
  private final int[] shipments = new int[POPULATION];
  private int shipmentCount;
  private long messageCount;

  private ShipmentBenchmark(String processId, long timeToLiveMillis) {
    this.processId = processId;
    this.workload = Workload.valueOf(processId.toUpperCase(Locale.ROOT));
    this.timeToLiveMillis = timeToLiveMillis;
  }

  public static void main(String[] arguments) throws IOException {
    new ShipmentBenchmark(
            arguments.length > 1 ? arguments[1] : "shipment",
            arguments.length > 2 ? 1_000 * Long.parseLong(arguments[2]) : TestClient.TTL_MILLIS)
        .run(Double.parseDouble(arguments[0]) * 1_000 * 0.85 / POPULATION);
  }

  private void run(double millisPerMessage) throws IOException {
    cluster.missProbability = 0;
    client.deployResource(Files.readString(MODELS.resolve(processId + ".bpmn")));
    client.deployResource(Files.readString(MODELS.resolve("depot.bpmn")));
    for (int depot = 0; depot < DEPOT_COUNT; depot++) {
      createInstance("depot", "depot-" + depot, "'depotId':'depot-" + depot + "','depotAction':0");
    }
    Arrays.setAll(shipments, _ -> createShipment(true));
    long startMillis = cluster.nowMillis;
    for (int round = 0; round < 8; round++) {
      cluster.statistics.resetCounters();
      cluster.eventPages.clear();
      for (long end = messageCount + MESSAGES_PER_ROUND; messageCount < end; ) {
        runStep();
        long lagMillis = startMillis + (long) (messageCount * millisPerMessage) - cluster.nowMillis;
        if (lagMillis >= MemoryCluster.TICK_MILLIS) {
          cluster.advanceTime(lagMillis);
        }
      }
      System.out.println(cluster.statistics.formatTotals(MESSAGES_PER_ROUND));
      System.out.printf(
          "Also %.2f event pages with %.0f bytes of values%n",
          (double) cluster.eventPages.size() / MESSAGES_PER_ROUND,
          cluster.eventPages.stream().mapToDouble(page -> page.getValue().size()).sum()
              / MESSAGES_PER_ROUND);
    }
    System.out.print(cluster.statistics.formatKinds(MESSAGES_PER_ROUND));
    long storedBytes =
        cluster.store.entrySet().stream()
            .mapToLong(entry -> entry.getKey().size() + entry.getValue().size())
            .sum();
    System.out.println(storedBytes / POPULATION + " uncompressed bytes per live shipment");
  }

  private void runStep() {
    if (messageCount % 20 == 0) {
      client.sendDemand(
          TestClient.GATEWAY,
          1,
          IntStream.range(0, JOB_TYPES.size())
              .mapToObj(id ->
                  TestClient.createSubscription(JOB_TYPES.get(id), Integer.MAX_VALUE)
                      .setSubscriptionId(id))
              .toArray(JobSubscription.Builder[]::new));
    }
    int index = random.nextInt(POPULATION);
    int choice = workload == Workload.SHIPMENT ? random.nextInt(100) : 100;
    int action = random.nextInt(100) < workload.jobPercent ? 1 : 0;
    if (random.nextInt(workload.messageCount - (workload == Workload.SHIPMENT ? 1 : 0)) == 0) {
      if (workload == Workload.SHIPMENT) {
        publishMessage("customs", "customs-" + shipments[index], -1);
      }
      publishMessage("tracking", "shipment-" + shipments[index], -1);
      shipments[index] = createShipment(false);
    } else if (choice < 5) {
      publishMessage("depot", "depot-" + random.nextInt(DEPOT_COUNT), action);
    } else if (choice < 14) {
      publishMessage("customs", "customs-" + shipments[index], action);
    } else {
      publishMessage("tracking", "shipment-" + shipments[index], action);
    }
    while (!client.jobEvents.isEmpty()) {
      for (LeasedJob job : client.takePushedJobs()) {
        String reference = ",'reference':'customs-" + shipments[index] + "'";
        client.completeJob(
            job,
            "{'receipt':5" + (job.getElementId().equals("customs-check") ? reference : "") + "}");
      }
    }
  }

  private int createShipment(boolean isResumed) {
    int number = 10_000_000 + shipmentCount++;
    String variables =
        "'shipmentId':'shipment-%d','resumed':%s,'trackingAction':0,'customsCount':0,'customsChecksum':0,'customsAction':0"
            .formatted(number, isResumed);
    createInstance(
        processId,
        (workload == Workload.RELAY ? "order-shipment-" : "shipment-") + number,
        variables + (isResumed ? ",'customsReference':'customs-" + number + "'" : ""));
    return number;
  }

  private void createInstance(String createdId, String placementKey, String variables) {
    String document =
        "{%s,'count':0,'checksum':0,'receiptSum':0,'details':'%s'}"
            .formatted(variables, "d".repeat(workload.startPaddingBytes));
    Request.Builder request = client.createInstanceRequest(createdId, placementKey, document);
    request.getCreateInstanceBuilder().setStoreResult(false);
    client.sendAndExpectOk(request);
  }

  private void publishMessage(String name, String correlationKey, int action) {
    String variables =
        "{'value':"
            + random.nextInt(1_000_000)
            + ",'action':"
            + action
            + ",'scan':'"
            + messageCount % 10
            + "n".repeat(workload.messagePaddingBytes - 1)
            + "'}";
    Request.Builder request =
        client.createPublishRequest(name, correlationKey, timeToLiveMillis, variables);
    request.getPublishMessageBuilder().setMessageId("m" + messageCount++);
    client.sendAndExpectOk(request);
  }
}
