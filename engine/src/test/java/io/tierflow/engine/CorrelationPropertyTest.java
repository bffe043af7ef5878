package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createBoundary;
import static io.tierflow.engine.Models.createCatch;
import static io.tierflow.engine.Models.createEnd;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createMappings;
import static io.tierflow.engine.Models.createMessage;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static io.tierflow.engine.Models.createTimer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * Publishes numbered messages to competing instances while commands between slots are lost,
 * duplicated and reordered, terms change and slots move. Each process must consume each message
 * exactly once, and each instance in publication order. Each publication must be acknowledged.
 */
class CorrelationPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 25);
  private static final int MESSAGE_COUNT = 150;
  private static final int FAULTY_STEP_COUNT = 2_000;
  private static final String COLLECT = createMappings("output seen=append(seen, value)");

  /** Each instance ends after {@code quota} messages. */
  private static final Map<String, String> MODELS =
      new TreeMap<>(
          Map.of(
              "looping",
              createLoopingProcess("looping"),
              "pausing",
              createLoopingProcess(
                  "pausing", createCatch("pause", createTimer("timeDuration", "PT0.05S"))),
              "racing",
              createProcess(
                  "racing",
                  connectItems(
                      START,
                      createNode(
                          "receiveTask", "receive messageRef='scan'", createExtensions(COLLECT)),
                      createNode("exclusiveGateway", "more"),
                      "=count(seen) >= quota",
                      END),
                  connectItems("more", "=count(seen) < quota", "receive"),
                  connectItems(
                      createBoundary(
                          "timeout", "receive", true, createTimer("timeDuration", "PT0.1S")),
                      createCatch("pause", createTimer("timeDuration", "PT0.02S")),
                      "receive")),
              "listening",
              createProcess(
                  "listening",
                  connectItems(START, createTask("idle")),
                  connectItems(
                      createBoundary(
                          "receive",
                          "idle",
                          false,
                          createExtensions(COLLECT),
                          createMessage("scan")),
                      createNode("exclusiveGateway", "more"),
                      "=count(seen) >= quota",
                      createEnd("end", "<terminateEventDefinition/>")),
                  connectItems("more", "=count(seen) < quota", createEnd("continue")))));

  @TestFactory
  Stream<DynamicTest> eachProcessConsumesEachMessageOnceAndInOrder() {
    return IntStream.range(0, SEED_COUNT)
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> runScenario(seed)));
  }

  @Test
  void checkerDetectsLossDuplicationAndReordering() {
    checkHistory(List.of(List.of(0, 2), List.of(1)), 3);
    for (List<Integer> faulty : List.of(List.of(0), List.of(0, 1, 2), List.of(2, 0))) {
      assertThatThrownBy(() -> checkHistory(List.of(faulty, List.of(1)), 3))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static void runScenario(long seed) {
    MemoryCluster cluster = new MemoryCluster(seed);
    TestClient client = new TestClient(cluster);
    Random random = cluster.random;
    MODELS.values().forEach(client::deployResource);
    cluster.lossProbability = 0.3 * random.nextDouble();
    cluster.duplicationProbability = 0.3;
    cluster.maxDelayMillis = 1 + random.nextInt(150);
    List<String> processIds = List.copyOf(MODELS.keySet());
    Map<String, Integer> remainingQuota = new TreeMap<>();
    processIds.forEach(id -> remainingQuota.put(id, MESSAGE_COUNT));
    Map<Long, String> instances = new LinkedHashMap<>();
    Map<Long, Response> results = new HashMap<>();
    List<Publication> publications = new ArrayList<>();

    int publishedCount = 0;
    for (int step = 0;
        publishedCount < MESSAGE_COUNT
            || !remainingQuota.isEmpty()
            || results.size() < instances.size();
        step++) {
      assertThat(step).as("steps of seed " + seed).isLessThan(20_000);
      if (step == FAULTY_STEP_COUNT) {
        // Progress needs a round trip that is shorter than the racing model's timeout.
        cluster.maxDelayMillis = 2;
        cluster.lossProbability = 0;
      }
      String processId = processIds.get(random.nextInt(processIds.size()));
      int choice = random.nextInt(100);
      if (choice < 40 && publishedCount < MESSAGE_COUNT) {
        Request.Builder request =
            client.createPublishRequest(
                "scan", "k", 3_600_000, "{'value':" + publishedCount++ + "}");

        Publication publication = new Publication(client, request);
        publications.add(publication);
        publication.submitAttempt(0);
        cluster.runPending();
        publication.submitAttempt(random.nextInt(5_000));
      } else if (choice < 50 && remainingQuota.containsKey(processId)) {
        int quota = 1 + random.nextInt(Math.min(30, remainingQuota.get(processId)));
        remainingQuota.compute(
            processId, (_, remaining) -> remaining == quota ? null : remaining - quota);
        String placementKey = random.nextInt(4) == 0 ? "k" : "slot" + step;
        instances.put(
            client.createInstance(
                processId, placementKey, "{'key':'k','seen':[],'quota':" + quota + "}"),
            processId);
      } else if (choice == 99 && publishedCount < MESSAGE_COUNT) {
        publications.forEach(Publication::forgetAttempts);
        cluster.restartPartition(random.nextInt(2));
        publications.forEach(Publication::retryAfterFault);
      } else if (choice == 98 && publishedCount < MESSAGE_COUNT) {
        publications.forEach(Publication::forgetAttempts);
        cluster.moveSlots(random.nextInt(2));
        publications.forEach(Publication::retryAfterFault);
      } else {
        cluster.advanceTime(1 + random.nextInt(40));
      }
      if (step % 100 == 0) {
        collectResults(client, instances.keySet(), results);
      }
    }
    checkResults(instances, results);
    checkAnswers(cluster, publications);
  }

  private static void checkAnswers(MemoryCluster cluster, List<Publication> publications) {
    cluster.lossProbability = 0;
    cluster.runFor(10_000);
    publications.forEach(Publication::checkResponses);
    cluster.assertNoRecordRemains();
  }

  private static void checkResults(Map<Long, String> instances, Map<Long, Response> results) {
    for (String processId : MODELS.keySet()) {
      checkHistory(
          instances.keySet().stream()
              .filter(key -> instances.get(key).equals(processId))
              .map(key -> parseSeen(results.get(key)))
              .toList(),
          MESSAGE_COUNT);
    }
  }

  /** The attempts of one request. Only a new term or a slot move may drop one without an answer. */
  private static final class Publication {
    private final TestClient client;
    private final Request.Builder request;
    private final List<Long> callIds = new ArrayList<>();
    private final Set<Long> awaitedCallIds = new HashSet<>();

    Publication(TestClient client, Request.Builder request) {
      this.client = client;
      this.request = request;
    }

    void submitAttempt(long delayMillis) {
      callIds.add(client.submitRequest(request.setIsRetry(!callIds.isEmpty()), delayMillis));
      awaitedCallIds.add(callIds.getLast());
    }

    void forgetAttempts() {
      awaitedCallIds.clear();
    }

    void retryAfterFault() {
      if (getFinalResponses().isEmpty()) {
        submitAttempt(0);
      }
    }

    void checkResponses() {
      List<Response> responses = getFinalResponses();
      assertThat(responses).extracting(Response::getStatus).containsOnly(Response.Status.OK);
      assertThat(responses)
          .extracting(Response::getKey)
          .containsOnly(responses.getFirst().getKey());
      assertThat(responses).extracting(Response::getCallId).containsAll(awaitedCallIds);
    }

    private List<Response> getFinalResponses() {
      return callIds.stream()
          .map(client.cluster.responses::get)
          .filter(
              response -> response != null && response.getStatus() != Response.Status.INTERRUPTED)
          .toList();
    }
  }

  private static void collectResults(
      TestClient client, Set<Long> keys, Map<Long, Response> results) {
    for (long key : keys) {
      if (!results.containsKey(key) && !client.isRunning(key)) {
        results.put(key, client.sendAndExpectOk(client.createAwaitRequest(key)));
      }
    }
  }

  private static List<Integer> parseSeen(Response result) {
    String seen = TestClient.parseVariables(result.getInstance().getVariables()).get("seen");
    return Arrays.stream(seen.substring(1, seen.length() - 1).split(",", -1))
        .map(Integer::valueOf)
        .toList();
  }

  private static void checkHistory(List<List<Integer>> seenByInstance, int messageCount) {
    seenByInstance.forEach(seen -> assertThat(seen).isSorted());
    assertThat(seenByInstance.stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(IntStream.range(0, messageCount).boxed().toList());
  }

  private static String createLoopingProcess(String processId, String... pause) {
    List<String> back = new ArrayList<>(List.of("more", "=count(seen) < quota"));
    back.addAll(List.of(pause));
    back.add("receive");
    return createProcess(
        processId,
        connectItems(
            START,
            createCatch("receive", createExtensions(COLLECT), createMessage("scan")),
            createNode("exclusiveGateway", "more"),
            "=count(seen) >= quota",
            END),
        connectItems(back.toArray(String[]::new)));
  }
}
