package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.state.WorkBudget;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The called instances of one multi-instance wait for the same name and key. */
class CompetingCallTest {
  private static final int CALL_COUNT = 5;
  private static final int SEED_COUNT = 30;

  @ParameterizedTest
  @CsvSource({"k,false", "k,true", "elsewhere,false", "elsewhere,true"})
  void callsTakeMessagesInTheOrderOfTheirWaits(String mainKey, boolean isBuffered) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      MemoryCluster cluster = new MemoryCluster(seed);
      cluster.workLimit = seed % 2 == 0 ? WorkBudget.DEFAULT_LIMIT : seed;
      cluster.lossProbability = seed % 3 * 0.2;
      cluster.maxDelayMillis = seed % 5 * 10;
      TestClient client = new TestClient(cluster);
      deployProcesses(client);
      String expected = EngineFixture.formatRange(CALL_COUNT);

      publishValues(client, isBuffered ? CALL_COUNT : 0);
      long key = client.createInstance("caller", mainKey, "{'key':'k','items':" + expected + "}");
      publishValues(client, isBuffered ? 0 : CALL_COUNT);

      assertThat(client.awaitResult(key)).as("seed %d", seed).containsEntry("values", expected);
    }
  }

  /** With 8 other names, the key's channels have records of their own. */
  @ParameterizedTest
  @CsvSource({"k,0", "elsewhere,0", "k,8", "elsewhere,8"})
  void callerAndCalledInstanceTakeTheOlderMessageFirst(String mainKey, int otherNameCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      MemoryCluster cluster = new MemoryCluster(seed);
      cluster.lossProbability = seed % 3 * 0.2;
      cluster.maxDelayMillis = seed % 5 * 10;
      TestClient client = new TestClient(cluster);
      deployProcesses(client);
      String call =
          createNode(
              "callActivity",
              "call",
              createExtensions("<zeebe:calledElement processId='called'/>"));
      client.deployResource(
          createProcess(
              "shipment",
              connectItems(START, call, Models.createTask("scanned")),
              connectItems(
                  Models.createBoundary("cancel", "call", true, createMessage("stop")),
                  Models.createTask("stopped"))));
      boolean isStopFirst = seed % 2 == 0;
      IntStream.range(0, otherNameCount)
          .forEach(index -> client.publishMessage("n" + index, "k", TestClient.TTL_MILLIS, "{}"));
      for (String name : isStopFirst ? List.of("stop", "scan") : List.of("scan", "stop")) {
        client.publishMessage(name, "k", TestClient.TTL_MILLIS, "{}");
      }

      long key = client.createInstance("shipment", mainKey, "{'key':'k'}");

      assertThat(client.getActiveElementIds(key))
          .as("seed %d", seed)
          .containsExactly(isStopFirst ? "stopped" : "scanned");
      client.cancelInstance(key);
      cluster.assertNoRecordRemains();
    }
  }

  private static void deployProcesses(TestClient client) {
    client.deployResource(
        createProcess("called", connectItems(START, createCatch("wait", createMessage("scan")))));
    String call =
        createNode(
            "callActivity",
            "call",
            createExtensions("<zeebe:calledElement processId='called'/>"),
            createLoop(false, "outputCollection='values' outputElement='=value'", ""));
    client.deployResource(createProcess("caller", connectItems(START, call)));
  }

  private static void publishValues(TestClient client, int count) {
    IntStream.range(0, count)
        .forEach(value ->
            client.publishMessage("scan", "k", TestClient.TTL_MILLIS, "{'value':" + value + "}"));
  }
}
