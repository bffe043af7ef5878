package io.tierflow.integration.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.camunda.client.CamundaClient;
import io.camunda.client.CamundaClientBuilder;
import io.camunda.client.api.command.ActivateJobsCommandStep1.ActivateJobsCommandStep3;
import io.camunda.client.api.command.ClientException;
import io.camunda.client.api.command.ClientStatusException;
import io.camunda.client.api.command.CreateProcessInstanceCommandStep1.CreateProcessInstanceCommandStep3;
import io.camunda.client.api.command.ProblemException;
import io.camunda.client.api.command.PublishMessageCommandStep1.PublishMessageCommandStep3;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.client.api.response.DeploymentEvent;
import io.camunda.client.api.search.enums.IncidentErrorType;
import io.camunda.client.api.search.response.Incident;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.camunda.zeebe.model.bpmn.builder.ServiceTaskBuilder;
import io.camunda.zeebe.model.bpmn.builder.StartEventBuilder;
import io.camunda.zeebe.model.bpmn.builder.zeebe.MessageBuilder;
import io.grpc.Status;
import io.tierflow.cli.ClientOptions;
import io.tierflow.cli.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The base of the tests that share three node processes and use the unmodified Java client. */
@Tag("process")
public abstract class ClusterTest {
  public enum Protocol {
    GRPC,
    REST
  }

  public static final Duration TIMEOUT = Duration.ofSeconds(60);
  public static final Duration HOUR = Duration.ofHours(1);
  public static final Path HOME = Path.of(System.getProperty("tierflow.home"));

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();
  private static final Map<Status.Code, Integer> HTTP_STATUS_BY_CODE =
      Map.of(
          Status.Code.INVALID_ARGUMENT, 400,
          Status.Code.NOT_FOUND, 404,
          Status.Code.ALREADY_EXISTS, 409,
          Status.Code.FAILED_PRECONDITION, 409,
          Status.Code.DEADLINE_EXCEEDED, 504);

  public static TestCluster cluster;

  private record SharedCluster(TestCluster cluster) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      cluster.close();
      Directories.deleteTree(cluster.directory);
      // With several forks, each test class has its own root context in the same JVM.
      ClusterTest.cluster = null;
    }
  }

  @RegisterExtension
  static final BeforeAllCallback CLUSTER_STARTER =
      context -> {
        if (cluster == null) {
          cluster = new TestCluster(Files.createTempDirectory("tierflow-test"), 3, 4);
          context
              .getRoot()
              .getStore(ExtensionContext.Namespace.GLOBAL)
              .put(SharedCluster.class, new SharedCluster(cluster));
          cluster.waitForIndex();
        }
      };

  /** Unique to the test. It is the default process id, and the prefix of all other names. */
  public final String processId = "test" + TEST_COUNT.incrementAndGet();

  public CamundaClient client;
  public int gatewayId;

  @BeforeEach
  void connectClient() {
    client = configureClient(gatewayId, getProtocol()).defaultRequestTimeout(TIMEOUT).build();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  Protocol getProtocol() {
    return Protocol.GRPC;
  }

  public static CamundaClientBuilder configureClient(int nodeId, Protocol protocol) {
    CamundaClientBuilder builder =
        CamundaClient.newClientBuilder()
            .grpcAddress(URI.create("http://" + getGrpcAddress(nodeId)))
            .restAddress(getRestAddress(nodeId));
    return protocol == Protocol.GRPC ? builder.preferRestOverGrpc(false) : builder;
  }

  public static String getGrpcAddress(int nodeId) {
    return "127.0.0.1:" + cluster.getGrpcPort(nodeId);
  }

  public static URI getRestAddress(int nodeId) {
    return URI.create("http://127.0.0.1:" + (cluster.getGrpcPort(nodeId) + 1));
  }

  public String qualifyName(String name) {
    return processId + "-" + name;
  }

  public StartEventBuilder startModel() {
    return Bpmn.createExecutableProcess(processId).startEvent();
  }

  public Consumer<ServiceTaskBuilder> setJobType(String type) {
    return task -> task.zeebeJobType(qualifyName(type));
  }

  public Consumer<MessageBuilder> setMessage(String name, String keyExpression) {
    return message -> message.name(qualifyName(name)).zeebeCorrelationKeyExpression(keyExpression);
  }

  /** Deploys a process that is one service task, with the id and the type {@code work}. */
  public DeploymentEvent deployOneTask() {
    return deployModel(startModel().serviceTask("work", setJobType("work")).endEvent().done());
  }

  public DeploymentEvent deployModel(BpmnModelInstance model) {
    return deployResource(Bpmn.convertToString(model).getBytes(UTF_8));
  }

  public DeploymentEvent deployResource(byte[] content) {
    return client.newDeployResourceCommand().addResourceBytes(content, "model.bpmn").execute();
  }

  /** All helpers take JSON with single quotes. */
  public static String toJson(String text) {
    return text.replace('\'', '"');
  }

  public static JsonNode parseJson(String text) {
    try {
      return ClientOptions.parseJson(text);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public static void assertJson(Object actual, String expected) {
    assertThat(parseJson(actual.toString())).isEqualTo(parseJson(toJson(expected)));
  }

  public CreateProcessInstanceCommandStep3 prepareCreation(String variables) {
    return client
        .newCreateInstanceCommand()
        .bpmnProcessId(processId)
        .latestVersion()
        .variables(toJson(variables));
  }

  public long createInstance(String variables) {
    return prepareCreation(variables).execute().getProcessInstanceKey();
  }

  /** Returns the final variables. */
  public String runInstance(String variables) {
    return prepareCreation(variables).withResult().requestTimeout(TIMEOUT).execute().getVariables();
  }

  public PublishMessageCommandStep3 prepareMessage(String name, String key, String variables) {
    return client
        .newPublishMessageCommand()
        .messageName(qualifyName(name))
        .correlationKey(key)
        .variables(toJson(variables));
  }

  public void publishMessage(String name, String key, String variables) {
    prepareMessage(name, key, variables).execute();
  }

  public ActivateJobsCommandStep3 prepareActivation(String type, int maxCount) {
    return client.newActivateJobsCommand().jobType(qualifyName(type)).maxJobsToActivate(maxCount);
  }

  public List<ActivatedJob> activateJobs(String type, int count) {
    List<ActivatedJob> jobs = new ArrayList<>();
    while (jobs.size() < count) {
      List<ActivatedJob> batch = prepareActivation(type, count - jobs.size()).execute().getJobs();
      assertThat(batch).as("jobs of type %s after the first %d", type, jobs.size()).isNotEmpty();
      jobs.addAll(batch);
    }
    return jobs;
  }

  public ActivatedJob activateJob(String type) {
    return activateJobs(type, 1).getFirst();
  }

  public void assertNoJob(String type) {
    // A poll is refused if a partition has not confirmed its empty backlog within the timeout. The
    // documented bound for that is 3 s after a node's failure; the rest is for a loaded machine.
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
    while (true) {
      try {
        assertThat(
                prepareActivation(type, 1)
                    .requestTimeout(Duration.ofMillis(300))
                    .execute()
                    .getJobs())
            .isEmpty();
        return;
      } catch (ClientException e) {
        assertThat(e).hasMessageContaining("No job was activated");
        assertThat(deadlineNanos - System.nanoTime()).as(e.getMessage()).isPositive();
      }
    }
  }

  public void completeJob(ActivatedJob job, String variables) {
    client.newCompleteCommand(job).variables(toJson(variables)).execute();
  }

  public HttpResponse<String> sendRest(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(getRestAddress(gatewayId).resolve("/v2" + path))
            .method(method, HttpRequest.BodyPublishers.ofString(toJson(body)));
    return HTTP.sendAsync(
            (headers.length == 0 ? request : request.headers(headers)).build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  /** Returns a missing node if the instance has ended. */
  public JsonNode getInstance(long instanceKey) {
    HttpResponse<String> response = sendRest("GET", "/process-instances/" + instanceKey, "");
    assertThat(response.statusCode()).as(response.body()).isIn(200, 404);
    JsonNode instance = parseJson(response.body());
    return instance.path("state").asText().equals("ACTIVE") ? instance : MissingNode.getInstance();
  }

  public List<String> getActiveElementIds(long instanceKey) {
    return getInstance(instanceKey).path("activeElements").findValuesAsText("elementId");
  }

  public void awaitEnd(long instanceKey) {
    waitUntil(() -> assertThat(getInstance(instanceKey).toString()).isEmpty());
  }

  public Incident awaitIncident(long instanceKey, IncidentErrorType expectedType) {
    waitUntil(() -> assertThat(getInstance(instanceKey).path("incidents")).isNotEmpty());
    Incident incident =
        client
            .newIncidentSearchRequest()
            .filter(filter -> filter.processInstanceKey(instanceKey))
            .execute()
            .singleItem();
    assertThat(incident.getErrorType()).as(incident.getErrorMessage()).isEqualTo(expectedType);
    return incident;
  }

  /** Repeats {@code assertion} until it passes or {@link #TIMEOUT} has elapsed. */
  public static void waitUntil(Runnable assertion) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        assertion.run();
        return;
      } catch (AssertionError failure) {
        if (System.nanoTime() > deadlineNanos) {
          throw failure;
        }
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
  }

  /** Accepts the gRPC code or its HTTP status, and returns the error's text. */
  public static String assertRejected(Status.Code expected, ThrowingCallable call) {
    Throwable failure = catchThrowable(call);
    if (failure instanceof ProblemException problem) {
      assertThat(problem.code())
          .as(problem.toString())
          .isEqualTo(HTTP_STATUS_BY_CODE.get(expected));
      return problem.details().getDetail();
    }
    assertThat(failure).as("a failure with " + expected).isInstanceOf(ClientStatusException.class);
    assertThat(((ClientStatusException) failure).getStatusCode())
        .as(failure.toString())
        .isEqualTo(expected);
    return failure.getMessage();
  }
}
