package io.tierflow.loadtest.cases;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.CreateProcessInstanceWithResultRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.tierflow.loadtest.client.Command;
import io.tierflow.loadtest.client.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;

/**
 * Single request paths with one payload size.
 *
 * @param count the operations to measure
 */
record PathCases(CaseRun run, int payloadBytes, int count) {
  private static final int WORKER_COUNT = 8;
  private static final int LARGE_MODEL_TASK_COUNT = 1_000;
  private static final int HTTP_UNAVAILABLE = 503;
  private static final int MAX_REST_ATTEMPTS = 500;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Measures one path. */
  interface PathCase {
    void measurePath(PathCases paths) throws IOException, InterruptedException;
  }

  /** Runs a path with the small payload, and a tenth as often with the large one. */
  static void runSmallAndLarge(CaseRun run, PathCase path)
      throws IOException, InterruptedException {
    path.measurePath(new PathCases(run, CaseRequests.SMALL_PAYLOAD_BYTES, run.size()));
    path.measurePath(
        new PathCases(run, CaseRequests.LARGE_PAYLOAD_BYTES, Math.ceilDiv(run.size(), 10)));
  }

  private String formatName(String name) {
    return "%s, %,d B".formatted(name, payloadBytes);
  }

  private String deployProcess(String... elements) throws IOException, InterruptedException {
    return run.deployProcess(Integer.toString(payloadBytes), elements);
  }

  private JobSink createSink(String processId) {
    return new JobSink(run.client(), processId, count, JobSink.expectPayload(payloadBytes));
  }

  void measureCreation() throws IOException, InterruptedException {
    String processId = deployProcess(CaseRequests.SERVICE_TASK);
    run.measureOperations(
        formatName("creation"),
        count,
        index -> run.createWithPayload(processId, index, payloadBytes));
    JobSink jobs = createSink(processId);
    jobs.startWorkers(0, WORKER_COUNT);
    jobs.verifyJobs();
  }

  void measureCreationWithResult() throws IOException, InterruptedException {
    String processId = deployProcess(CaseRequests.TASK);
    run.measureOperations(
        formatName("with-result"), count, index -> checkResult(processId, index, payloadBytes));
  }

  private void checkResult(String processId, int index, int sizeBytes)
      throws IOException, InterruptedException {
    String variables =
        CaseRequests.formatVariables(
            processId, index, CaseRequests.formatPayload(index, sizeBytes));
    var request =
        CreateProcessInstanceWithResultRequest.newBuilder()
            .setRequest(CaseClient.createCreation(processId, variables))
            .build();
    String result =
        run.client()
            .callCommand(
                Command.createRetried(
                    GatewayGrpc.getCreateProcessInstanceWithResultMethod(), request))
            .getVariables();
    if (!JSON.readTree(result).equals(JSON.readTree(variables))) {
      throw new IOException(
          "instance %d of %s returned %.400s".formatted(index, processId, result));
    }
  }

  /** From a creation until its job reaches a waiting worker. */
  void measureJobDelivery(boolean isStreaming) throws IOException, InterruptedException {
    String processId = deployProcess(CaseRequests.SERVICE_TASK);
    JobSink jobs = createSink(processId);
    jobs.startWorkers(isStreaming ? WORKER_COUNT : 0, isStreaming ? 0 : WORKER_COUNT);
    run.measureOperations(
        formatName(isStreaming ? "streaming" : "long-polling"),
        count,
        index -> {
          run.createWithPayload(processId, index, payloadBytes);
          jobs.awaitJob(index);
        });
    jobs.verifyJobs();
  }

  /** From a publication until the job that it triggers reaches a streaming worker. */
  void measureCorrelation(boolean isCrossSlot) throws IOException, InterruptedException {
    String processId = deployProcess(CaseRequests.MESSAGE, CaseRequests.SERVICE_TASK);
    String keyPrefix = processId + (isCrossSlot ? "-other-" : "-");
    JobSink jobs = createSubscriptions(processId, keyPrefix);
    jobs.startWorkers(WORKER_COUNT, 0);
    run.measureOperations(
        formatName(isCrossSlot ? "cross-slot" : "same-slot"),
        count,
        index -> {
          run.client().publishMessage(createMessage(processId, keyPrefix, index));
          jobs.awaitJob(index);
        });
    jobs.verifyJobs();
  }

  /** Until a publication is acknowledged. */
  void measurePublication(boolean usesRest) throws IOException, InterruptedException {
    if (usesRest && !run.load().credentials().equals(Credentials.PLAINTEXT)) {
      throw new IOException("publish-rest supports only clusters without TLS");
    }
    String processId = deployProcess(CaseRequests.MESSAGE, CaseRequests.SERVICE_TASK);
    JobSink jobs = createSubscriptions(processId, processId + "-");
    List<InetSocketAddress> gateways = run.load().resolveAddresses();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      run.measureOperations(
          formatName(usesRest ? "publish-rest" : "publish-grpc"),
          count,
          index -> {
            PublishMessageRequest message = createMessage(processId, processId + "-", index);
            if (usesRest) {
              publishOverRest(http, gateways.get(index % gateways.size()), message);
            } else {
              run.client().publishMessage(message);
            }
          });
    }
    jobs.startWorkers(0, WORKER_COUNT);
    jobs.verifyJobs();
  }

  private JobSink createSubscriptions(String processId, String keyPrefix)
      throws IOException, InterruptedException {
    CaseRun.runOperations(
        count,
        run.concurrency(),
        index ->
            run.client()
                .createInstance(
                    processId,
                    index,
                    CaseRequests.formatVariables(
                        processId, index, "\"key\":\"" + keyPrefix + index + "\"")));
    return createSink(processId);
  }

  private PublishMessageRequest createMessage(String name, String keyPrefix, int index) {
    return CaseRequests.createMessage(
        name, keyPrefix + index, index, CaseRequests.formatPayload(index, payloadBytes));
  }

  private void publishOverRest(
      HttpClient http, InetSocketAddress gateway, PublishMessageRequest message)
      throws IOException, InterruptedException {
    ObjectNode body =
        JSON.createObjectNode()
            .put("name", message.getName())
            .put("correlationKey", message.getCorrelationKey())
            .put("messageId", message.getMessageId())
            .put("timeToLive", message.getTimeToLive())
            .putRawValue("variables", new RawValue(message.getVariables()));
    int port = gateway.getPort() + run.load().options().publishing().restPortOffset();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://" + gateway.getHostString() + ":" + port + "/v2/messages/publication"))
            .header("Content-Type", "application/json")
            .timeout(run.load().progressTimeout())
            .POST(HttpRequest.BodyPublishers.ofByteArray(JSON.writeValueAsBytes(body)))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    for (int attempt = 1;
        attempt < MAX_REST_ATTEMPTS && response.statusCode() == HTTP_UNAVAILABLE;
        attempt++) {
      run.client().countRefusal();
      Thread.sleep(20);
      response = http.send(request, HttpResponse.BodyHandlers.ofString());
    }
    if (response.statusCode() != 200) {
      throw new IOException(
          "POST %s returned %d: %s"
              .formatted(request.uri(), response.statusCode(), response.body()));
    }
  }

  /** Deploys one process at a time, a hundredth as often, since deployments are never deleted. */
  void measureDeployment() throws IOException, InterruptedException {
    int taskCount = payloadBytes == CaseRequests.LARGE_PAYLOAD_BYTES ? LARGE_MODEL_TASK_COUNT : 1;
    int deploymentCount = Math.ceilDiv(run.size(), 100);
    String prefix = run.id() + "-" + taskCount + "-";
    List<String> tasks = Collections.nCopies(taskCount, CaseRequests.TASK);
    run.measurePhase(
        "deployment, %,d tasks".formatted(taskCount),
        deploymentCount,
        latencyMicros -> {
          for (int index = 0; index < deploymentCount; index++) {
            var request = CaseRequests.createDeployment(prefix + index, tasks);
            long startNanos = System.nanoTime();
            run.client().deployResources(request);
            CaseRun.recordLatency(latencyMicros, startNanos, System.nanoTime());
          }
        });
    CaseRun.runOperations(
        deploymentCount,
        1,
        index -> checkResult(prefix + index, index, CaseRequests.SMALL_PAYLOAD_BYTES));
  }
}
