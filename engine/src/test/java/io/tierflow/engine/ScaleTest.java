package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createScript;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.codec.RecordKind;
import io.tierflow.engine.state.WorkBudget;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Large inputs cost a constant number of records per item, in transactions of bounded size. */
class ScaleTest extends EngineFixture {
  private static final int COUNT = Integer.getInteger("itemCount", 10_000);
  private static final int MAX_MUTATIONS_PER_TRANSACTION = 4_000;

  @BeforeEach
  void disableMisses() {
    cluster.missProbability = 0;
  }

  /**
   * Until its incident, a loop must yield after each transaction, and so delay no other instance.
   */
  @Test
  void endlessLoopYieldsAndCanBeCancelled() {
    requireDefaultBudget();
    setCycleWorkLimit(300_000);
    client.deployResource(Models.createProcess("other", connectItems(START, END)));
    cluster.pauseTasks();
    client.deployResource(
        Models.createProcess(
            PROCESS,
            connectItems(
                START,
                createScript("add", "n", "=n + 1"),
                createNode("exclusiveGateway", "again"),
                "add")));
    long key = client.createHeldInstance(PROCESS, "k", "{'n':0}");
    long startMillis = cluster.nowMillis;
    int transactionCount = 0;
    while (runNextTask()) {
      assertThat(++transactionCount).isLessThanOrEqualTo(300_000 / WorkBudget.DEFAULT_LIMIT);
      assertThat(client.isRunning(client.createInstance("other", "k", "{}"))).isFalse();
    }
    assertThat(cluster.nowMillis).as("time after all other instances").isEqualTo(startMillis);
    cluster.resumeTasks();
    long iterationCount = getIterationCount(key);
    assertThat(iterationCount).isBetween(30_000L, 40_000L);
    assertThat(iterationCount / transactionCount).as("iterations per transaction").isLessThan(250);

    cluster.runFor(200);
    assertThat(getIterationCount(key)).isEqualTo(iterationCount);
    assertThat(client.getIncident(key).getElementId()).isEqualTo("add");
    client.cancelInstance(key);
    cluster.assertNoRecordRemains();
  }

  /** Runs the paused tasks up to the first that writes, and returns false if none does. */
  private boolean runNextTask() {
    AtomicBoolean hasWritten = new AtomicBoolean();
    cluster.writeInterceptor =
        _ -> {
          hasWritten.set(true);
          cluster.pauseTasks();
        };
    cluster.resumeTasks();
    cluster.writeInterceptor = _ -> {};
    return hasWritten.get();
  }

  private long getIterationCount(long instanceKey) {
    return Long.parseLong(client.getVariables(instanceKey).get("n"));
  }

  @Test
  void tokenExplosionCanBeCancelled() {
    long key =
        deployAndStart(
            "",
            connectItems(
                START,
                createNode("exclusiveGateway", "merge"),
                createNode("parallelGateway", "fork"),
                createNode("task", "a"),
                "merge"),
            connectItems("fork", createNode("task", "b"), "merge"));
    assertThat(cluster.countRecords().get(RecordKind.ELEMENT)).isGreaterThan(100);
    client.cancelInstance(key);
    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.ELEMENT));
    cluster.assertNoRecordRemains();
  }

  @Test
  void wideMultiInstance() {
    String loop = createLoop(false, "outputCollection='results' outputElement='=item'", "");
    long key =
        deployAndStart(
            "{'items':" + formatRange(COUNT) + "}",
            connectItems(
                START,
                createNode("serviceTask", "each", createExtensions(createJobType("each")), loop),
                END));
    int completedCount = 0;
    while (completedCount < COUNT) {
      cluster.runFor(200);
      client.sendDemand(
          TestClient.GATEWAY,
          1,
          TestClient.createSubscription("each", COUNT).addFetchVariables("item"));
      for (LeasedJob job : client.takePushedJobs()) {
        client.completeJob(job, "");
        completedCount++;
      }
    }
    assertThat(client.awaitResult(key)).containsEntry("results", formatRange(COUNT));
    assertLinearCost("multi-instance job", 24, 1_500);
  }

  @Test
  void terminatedElementsStopReactingBeforeTheyAreRemoved() {
    long key =
        deployAndStart(
            "{'items':" + formatRange(COUNT) + "}",
            connectItems(
                START,
                createNode(
                    "serviceTask",
                    "each",
                    createExtensions(createJobType("each")),
                    createLoop(false, "", "")),
                END));
    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.DUE_TASK));
    cluster.pauseTasks();
    client.cancelInstance(key);
    assertThat(cluster.countRecords()).containsKey(RecordKind.BACKLOG);
    assertThat(client.isRunning(key)).isFalse();
    client.sendDemand(TestClient.GATEWAY, 1, TestClient.createSubscription("each", COUNT));
    cluster.resumeTasks();
    assertThat(client.takePushedJobs()).isEmpty();
    assertThat(client.sendRequest(client.createAwaitRequest(key)).getStatus())
        .isEqualTo(Response.Status.NOT_FOUND);
    assertLinearCost("cancelled multi-instance job", 20, 2_000);
  }

  @Test
  void manyBufferedMessagesBehindManyExpiredOnes() {
    for (int index = 0; index < COUNT; index++) {
      client.publishMessage(
          "scan", "k", index < COUNT / 2 ? 0 : TestClient.TTL_MILLIS, "{'value':1}");
    }
    client.publishMessage("stop", "k", TestClient.TTL_MILLIS, "");
    long key =
        deployAndStart(
            "{'key':'k','sum':0}",
            connectItems(
                START,
                createCatch(
                    "receive",
                    createExtensions(createMappings("output sum=sum + value")),
                    createMessage("scan")),
                createNode("exclusiveGateway", "more"),
                "=sum = " + COUNT / 2,
                END),
            connectItems("more", "=sum < " + COUNT / 2, "receive"));
    assertThat(client.awaitResult(key)).containsEntry("sum", Integer.toString(COUNT / 2));
    assertLinearCost("buffered message", 10, 5_000);
  }

  @Test
  void bufferedMessagesAreTakenWithoutWaitingForTicks() {
    IntStream.range(0, 1_000)
        .forEach(_ -> client.publishMessage("scan", "k", TestClient.TTL_MILLIS, ""));
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createCatch(
                    "receive",
                    createExtensions(createMappings("output count=count + 1")),
                    createMessage("scan")),
                "receive")));

    long key = client.createInstance(PROCESS, "k", "{'key':'k','count':0}");

    assertThat(client.getVariables(key)).containsEntry("count", "1000");
  }

  @Test
  void manySubscribersOnOneKey() {
    client.deployResource(
        createProcess(
            PROCESS, connectItems(START, createCatch("receive", createMessage("scan")), END)));
    List<Long> keys =
        IntStream.range(0, COUNT)
            .mapToObj(index -> client.createInstance(PROCESS, "slot" + index, "{'key':'k'}"))
            .toList();
    IntStream.range(0, COUNT)
        .forEach(index -> client.publishMessage("scan", "k", 0, "{'value':" + index + "}"));
    assertThat(client.awaitResult(keys.getLast()))
        .containsEntry("value", Integer.toString(COUNT - 1));
    assertLinearCost("subscriber", 50, 12_000);
  }

  @Test
  void manyTimersDueAtOnceAndManyJobsWithoutWorkers() {
    client.deployResource(
        createProcess(
            PROCESS,
            connectItems(
                START,
                createCatch("wait", createTimer("timeDuration", "PT1M")),
                createTask("work"),
                END)));
    IntStream.range(0, COUNT)
        .forEach(
            index -> client.createInstance(PROCESS, index % 2 == 0 ? "k" : "slot" + index, ""));
    cluster.advanceTime(60_000);
    cluster.restartPartition(0);
    cluster.waitUntil(() -> !cluster.countRecords().containsKey(RecordKind.DUE_TASK));
    List<LeasedJob> jobs = client.activateJobs("work");
    assertThat(jobs).hasSize(COUNT);
    jobs.forEach(job -> client.completeJob(job, ""));
    assertLinearCost("timer and job", 32, 1_200);
  }

  @Test
  void outboxBeyondItsHeapBoundIsResentAndHoldsTheWatermark() {
    cluster.lossProbability = 1;
    int count = 70_000;
    long startMillis = cluster.nowMillis;
    client.deployResource(
        Models.createProcess(
            PROCESS,
            connectItems(
                START,
                createNode(
                    "receiveTask",
                    "each messageRef='scan'",
                    createExtensions(createMappings("input key=item")),
                    createLoop(false, "", "")),
                END)));
    long key = client.createHeldInstance(PROCESS, "k", "{'items':" + formatRange(count) + "}");
    cluster.runFor(4_000);
    assertThat(cluster.countRecords().get(RecordKind.OUTBOX)).isGreaterThan(count - 100);
    assertThat(cluster.getOwner(Keys.getSlot(key)).engine.getPurgeBoundMillis())
        .isEqualTo(startMillis);
    cluster.lossProbability = 0;
    cluster.runFor(6_000);
    assertThat(cluster.countRecords())
        .doesNotContainKey(RecordKind.OUTBOX)
        .containsEntry(RecordKind.MAILBOX, count + 1);
    assertThat(cluster.getOwner(Keys.getSlot(key)).engine.getPurgeBoundMillis())
        .isEqualTo(cluster.nowMillis);
  }

  private void assertLinearCost(String item, int maxOperationsPerItem, int maxBytesPerItem) {
    cluster.assertNoRecordRemains();
    Statistics statistics = cluster.statistics;
    long operationCount = statistics.readCount + statistics.putCount + statistics.deleteCount;
    System.out.printf(
        "%s x %d: %.1f operations and %d bytes each, at most %d mutations per transaction%n",
        item,
        COUNT,
        (double) operationCount / COUNT,
        statistics.writtenBytes / COUNT,
        statistics.maxMutationCount);
    assertThat(operationCount / COUNT).isLessThanOrEqualTo(maxOperationsPerItem);
    assertThat(statistics.writtenBytes / COUNT).isLessThanOrEqualTo(maxBytesPerItem);
    assertThat(statistics.maxMutationCount).isLessThanOrEqualTo(MAX_MUTATIONS_PER_TRANSACTION);
  }
}
