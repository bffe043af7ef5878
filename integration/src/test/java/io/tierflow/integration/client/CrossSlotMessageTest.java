package io.tierflow.integration.client;

import static io.tierflow.integration.support.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.CamundaClient;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.camunda.zeebe.model.bpmn.builder.AbstractActivityBuilder;
import io.camunda.zeebe.model.bpmn.builder.AbstractFlowNodeBuilder;
import io.camunda.zeebe.model.bpmn.builder.StartEventBuilder;
import io.tierflow.cli.ClientOptions;
import io.tierflow.cli.LocalCluster;
import io.tierflow.cli.LocalNode;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.DelayingProxy;
import io.tierflow.integration.support.NodeEndpoints;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Messages whose key is not their instance's main key, while the nodes' links are slower than the
 * client's. Each node listens on 127.0.0.2, behind proxies on its advertised ports.
 *
 * <p>With the default settings, the slow node hands over its leaderships during the tests. With
 * fixed leaders, it keeps them, so every test meets a slow partition.
 */
@ParameterizedClass(name = "hasFixedLeaders={0}")
@ValueSource(booleans = {false, true})
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
class CrossSlotMessageTest {
  private static final int NODE_COUNT = 3;
  private static final int SLOW_NODE_ID = 2;
  private static final int CASE_COUNT = 40;
  private static final int LONG_STEP_CASE_COUNT = 3;
  private static final int SUCCESSOR_COUNT = 3;
  private static final String BIND_HOST = "127.0.0.2";
  private static final Duration LINK_DELAY = Duration.ofMillis(100);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final List<DelayingProxy> PROXIES = new ArrayList<>();

  private static int basePort;
  private static LocalCluster cluster;
  private static DelayingProxy slowLink;

  @Parameter boolean hasFixedLeaders;

  @BeforeParameterizedClassInvocation
  static void startCluster(boolean hasFixedLeaders, @TempDir Path directory) throws Exception {
    basePort = TestCluster.findFreeBasePort();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      for (int offset = 0; offset < 3; offset++) {
        PROXIES.add(new DelayingProxy(basePort + 10 * nodeId + offset, BIND_HOST));
      }
    }
    slowLink = PROXIES.get(3 * SLOW_NODE_ID + 2);
    Map<String, String> settings =
        new TreeMap<>(
            Map.of(
                "partitions", "3",
                "host", BIND_HOST,
                "advertised-host", "127.0.0.1",
                "insecure", "true",
                "state-memory", "128MiB",
                "min-free-disk", "1MiB"));
    if (hasFixedLeaders) {
      settings.putAll(Map.of("warm-up", "0s", "degraded-delay", "1h"));
    }
    cluster = LocalCluster.create(directory, NODE_COUNT, basePort, settings);
    cluster.start();
    try (CamundaClient client =
        CamundaClient.newClientBuilder()
            .grpcAddress(URI.create("http://127.0.0.1:" + basePort))
            .preferRestOverGrpc(false)
            .defaultRequestTimeout(TestCluster.TIMEOUT)
            .build()) {
      client
          .newDeployResourceCommand()
          .addProcessModel(
              createModel("review", start -> start.userTask("task").zeebeUserTask()), "review.bpmn")
          .addProcessModel(
              createModel("pack", start -> start.serviceTask("task").zeebeJobType("pack")),
              "pack.bpmn")
          .addProcessModel(createQueueModel(), "queue.bpmn")
          .addProcessModel(
              appendLongStep(Bpmn.createExecutableProcess("begin").startEvent().message("begin")),
              "begin.bpmn")
          .addProcessModel(
              appendLongStep(
                  Bpmn.createExecutableProcess("approve").startEvent().userTask().zeebeUserTask()),
              "approve.bpmn")
          .execute();
    }
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws Exception {
    LocalNode.sendSignal("KILL", cluster.getNodes());
    for (LocalNode node : cluster.getNodes()) {
      node.awaitExit();
    }
    for (DelayingProxy proxy : PROXIES) {
      proxy.close();
    }
    PROXIES.clear();
  }

  @AfterAll
  static void closeHttpClient() {
    HTTP.shutdownNow();
  }

  @AfterEach
  void endFaults() throws Exception {
    slowLink.setDelay(Duration.ZERO);
    LocalNode.sendSignal("CONT", cluster.getNodes());
  }

  @Test
  @Order(1)
  void messageWithoutTimeToLiveReachesAnInstanceWhoseCreationWasAcknowledged() throws Exception {
    slowLink.setDelay(LINK_DELAY);
    // In the later rounds the slow node's samples of the other clocks are late too.
    for (int round = 0; round < 3; round++) {
      String keyPrefix = "short-" + round + "-";
      List<String> states =
          runCases(index ->
              () -> {
                String instanceKey = createInstance("review", keyPrefix + index);
                sendJson(
                    SLOW_NODE_ID, "/messages/publication", formatMessage(keyPrefix + index, 0));
                var response = sendRequest(0, "GET", "/process-instances/" + instanceKey, "");
                return response.statusCode() == 404
                    ? "COMPLETED"
                    : ClusterTest.parseJson(response.body()).path("state").asText();
              });
      assertThat(states).as("each instance, which its message ends").containsOnly("COMPLETED");
    }
  }

  @Test
  @Order(2)
  void searchAndCorrelationFindAnInstanceExactlyWhileItWaits() throws Exception {
    slowLink.setDelay(LINK_DELAY);
    runCases(index ->
        () -> {
          String key = "found-" + index;
          String instanceKey = createInstance("review", key);
          if (index % 2 == 0) {
            assertThat(searchByKey(key)).containsExactly(instanceKey);
            sendJson(0, "/process-instances/" + instanceKey + "/cancellation", "{}");
          } else {
            assertCorrelation(key, instanceKey);
          }
          assertThat(searchByKey(key)).isEmpty();
          return key;
        });
  }

  @Test
  @Order(3)
  void searchFindsEitherAnInstanceOrItsSuccessor() throws Exception {
    slowLink.setDelay(LINK_DELAY.dividedBy(5));
    runCases(index ->
        () -> {
          String key = "queue-" + index;
          for (int count = 0; count <= SUCCESSOR_COUNT; count++) {
            sendJson(0, "/messages/publication", formatStart(key));
          }
          for (int count = 0; count < SUCCESSOR_COUNT; count++) {
            CompletableFuture<HttpResponse<String>> end =
                startRequest(0, "POST", "/messages/publication", formatMessage(key, 0));
            do {
              assertThat(searchByKey("main-" + key)).hasSize(1);
            } while (!end.isDone());
          }
          sendJson(0, "/messages/publication", formatMessage(key, 0));
          assertThat(searchByKey("main-" + key)).isEmpty();
          return key;
        });
  }

  @Test
  @Order(4)
  void eitherAnswerToTwoStartMessagesShowsAWaitingInstance() throws Exception {
    for (int index = 0; index < LONG_STEP_CASE_COUNT; index++) {
      String key = "twice-" + index;
      String start = "{'name':'begin','correlationKey':'main-%s','variables':{'other':'%s'}}";
      CompletableFuture.anyOf(
              startRequest(0, "POST", "/messages/publication", start.formatted(key, key)),
              startRequest(1, "POST", "/messages/publication", start.formatted(key, key)))
          .join();
      sendJson(0, "/messages/correlation", formatCorrelation(key));
    }
  }

  @Test
  @Order(5)
  void listOmitsATaskOnlyOnceItsCompletionHasTakenEffect() throws Exception {
    for (int index = 0; index < LONG_STEP_CASE_COUNT; index++) {
      String key = "listed-" + index;
      String instanceKey = createInstance("approve", key);
      // The list ends at this instance's task, in the same slot, and is then faster than the step.
      createInstance("approve", key);
      String taskKey = findFirstTask(instanceKey);
      CompletableFuture<HttpResponse<String>> completion =
          startRequest(0, "POST", "/user-tasks/" + taskKey + "/completion", "{}");
      boolean isListed;
      do {
        boolean isCompleted = completion.isDone();
        isListed = findFirstTask(instanceKey).equals(taskKey);
        assertThat(isCompleted && isListed).as("a completed task is listed").isFalse();
      } while (isListed);
      assertCorrelation(key, instanceKey);
    }
  }

  @Test
  @Order(6)
  void completionDoesNotOvertakeAnAcknowledgedMessageWhileANodeIsPaused() throws Exception {
    runCases(index -> () -> createInstance("pack", "race-" + index));
    List<JsonNode> jobs = new ArrayList<>();
    TestCluster.waitUntil(
        "all jobs are activated",
        () -> {
          String activation = "{'type':'pack','timeout':600000,'maxJobsToActivate':100}";
          sendJson(0, "/jobs/activation", activation).path("jobs").forEach(jobs::add);
          return jobs.size() == CASE_COUNT;
        });
    LocalNode.sendSignal("STOP", List.of(cluster.getNode(SLOW_NODE_ID)));

    assertThat(
            runCases(index ->
                () -> {
                  String key = jobs.get(index).path("variables").path("other").asText();
                  sendJson(0, "/messages/publication", formatMessage(key, 3_600_000));
                  String path = "/jobs/" + jobs.get(index).path("jobKey").asText() + "/completion";
                  return sendRequest(0, "POST", path, "{}").statusCode();
                }))
        .as("the status of each completion")
        .containsOnly(404);
  }

  @Test
  @Order(7)
  void searchesAndCorrelationsFindEveryInstanceDuringAResize() throws Exception {
    List<String> instanceKeys = new ArrayList<>();
    for (int round = 0; round < 15; round++) {
      instanceKeys.addAll(runCases(_ -> () -> createInstance("review", "" + UUID.randomUUID())));
    }
    CompletableFuture<CommandResult> resize =
        CompletableFuture.supplyAsync(() -> runCli("resize", "--partitions=6", "--wait"));
    runCases(index ->
        () -> {
          int round = 0;
          for (; !resize.isDone(); round++) {
            if (index < 4) {
              String key = "moving-" + index + "-" + round;
              assertCorrelation(key, createInstance("review", key));
            } else {
              String instanceKey = instanceKeys.get((index + 37 * round) % instanceKeys.size());
              String search = "{'filter':{'processInstanceKey':'" + instanceKey + "'}}";
              assertThat(sendJson(index % NODE_COUNT, "/user-tasks/search", search).path("items"))
                  .as("the user tasks of instance " + instanceKey)
                  .hasSize(1);
            }
          }
          return round;
        });
    assertThat(resize.get().exitCode()).as(resize.get().errorOutput()).isZero();
  }

  @Test
  @Order(8)
  void operatorSeesBufferedAndExpiredMessages() throws Exception {
    for (String name : List.of("late \\\"scan\\\"", "stop")) {
      String message = "{'name':'%s','correlationKey':'idle','timeToLive':%d,'variables':{'n':1}}";
      sendJson(0, "/messages/publication", message.formatted(name, 0));
      sendJson(0, "/messages/publication", message.formatted(name, 3_600_000));
    }
    createInstance("review", "idle");

    JsonNode items =
        sendJson(1, "/messages/search", "{'filter':{'correlationKey':'idle'}}").path("items");
    assertThat(items.findValuesAsText("name")).containsExactly("late \"scan\"", "stop");
    assertThat(items.findValues("consumedBy"))
        .map(JsonNode::toString)
        .containsExactly("[]", "[\"review\"]");
    assertThat(items.path(0).path("variables").path("n").asInt()).isEqualTo(1);
    List<String> lines =
        runCli("message", "list", "--correlation-key=idle", "--limit=1").output().lines().toList();
    assertThat(lines.getFirst()).contains("late \"scan\", BUFFERED", "not consumed");
    String cursor = lines.getLast().replaceFirst(".*--after ", "");
    assertThat(runCli("message", "list", "--correlation-key=idle", "--after=" + cursor).output())
        .contains("stop", "consumed by [\"review\"]")
        .hasLineCount(1);
    StringBuilder metrics = new StringBuilder();
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      metrics.append(new NodeEndpoints(getHttpPort(nodeId)).fetchPage("/metrics").body());
    }
    assertThat(metrics.toString().lines())
        .filteredOn(line -> line.startsWith("tierflow_messages_expired") && !line.endsWith(" 0.0"))
        // An earlier test drops start messages on purpose.
        .filteredOn(line -> !line.contains("name=\"begin\""))
        .containsExactlyInAnyOrder(
            "tierflow_messages_expired_total{name=\"late \\\"scan\\\"\"} 1.0",
            "tierflow_messages_expired_total{name=\"stop\"} 1.0");
  }

  /** The task ends with the message "stop" for the variable "other", which is not the main key. */
  private static BpmnModelInstance createModel(
      String processId, Function<StartEventBuilder, AbstractActivityBuilder<?, ?>> addTask) {
    return addTask
        .apply(
            Bpmn.createExecutableProcess(processId)
                .zeebeProperty("tierflow:mainCorrelationKey", "=main")
                .startEvent())
        .boundaryEvent()
        .message(message -> message.name("stop").zeebeCorrelationKeyExpression("other"))
        .endEvent()
        .done();
  }

  /** The last step spends the work budget, so that the successor starts in a later transaction. */
  private static BpmnModelInstance createQueueModel() {
    return Bpmn.createExecutableProcess("queue")
        .startEvent()
        .message("next")
        .receiveTask()
        .message(message -> message.name("stop").zeebeCorrelationKeyExpression("other"))
        .scriptTask()
        .zeebeExpression("count(for i in 1..2000 return i)")
        .zeebeResultVariable("itemCount")
        .endEvent()
        .done();
  }

  /** Runs a step of many transactions, and then waits for the message "stop". */
  private static BpmnModelInstance appendLongStep(AbstractFlowNodeBuilder<?, ?> builder) {
    return builder
        .manualTask()
        .multiInstance(
            loop -> loop.sequential().zeebeInputCollectionExpression("for i in 1..20000 return i"))
        .receiveTask()
        .message(message -> message.name("stop").zeebeCorrelationKeyExpression("other"))
        .endEvent()
        .done();
  }

  private static <T> List<T> runCases(IntFunction<Callable<T>> createCase) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<T> results = new ArrayList<>();
      for (Future<T> future :
          executor.invokeAll(IntStream.range(0, CASE_COUNT).mapToObj(createCase).toList())) {
        results.add(future.get());
      }
      return results;
    }
  }

  private static String createInstance(String processId, String otherKey) throws Exception {
    String creation =
        "{'processDefinitionId':'%s','variables':{'main':'main-%s','other':'%s'}}"
            .formatted(processId, otherKey, otherKey);
    return sendJson(0, "/process-instances", creation).path("processInstanceKey").asText();
  }

  private static void assertCorrelation(String key, String instanceKey) throws Exception {
    JsonNode result = sendJson(SLOW_NODE_ID, "/messages/correlation", formatCorrelation(key));
    assertThat(result.path("processInstanceKey").asText()).isEqualTo(instanceKey);
  }

  private static List<String> searchByKey(String key) throws Exception {
    String search = "{'filter':{'correlationKey':'" + key + "'}}";
    return sendJson(SLOW_NODE_ID, "/process-instances/search", search)
        .findValuesAsText("processInstanceKey");
  }

  /** Lists the tasks of all instances from {@code startKey} on. Returns "" if there is none. */
  private static String findFirstTask(String startKey) throws Exception {
    String search = "{'page':{'after':'" + startKey + "','limit':1}}";
    return sendJson(0, "/user-tasks/search", search).at("/items/0/userTaskKey").asText();
  }

  private static String formatCorrelation(String key) {
    return "{'name':'stop','correlationKey':'" + key + "'}";
  }

  private static String formatStart(String otherKey) {
    return "{'name':'next','correlationKey':'main-%s','timeToLive':%d,'variables':{'other':'%s'}}"
        .formatted(otherKey, 3_600_000, otherKey);
  }

  private static String formatMessage(String key, long ttlMillis) {
    return "{'name':'stop','correlationKey':'%s','timeToLive':%d}".formatted(key, ttlMillis);
  }

  private static CommandResult runCli(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--address=127.0.0.1:" + basePort);
    return runCommand(command.toArray(String[]::new));
  }

  private static JsonNode sendJson(int nodeId, String path, String body) throws Exception {
    HttpResponse<String> response = sendRequest(nodeId, "POST", path, body);
    assertThat(response.statusCode()).as("%s: %s", path, response.body()).isBetween(200, 204);
    return ClientOptions.parseJson(response.body());
  }

  private static HttpResponse<String> sendRequest(
      int nodeId, String method, String path, String body) {
    return startRequest(nodeId, method, path, body).join();
  }

  /** {@code body} is JSON with single quotes. */
  private static CompletableFuture<HttpResponse<String>> startRequest(
      int nodeId, String method, String path, String body) {
    return HTTP.sendAsync(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + getHttpPort(nodeId) + "/v2" + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .timeout(TestCluster.TIMEOUT)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static int getHttpPort(int nodeId) {
    return basePort + 10 * nodeId + 1;
  }
}
