package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Instances of two processes compete for the same keys, and each message names the key for which
 * its consumer waits next. Under loss, duplication, new terms and slot moves, every call must be
 * answered, and no process may consume a message twice.
 */
class SettlementPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 12);
  private static final List<String> KEYS = List.of("a", "b", "c");
  private static final List<String> PROCESS_IDS = List.of("first", "second");
  private static final String COLLECT =
      createExtensions(createMappings("output seen=append(seen, value)", "output key=nextKey"));

  @TestFactory
  Stream<DynamicTest> competingInstancesSettle() {
    return IntStream.range(0, SEED_COUNT)
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> runScenario(seed)));
  }

  private static void runScenario(long seed) {
    MemoryCluster cluster = new MemoryCluster(seed);
    TestClient client = new TestClient(cluster);
    Random random = cluster.random;
    PROCESS_IDS.forEach(id -> client.deployResource(createAlternatingProcess(id)));
    cluster.lossProbability = 0.3 * random.nextDouble();
    cluster.duplicationProbability = 0.3;
    cluster.maxDelayMillis = 1 + random.nextInt(60);
    List<Request.Builder> requests = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      int choice = random.nextInt(100);
      if (choice < 35) {
        requests.add(choice < 3 ? createCreation(client) : createPublication(client, step));
        client.submitRequest(requests.getLast(), 0);
      } else if (choice == 35) {
        cluster.restartPartition(random.nextInt(2));
      } else if (choice == 36) {
        cluster.moveSlots(random.nextInt(2));
      } else {
        cluster.advanceTime(1 + random.nextInt(20));
      }
    }
    cluster.lossProbability = 0;

    List<Long> instanceKeys = new ArrayList<>();
    List<String> consumptions = new ArrayList<>();
    List<Response> responses =
        requests.stream().map(request -> client.sendAndExpectOk(request.setIsRetry(true))).toList();
    for (Response created : responses.stream().filter(Response::hasInstance).toList()) {
      instanceKeys.add(created.getKey());
      String processId = created.getInstance().getDefinition().getProcessId();
      Arrays.stream(client.getVariables(created.getKey()).get("seen").split("\\D+", -1))
          .filter(value -> !value.isEmpty())
          .forEach(value -> consumptions.add(processId + " " + value));
    }
    assertThat(consumptions).doesNotHaveDuplicates();
    instanceKeys.forEach(client::cancelInstance);
    cluster.assertNoRecordRemains();
  }

  private static Request.Builder createCreation(TestClient client) {
    Random random = client.cluster.random;
    return client.createInstanceRequest(
        PROCESS_IDS.get(random.nextInt(4) / 3),
        random.nextBoolean() ? pickKey(random) : "elsewhere" + random.nextInt(),
        "{'key':'" + pickKey(random) + "','seen':[]}");
  }

  private static Request.Builder createPublication(TestClient client, int value) {
    Random random = client.cluster.random;
    return client.createPublishRequest(
        random.nextBoolean() ? "scan" : "stop",
        pickKey(random),
        random.nextInt(3) == 0 ? 0 : TestClient.TTL_MILLIS,
        "{'value':%d,'nextKey':'%s'}".formatted(value, pickKey(random)));
  }

  private static String pickKey(Random random) {
    return KEYS.get(random.nextInt(KEYS.size()));
  }

  /** Waits for "scan" or "stop", and after a "stop" for "scan" alone. */
  private static String createAlternatingProcess(String processId) {
    return createProcess(
        processId,
        connectItems(START, createNode("receiveTask", "both messageRef='scan'", COLLECT), "both"),
        connectItems(
            createBoundary("stopped", "both", true, COLLECT, createMessage("stop")),
            createCatch("single", COLLECT, createMessage("scan")),
            "both"));
  }
}
