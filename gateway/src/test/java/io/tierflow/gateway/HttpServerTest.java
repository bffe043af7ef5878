package io.tierflow.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.DeploymentEvent;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.http.HttpFilter;
import io.tierflow.gateway.http.HttpReply;
import io.tierflow.gateway.http.HttpRoute;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.gateway.testing.TestModels;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.UserTaskView;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
  private static final String HOST = "Host: localhost:8080\r\n";
  private static final String PUBLISH = "POST /v2/messages/publication";

  private static final byte[] MODEL = TestModels.createShipment("key");

  private ServerFixture fixture;

  @BeforeEach
  void startServer() throws Exception {
    HttpRoute echo =
        new HttpRoute(
            "GET",
            "/echo/{}/*",
            call ->
                Thread.startVirtualThread(() ->
                    call.respond(
                        new HttpReply(
                            200,
                            "text/plain",
                            (call.getPathParameter(0) + "|" + call.getPathParameter(1))
                                .getBytes(UTF_8),
                            Map.of()))));
    HttpFilter filter =
        call ->
            call.getHeader("x-deny") == null
                ? null
                : HttpReply.createProblem(401, "UNAUTHENTICATED", "denied", call.getPath());
    fixture =
        new ServerFixture(
            new ClientServerSettings(
                "127.0.0.1",
                0,
                0,
                new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory()),
                null,
                null,
                List.of(),
                GrpcAuthorizer.ALLOW_ALL,
                List.of(echo),
                filter));
  }

  @AfterEach
  void stopServer() {
    fixture.close();
  }

  private static String formatRequest(String target, String headers, String body) {
    return target
        + " HTTP/1.1\r\n"
        + headers
        + "Content-Length: "
        + body.getBytes(UTF_8).length
        + "\r\n\r\n"
        + body;
  }

  private Socket writeRequests(String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.server.getHttpPort());
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private String exchangeText(String text) throws IOException {
    try (Socket socket = writeRequests(text)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private String sendRequest(String target, String headers, String body) throws IOException {
    return exchangeText(formatRequest(target, headers + "Connection: close\r\n", body));
  }

  @Test
  void refusesForeignOriginsAndHosts() throws IOException {
    String body = "{\"name\":\"m\"}";
    for (String headers :
        List.of(
            HOST + "Origin: http://example.test\r\n",
            HOST + "Origin: null\r\n",
            HOST + "Origin: http://localhost:3000\r\n",
            "Host: localhost.example.test\r\n",
            "Host: 127.0.0.1.example.test\r\n")) {
      assertThat(sendRequest(PUBLISH, headers, body)).startsWith("HTTP/1.1 403");
    }
    assertThat(sendRequest(PUBLISH, HOST + "x-deny: 1\r\n", body)).startsWith("HTTP/1.1 401");
    assertThat(fixture.cluster.appliedRequests).isEmpty();
    assertThat(sendRequest(PUBLISH, HOST + "Origin: http://localhost:8080\r\n", body))
        .startsWith("HTTP/1.1 200");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{",
        "[]",
        "{}",
        "{\"name\":[]}",
        "{\"name\":\"m\",\"timeToLive\":1.5}",
        "{\"name\":\"m\",\"variables\":3}",
        "{\"name\":\"m\",\"other\":1}"
      })
  void refusesBadBodies(String body) throws IOException {
    assertThat(sendRequest(PUBLISH, HOST, body))
        .startsWith("HTTP/1.1 400")
        .contains("application/problem+json");
  }

  @Test
  void refusesMalformedRequests() throws IOException {
    assertThat(sendRequest("GET /%zz", HOST, "")).startsWith("HTTP/1.1 400");
    assertThat(sendRequest("POST /v2/jobs/x/completion", HOST, "")).startsWith("HTTP/1.1 400");
    assertThat(
            sendRequest(
                "POST /v2/deployments", HOST + "Content-Type: multipart/form-data\r\n", "x"))
        .startsWith("HTTP/1.1 400");
    assertThat(
            sendRequest(
                "POST /v2/deployments",
                HOST + "Content-Type: multipart/form-data; boundary=b\r\n",
                "x"))
        .startsWith("HTTP/1.1 400");
    assertThat(sendRequest("GET /v2/decisions", HOST, "")).startsWith("HTTP/1.1 404");
  }

  @Test
  void namesTheLimitOnTheResourcesOfADeployment() throws IOException {
    String part =
        "--b\r\nContent-Disposition: form-data; name=\"resources\"; filename=\"r.bpmn\"\r\n\r\nx\r\n";
    assertThat(
            sendRequest(
                "POST /v2/deployments",
                HOST + "Content-Type: multipart/form-data; boundary=b\r\n",
                part.repeat(2_000) + "--b--\r\n"))
        .contains("1 to 1000 resources");
  }

  @Test
  void keepsTheTextOfVariablesAndHonoursTheIdempotencyKey() throws IOException {
    String variables = "{\"n\":123456789012345678901234567890.10}";
    for (int attempt = 0; attempt < 2; attempt++) {
      sendRequest(
          PUBLISH,
          HOST + "Idempotency-Key: a\r\n",
          "{\"name\":\"m\",\"correlationKey\":42,\"variables\":" + variables + "}");
    }
    assertThat(fixture.cluster.appliedRequests).hasSize(1);
    PublishMessage message = fixture.cluster.appliedRequests.getFirst().getPublishMessage();
    assertThat(message.getVariables().toStringUtf8()).isEqualTo(variables);
    assertThat(message.getCorrelationKey()).isEqualTo("42");
  }

  @Test
  void findsInstancesByCorrelationKey() throws IOException {
    fixture.cluster.responder =
        request ->
            Response.newBuilder().setPage(Page.newBuilder().addInstanceKeys(request.getSlot()));
    assertThat(
            sendRequest(
                "POST /v2/process-instances/search",
                HOST,
                "{\"filter\":{\"correlationKey\":\"s\"}}"))
        .contains("\"processInstanceKey\":\"" + Slots.getSlotOfCorrelationKey("s") + "\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          incidents         | 'processInstanceKey': {'$in': []}
          user-tasks        | 'processInstanceKey': {'$in': [], '$notIn': []}
          incidents         | 'processInstanceKey': {'$eq': '1', '$in': ['2']}
          incidents         | 'processInstanceKey': {'$eq': '1', '$exists': false}
          incidents         | 'processInstanceKey': {'$exists': false}
          incidents         | 'processInstanceKey': {'$eq': null}
          incidents         | 'processInstanceKey': ''
          incidents         | 'errorType': {}
          user-tasks        | 'state': ''
          user-tasks        | 'assignee': ''
          user-tasks        | 'candidateGroup': []
          process-instances | 'correlationKey': 's', 'hasIncident': false
          messages          | 'correlationKey': 's', 'name': ''
          messages          | 'correlationKey': {'$in': []}
          """)
  void refusesAConditionThatASearchCannotApply(String kind, String conditions) throws IOException {
    assertThat(sendSearch(kind, "{'filter': {" + conditions + "}}")).startsWith("HTTP/1.1 400");
  }

  private String sendSearch(String kind, String body) throws IOException {
    return sendRequest("POST /v2/" + kind + "/search", HOST, body.replace('\'', '"'));
  }

  private static JsonNode parseBody(String response) throws IOException {
    assertThat(response).startsWith("HTTP/1.1 200");
    return new ObjectMapper().readTree(response.substring(response.indexOf("\r\n\r\n")));
  }

  @Test
  void writesTheFieldsThatTheApiDescriptionRequires() throws IOException {
    fixture.cluster.responder =
        _ ->
            Response.newBuilder()
                .setInstance(InstanceView.getDefaultInstance())
                .setPage(
                    Page.newBuilder()
                        .addIncidents(IncidentView.getDefaultInstance())
                        .addUserTasks(UserTaskView.newBuilder().setUserTaskKey(1)));
    JsonNode page = parseBody(sendSearch("incidents", "{}"));
    fixture.execute(() -> fixture.cluster.jobs.createJob(0, "{}"));
    String poll =
        "{\"type\":\"%s\",\"timeout\":60000,\"maxJobsToActivate\":1}".formatted(FakeJobs.TYPE);

    assertHasFields(page.path("page"), "startCursor");
    assertHasFields(page.path("items").get(0), "rootProcessInstanceKey");
    assertHasFields(
        page.path("items").get(1),
        "name assignee candidateGroups candidateUsers completionDate customHeaders dueDate"
            + " followUpDate externalFormReference formKey priority processName tags"
            + " rootProcessInstanceKey");
    assertHasFields(
        parseBody(sendRequest("GET /v2/process-instances/1", HOST, "")),
        "processDefinitionName processDefinitionVersionTag endDate parentElementInstanceKey"
            + " rootProcessInstanceKey");
    assertHasFields(
        parseBody(sendRequest("POST /v2/jobs/activation", HOST, poll)).path("jobs").get(0),
        "userTask rootProcessInstanceKey");
    assertHasFields(parseBody(sendRequest("GET /v2/topology", HOST, "")), "lastCompletedChangeId");
    assertHasFields(
        deployFile("filename=a.bpmn"), "decisionDefinition decisionRequirements form resource");
  }

  private static void assertHasFields(JsonNode view, String names) {
    assertThat(view.fieldNames()).toIterable().contains(names.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          filename="Customs, EU; a=b: c.bpmn"                    | Customs, EU; a=b: c.bpmn
          filename="Zürich \\"1\\".bpmn"                         | Zürich "1".bpmn
          filename="models\\a.bpmn"                              | models\\a.bpmn
          filename="a.bpmn"; filename*=UTF-8''Z%C3%BCrich+1.bpmn | Zürich+1.bpmn
          """)
  void keepsTheNameOfADeployedFile(String parameter, String expectedName) throws IOException {
    assertThat(deployFile(parameter).path("processDefinition").path("resourceName").asText())
        .isEqualTo(expectedName);
    assertThat(
            fixture.core.getMetadata().getDeployments(0).getResources(0).getContent().toByteArray())
        .isEqualTo(MODEL);
  }

  @Test
  void acceptsAFileNameThatTheJavaClientSendsInLatin1() {
    try (CamundaClient client = fixture.createClient(true)) {
      DeploymentEvent deployment =
          client.newDeployResourceCommand().addResourceBytes(MODEL, "Zollprüfung.bpmn").execute();

      assertThat(deployment.getProcesses().getFirst().getResourceName())
          .isEqualTo("Zollprüfung.bpmn");
    }
  }

  /** Returns the deployment's entry. */
  private JsonNode deployFile(String fileNameParameter) throws IOException {
    String form =
        "--b\r\nContent-Disposition: form-data; name=\"tenantId\"\r\n\r\n<default>\r\n"
            + ("--b\r\nContent-Disposition: form-data; name=\"resources\"; " + fileNameParameter)
            + ("\r\nContent-Type: text/xml\r\n\r\n" + new String(MODEL, UTF_8) + "\r\n--b--\r\n");
    String headers = "Content-Type: multipart/form-data; boundary=\"b\"; charset=UTF-8\r\n";
    return parseBody(sendRequest("POST /v2/deployments", headers, form)).path("deployments").get(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"1a\"", "\"a b\"", "\"\""})
  void refusesInvalidTags(String tags) throws IOException {
    String creation = "{\"processDefinitionId\": \"p\", \"tags\": [%s]}";
    assertThat(sendRequest("POST /v2/process-instances", HOST, creation.formatted(tags)))
        .startsWith("HTTP/1.1 400");
    assertThat(sendRequest("POST /v2/process-instances", HOST, creation.formatted("\"aZ0_-:.\"")))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void ignoresRepeatedTags() throws IOException {
    String creation = "{\"processDefinitionId\": \"p\", \"tags\": [\"b\"%s]}";

    parseBody(
        sendRequest(
            "POST /v2/process-instances", HOST, creation.formatted(",\"a\",\"b\"".repeat(10))));

    assertThat(fixture.cluster.appliedRequests.getFirst().getCreateInstance().getTagsList())
        .containsExactly("b", "a");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    assertThat(
            exchangeText(
                formatRequest(PUBLISH, HOST, "{\"name\":\"m\"}")
                    + formatRequest("GET /echo/a/b/c?d", HOST + "Connection: close\r\n", "")))
        .containsSubsequence("messageKey", "a|b/c");
  }

  @ParameterizedTest
  @CsvSource({"Content-Length: 9000000, 413", "Expect: other, 417", "Content-Length: x, 400"})
  void refusesAPipelinedRequestAfterTheEarlierResponse(String header, int status)
      throws IOException {
    assertThat(
            exchangeText(
                formatRequest(PUBLISH, HOST, "{\"name\":\"m\"}")
                    + PUBLISH
                    + " HTTP/1.1\r\nConnection: close\r\n"
                    + header
                    + "\r\n\r\n"))
        .startsWith("HTTP/1.1 200")
        .contains("HTTP/1.1 " + status);
  }

  @Test
  void refusesAnOversizedChunkedBodyInOrderAndServesTheNextRequest() throws IOException {
    String chunks = ("100000\r\n" + "x".repeat(1 << 20) + "\r\n").repeat(9) + "0\r\n\r\n";
    assertThat(
            exchangeText(
                formatRequest(PUBLISH, HOST, "{\"name\":\"m\"}")
                    + (PUBLISH + " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks)
                    + formatRequest("GET /echo/a/b", "Connection: close\r\n", "")))
        .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 413", "HTTP/1.1 200", "a|b");
  }

  @Test
  void refusesARequestBeforeItAsksForTheBody() throws IOException {
    assertThat(
            exchangeText(
                PUBLISH
                    + " HTTP/1.1\r\nx-deny: 1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n"))
        .startsWith("HTTP/1.1 401");
  }

  @Test
  void doesNotBufferTheBodiesOfRefusedRequests() throws IOException {
    String request = formatRequest(PUBLISH, "x-deny: 1\r\n", "x".repeat(8 << 20));
    List<Socket> sockets = new ArrayList<>();
    // These bodies are twice the budget for partly received requests.
    for (int index = 0; index < 16; index++) {
      sockets.add(writeRequests(request.substring(0, request.length() - 1)));
    }
    for (Socket socket : sockets) {
      try (socket) {
        socket.getOutputStream().write('x');
        assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 401");
      }
    }
  }

  @Test
  void limitsTheNumberOfHeaders() throws IOException {
    assertThat(sendRequest("GET /echo/a/b", "a:\r\n".repeat(98), "")).startsWith("HTTP/1.1 200");
    assertThat(sendRequest("GET /echo/a/b", "a:\r\n".repeat(99), ""))
        .startsWith("HTTP/1.1 400")
        .contains("100 headers");
  }

  @Test
  void limitsTheFieldsAndListsOfABody() throws IOException {
    assertThat(sendRequest(PUBLISH, HOST, "{" + "\"a\":null,".repeat(10_000) + "\"name\":\"m\"}"))
        .contains("exceeds the limit of 10000");
    assertThat(
            sendRequest(
                "POST /v2/jobs/activation",
                HOST,
                "{\"tenantIds\":[" + "\"\",".repeat(10_000) + "\"\"]}"))
        .contains("tenantIds must be an array of at most 10000 strings");
  }

  @Test
  void answersHeadAndOptionsWithTheStatusOfGet() throws IOException {
    assertThat(sendRequest("HEAD /echo/a/b", HOST, ""))
        .startsWith("HTTP/1.1 200")
        .contains("content-length: 3")
        .endsWith("\r\n\r\n");
    assertThat(sendRequest("OPTIONS /echo/a/b", HOST, "")).startsWith("HTTP/1.1 200");
    assertThat(sendRequest("HEAD /v2/messages/publication", HOST, "")).startsWith("HTTP/1.1 404");
  }

  @Test
  void jobsAreReturnedIfAStallDelaysTheirPollBeyondItsTimeout() throws Exception {
    String poll =
        "{\"type\":\"%s\",\"timeout\":60000,\"maxJobsToActivate\":1,\"requestTimeout\":500}"
            .formatted(FakeJobs.TYPE);
    fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(0, "{}"));
    String request =
        formatRequest("POST /v2/jobs/activation", HOST + "Connection: close\r\n", poll);

    try (Socket socket =
        fixture.callOnLoop(() -> {
          Socket opened = writeRequests(request);
          Thread.sleep(1_500);
          return opened;
        })) {
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 503");
    }

    fixture.waitUntil(() -> fixture.cluster.jobs.returnedLeaseIds.size() == 1);
  }

  @Test
  void aDrainingServerWaitsForAPooledConnectionAndEndsItWithAResponse() throws Exception {
    String request = formatRequest(PUBLISH, HOST, "{\"name\":\"m\"}");
    try (Socket socket = writeRequests(request)) {
      fixture.waitUntil(() -> socket.getInputStream().available() > 0);

      Thread drain = Thread.startVirtualThread(() -> fixture.server.drainJobs(50_000));
      fixture.waitUntil(fixture.core::isJobDeliveryStopped);
      assertThat(drain.join(Duration.ofMillis(200))).isFalse();
      socket.getOutputStream().write(request.getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence(
              "HTTP/1.1 200", "keep-alive: timeout=5", "HTTP/1.1 200", "connection: close");
      drain.join();
    }
  }

  @Test
  void aStoppingServerRefusesTheNextRequestOfAnIdleConnection() throws Exception {
    String request = formatRequest(PUBLISH, HOST, "{\"name\":\"m\"}");
    try (Socket socket = writeRequests(request)) {
      fixture.waitUntil(() -> socket.getInputStream().available() > 0);

      fixture.server.shutdown(5_000);

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 503", "connection: close");
    }
  }

  @Test
  void aPollEndsWhenItsClientDisconnects() throws Exception {
    Socket socket =
        writeRequests(
            formatRequest(
                "POST /v2/jobs/activation",
                HOST,
                "{\"type\":\"t\",\"timeout\":1000,\"maxJobsToActivate\":1,\"requestTimeout\":600000}"));
    fixture.waitForWorkers(1);
    socket.close();
    fixture.waitForWorkers(0);
    assertThat(fixture.callOnLoop(fixture.core::getStats).deliveredJobCount()).isZero();
  }

  @Test
  void servesTheRequestsThatAClientPipelinedBeforeItDisconnected() throws Exception {
    String poll =
        "{\"type\":\"t\",\"timeout\":1000,\"maxJobsToActivate\":1,\"requestTimeout\":600000}";
    StringBuilder requests = new StringBuilder();
    for (int index = 0; index < 100; index++) {
      long jobKey = fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(0, "{}"));
      requests.append(formatRequest("POST /v2/jobs/" + jobKey + "/completion", HOST, "{}"));
      if (index == 10) {
        requests.append(formatRequest("POST /v2/jobs/activation", HOST, poll));
      }
    }
    writeRequests(requests.toString()).close();

    fixture.waitUntil(() -> fixture.cluster.jobs.getJobCount() == 0);
    fixture.waitForWorkers(0);
  }

  @Test
  void servesNoRequestBehindTheLastResponse() throws Exception {
    String request = formatRequest(PUBLISH, HOST, "{\"name\":\"m\"}");
    fixture.server.drainJobs(0);

    assertThat(exchangeText(request.repeat(3))).containsOnlyOnce("HTTP/1.1");
    fixture.server.shutdown(5_000);
    assertThat(fixture.cluster.appliedRequests).hasSize(1);
  }
}
