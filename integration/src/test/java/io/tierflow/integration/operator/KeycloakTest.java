package io.tierflow.integration.operator;

import static io.tierflow.integration.support.KeycloakServer.SECRET;
import static io.tierflow.integration.support.TestCluster.runCommand;
import static io.tierflow.integration.support.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.camunda.client.CamundaClient;
import io.camunda.client.CredentialsProvider;
import io.camunda.client.api.CamundaFuture;
import io.camunda.client.api.worker.JobHandler;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tierflow.integration.support.Browsers;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.KeycloakServer;
import io.tierflow.integration.support.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;

/** Three nodes that trust the realm of examples/keycloak-realm.json in a real Keycloak. */
@Tag("process")
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KeycloakTest {
  private static final Path HOME = Path.of(System.getProperty("tierflow.home"));
  private static final String REALM = "company";
  private static final String TOPOLOGY = "GET /v2/topology";

  private static final String RENEWING_CLIENT =
      """
      {"clientId": "renewing", "secret": "test-secret", "serviceAccountsEnabled": true,
       "defaultClientScopes": ["tierflow"], "attributes": {"access.token.lifespan": "5"}},
      """;
  private static final String RENEWING_USER =
      """
      {"username": "service-account-renewing", "enabled": true,
       "serviceAccountClientId": "renewing", "realmRoles": ["tierflow-client"]},
      """;

  @TempDir static Path directory;
  private static KeycloakServer keycloak;
  private static TestCluster cluster;
  private static HttpClient httpClient;
  private static Path caFile;
  private static Path auditFile;
  private static String nodeUrl;

  @BeforeAll
  @Timeout(900)
  static void startServers() throws Exception {
    keycloak = new KeycloakServer(directory);
    Path keys = directory.resolve("keys");
    runCommand("certificates", "--dir=" + keys, "--hosts=127.0.0.1");
    caFile = keys.resolve("ca.crt");
    auditFile = directory.resolve("audit.jsonl");
    cluster =
        new TestCluster(
            directory.resolve("cluster"),
            3,
            Map.of(
                "partitions",
                "1",
                "warm-up",
                "0s",
                "security-dir",
                keys.resolve("nodes/127.0.0.1").toString(),
                "oidc-issuer",
                keycloak.getIssuer(REALM),
                "oidc-console-client",
                "console",
                "audit-log",
                auditFile.toString()));
    nodeUrl = "https://127.0.0.1:" + (cluster.basePort + 1);
    var tls =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(caFile.toFile());
    httpClient =
        HttpClient.newBuilder().sslContext(((JdkSslContext) tls.build()).context()).build();
    keycloak.waitUntilReady();
    // The console renews a token 30 s before its expiry, so this one at each request.
    String realm =
        Files.readString(HOME.resolve("examples/keycloak-realm.json"))
            .replace("https://127.0.0.1:26501", nodeUrl)
            .replace("\"300\"", "\"30\"")
            .replace("\"clients\": [", "\"clients\": [" + RENEWING_CLIENT)
            .replace("\"users\": [", "\"users\": [" + RENEWING_USER);
    keycloak.createResource("", realm);
    keycloak.createResource("", realm.replace('"' + REALM + '"', "\"foreign\""));
    assertThat(waitForDecision(TOPOLOGY, keycloak.fetchToken(REALM, "worker"))).isEqualTo(200);
  }

  @AfterAll
  static void stopServers() {
    try (KeycloakServer _ = keycloak;
        TestCluster _ = cluster;
        HttpClient _ = httpClient) {
      // Closes those that have started.
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void javaClientUsesItsCredentialsAndItsChangesAreAudited(boolean prefersRest) throws Exception {
    Instant startTime = Instant.now();
    long definitionKey;
    long instanceKey;
    try (CamundaClient worker = openClient("worker", prefersRest);
        CamundaClient reader = openClient("dashboard", prefersRest)) {
      var deployment =
          worker.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
      definitionKey = deployment.getProcesses().getFirst().getProcessDefinitionKey();
      instanceKey =
          worker
              .newCreateInstanceCommand()
              .processDefinitionKey(definitionKey)
              .variables(Map.of("parcelId", "p-1"))
              .execute()
              .getProcessInstanceKey();
      worker
          .newSetVariablesCommand(instanceKey)
          .variables(Map.of("iban", "confidential"))
          .execute();
      reader.newTopologyRequest().execute();
      assertThatThrownBy(() -> reader.newCancelInstanceCommand(instanceKey).execute())
          .hasMessageContaining("the token has the role reader");
      worker.newCancelInstanceCommand(instanceKey).execute();
      assertThatThrownBy(() -> worker.newCancelInstanceCommand(instanceKey).execute())
          .hasMessageContaining(Long.toString(instanceKey));
    }

    List<JsonNode> records = waitForRecords(startTime, 9);
    assertThat(records)
        .map(record -> record.get("event").asText() + record.path("status").asText())
        .containsExactly(
            "request",
            prefersRest ? "outcome200" : "outcomeOK",
            "request",
            prefersRest ? "outcome204" : "outcomeOK",
            "denial",
            "request",
            prefersRest ? "outcome204" : "outcomeOK",
            "request",
            prefersRest ? "outcome404" : "outcomeNOT_FOUND");
    assertThat(records.get(1).get("result").toString()).contains(Long.toString(definitionKey));
    assertThat(records.get(4).get("name").asText()).isEqualTo("service-account-dashboard");
    assertThat(records.get(5).toString())
        .contains("service-account-worker", Long.toString(instanceKey));
    assertThat(records.get(6).get("callId")).isEqualTo(records.get(5).get("callId"));
    assertThat(auditFile).content().doesNotContain("confidential");
  }

  @Test
  void nodeJsClientUsesItsCredentials() throws Exception {
    Map<String, String> environment = createNodeJsEnvironment("worker", 0);
    String script = HOME.resolve("integration/src/test/resources/sdk-oauth-client.js").toString();

    try (ChildProcess client =
        ChildProcess.start(directory, environment, List.of("node", script))) {
      assertThat(client.awaitSuccess()).contains("gRPC", "REST");
    }
  }

  @Test
  void stockWorkersOutlastTheirTokensAndAPollWithoutARenewalDoesNot() throws Exception {
    List<String> types = List.of("stream", "rest", "nodejs");
    List<Long> javaJobKeys = new CopyOnWriteArrayList<>();
    JobHandler handler =
        (client, job) -> {
          javaJobKeys.add(job.getKey());
          client.newCompleteCommand(job).execute();
        };
    String script = HOME.resolve("integration/src/test/resources/sdk-stream-worker.js").toString();
    try (CamundaClient creator = openClient("worker", false);
        CamundaClient grpcClient = openClient("renewing", false, 1);
        CamundaClient restClient = openClient("renewing", true, 2);
        ChildProcess nodeJsWorker =
            ChildProcess.start(
                directory,
                createNodeJsEnvironment("renewing", 2),
                List.of("node", script, "nodejs", "{\"pollInterval\": 12000}"))) {
      for (String type : types) {
        BpmnModelInstance model =
            Bpmn.createExecutableProcess(type)
                .startEvent()
                .serviceTask("work", task -> task.zeebeJobType(type))
                .done();
        creator.newDeployResourceCommand().addProcessModel(model, type + ".bpmn").execute();
      }
      grpcClient.newWorker().jobType("stream").handler(handler).streamEnabled(true).open();
      restClient.newWorker().jobType("rest").handler(handler).open();
      waitUntil("the stream is open", () -> nodeJsWorker.countLines("open") == 1);

      for (int round = 0; round < 2; round++) {
        String poll =
            "{\"type\": \"none\", \"timeout\": 1000, \"maxJobsToActivate\": 1, \"requestTimeout\": 60000}";
        String token = keycloak.fetchToken(REALM, "renewing");
        assertThat(sendRequest("POST /v2/jobs/activation", token, poll)).isEqualTo(401);

        types.stream()
            .map(type ->
                creator
                    .newCreateInstanceCommand()
                    .bpmnProcessId(type)
                    .latestVersion()
                    .withResult()
                    .requestTimeout(TestCluster.TIMEOUT)
                    .send())
            .toList()
            .forEach(CamundaFuture::join);
      }

      assertThat(javaJobKeys).hasSize(4).doesNotHaveDuplicates();
      assertThat(nodeJsWorker.countLines("received")).isEqualTo(2);
      assertThat(nodeJsWorker.readOutput()).doesNotContain("UNAUTHENTICATED");
    }
  }

  @Test
  void onlyAnOperatorResizesAndTheLogNamesIt() throws Exception {
    Instant startTime = Instant.now();

    assertThat(runResize("worker").errorOutput()).contains("PERMISSION_DENIED");
    assertThat(runResize("automation").exitCode()).isZero();

    List<JsonNode> records = waitForRecords(startTime, 3);
    assertThat(records.getFirst().toString()).contains("denial", "service-account-worker");
    assertThat(records.get(1).get("name").asText()).isEqualTo("service-account-automation");
    assertThat(records.get(1).at("/parameters/resize/partitionCount").asInt()).isEqualTo(2);
    assertThat(records.getLast().get("status").asText()).isEqualTo("OK");
  }

  @Test
  void expiredForeignAndUnsignedTokensGet401() throws Exception {
    String template =
        """
        {"clientId": "%s", "secret": "%s", "serviceAccountsEnabled": true,
         "defaultClientScopes": [%s], "attributes": {"access.token.lifespan": "%d"}}
        """;
    keycloak.createResource(
        "/company/clients", template.formatted("brief", SECRET, "\"tierflow\"", 1));
    keycloak.createResource(
        "/company/clients", template.formatted("no-role", SECRET, "\"tierflow\"", 300));
    keycloak.createResource("/company/clients", template.formatted("no-audience", SECRET, "", 300));
    String briefToken = keycloak.fetchToken(REALM, "brief");
    String[] worker = keycloak.fetchToken(REALM, "worker").split("\\.", -1);
    String[] operator = keycloak.fetchToken(REALM, "automation").split("\\.", -1);
    String unsignedHeader =
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString("{\"alg\":\"none\"}".getBytes(UTF_8));

    for (String token :
        List.of(
            keycloak.fetchToken("foreign", "automation"),
            keycloak.fetchToken(REALM, "no-audience"),
            unsignedHeader + "." + operator[1] + ".",
            worker[0] + "." + operator[1] + "." + worker[2])) {
      assertThat(sendRequest(TOPOLOGY, token)).isEqualTo(401);
    }
    assertThat(sendRequest(TOPOLOGY, keycloak.fetchToken(REALM, "no-role"))).isEqualTo(403);
    waitUntil("the token has expired", () -> sendRequest(TOPOLOGY, briefToken) == 401);
  }

  @Test
  void readerGets403ForEveryRestCommand() throws Exception {
    String token = keycloak.fetchToken(REALM, "dashboard");
    String commands =
        """
        POST deployments,POST resources/1/deletion,POST decision-definitions/evaluation
        POST process-instances,POST process-instances/1/cancellation,POST incidents/1/resolution
        POST messages/publication,POST messages/correlation,POST signals/broadcast
        POST jobs/activation,POST jobs/1/completion,POST jobs/1/failure,POST jobs/1/error
        PATCH jobs/1,PUT element-instances/1/variables,POST user-tasks/1/completion
        POST user-tasks/1/assignment,DELETE user-tasks/1/assignee,PATCH user-tasks/1
        POST process-instances/1/modification,POST process-instances/1/migration
        POST process-instances/modification,POST process-instances/migration
        POST process-instances/cancellation,POST process-instances/incident-resolution
        POST process-instances/1/incident-resolution,POST batch-operations/1/cancellation
        POST batch-operations/1/suspension,POST batch-operations/1/resumption
        POST batch-operations/1/deletion\
        """;

    for (String command : commands.split("[,\n]", -1)) {
      assertThat(sendRequest(command.replace(" ", " /v2/"), token)).as(command).isEqualTo(403);
    }
    for (String query : List.of(TOPOLOGY, "GET /status", "POST /v2/incidents/search")) {
      assertThat(sendRequest(query, token)).as(query).isEqualTo(200);
    }
  }

  @Test
  void consoleLogsInAndRenewsItsToken() throws Exception {
    ChromeDriver browser = Browsers.startBrowser();
    try {
      browser.manage().timeouts().implicitlyWait(TestCluster.TIMEOUT);
      browser.get(nodeUrl + "/?state=forged&code=forged");
      waitUntil("the login is offered", () -> browser.findElement(By.id("log-in")).isDisplayed());
      assertThat(browser.findElement(By.id("sign-in-reason")).getText())
          .contains("has not started");

      browser.get(nodeUrl + "/#/incidents?state=resolved");
      browser.findElement(By.id("log-in")).click();
      browser.findElement(By.id("username")).sendKeys("support");
      browser.findElement(By.id("password")).sendKeys(SECRET, Keys.ENTER);

      waitUntil(
          "the link's view is shown", () -> browser.findElement(By.id("incidents")).isDisplayed());
      assertThat(browser.getCurrentUrl()).isEqualTo(nodeUrl + "/#/incidents?state=resolved");
      String script = "return JSON.parse(sessionStorage.getItem('tierflow-session')).token";
      String firstToken = String.valueOf(browser.executeScript(script));
      waitUntil("the token is renewed", () -> !firstToken.equals(browser.executeScript(script)));
    } finally {
      browser.quit();
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void tokensOutlastARotationAnOutageAndARestartDuringIt() throws Exception {
    String oldToken = keycloak.fetchToken(REALM, "worker");
    keycloak.createResource(
        "/company/components",
        """
        {"name": "next", "providerId": "rsa-generated",
         "providerType": "org.keycloak.keys.KeyProvider", "config": {"priority": ["1000"]}}
        """);
    String newToken = keycloak.fetchToken(REALM, "worker");
    String unusedToken = keycloak.fetchToken(REALM, "dashboard");
    assertThat(newToken.split("\\.", -1)[0]).isNotEqualTo(oldToken.split("\\.", -1)[0]);
    assertThat(waitForDecision(TOPOLOGY, newToken)).isEqualTo(200);

    keycloak.close();

    assertThat(sendRequest(TOPOLOGY, unusedToken)).isEqualTo(200);
    cluster.faults.killNodes(List.of(0));
    cluster.cluster.start();
    assertThat(sendRequest(TOPOLOGY, oldToken)).isEqualTo(200);
    assertThat(sendRequest(TOPOLOGY, newToken)).isEqualTo(200);
  }

  private static Map<String, String> createNodeJsEnvironment(String clientId, int nodeId) {
    Path modules = HOME.resolve("examples/shipment/node_modules");
    assumeTrue(Files.isDirectory(modules), "Run 'npm ci' in " + modules.getParent());
    return Map.of(
        "NODE_PATH",
        modules.toString(),
        "ZEEBE_GRPC_ADDRESS",
        "grpcs://127.0.0.1:" + cluster.getGrpcPort(nodeId),
        "ZEEBE_REST_ADDRESS",
        nodeUrl,
        "CAMUNDA_AUTH_STRATEGY",
        "OAUTH",
        "CAMUNDA_OAUTH_URL",
        keycloak.getTokenEndpoint(REALM),
        "ZEEBE_CLIENT_ID",
        clientId,
        "ZEEBE_CLIENT_SECRET",
        SECRET,
        "CAMUNDA_TOKEN_DISK_CACHE_DISABLE",
        "true",
        "CAMUNDA_CUSTOM_ROOT_CERT_PATH",
        caFile.toString());
  }

  private static CamundaClient openClient(String clientId, boolean prefersRest) {
    return openClient(clientId, prefersRest, 0);
  }

  private static CamundaClient openClient(String clientId, boolean prefersRest, int nodeId) {
    return CamundaClient.newClientBuilder()
        .grpcAddress(URI.create("https://127.0.0.1:" + cluster.getGrpcPort(nodeId)))
        .restAddress(URI.create("https://127.0.0.1:" + (cluster.getGrpcPort(nodeId) + 1)))
        .preferRestOverGrpc(prefersRest)
        .defaultRequestTimeout(TestCluster.TIMEOUT)
        .caCertificatePath(caFile.toString())
        .credentialsProvider(
            CredentialsProvider.newCredentialsProviderBuilder()
                .authorizationServerUrl(keycloak.getTokenEndpoint(REALM))
                .clientId(clientId)
                .clientSecret(SECRET)
                .audience("tierflow")
                .readTimeout(TestCluster.TIMEOUT)
                .credentialsCachePath(directory.resolve(clientId + nodeId + ".cache").toString())
                .build())
        .build();
  }

  private static TestCluster.CommandResult runResize(String clientId) throws Exception {
    Path tokenFile = directory.resolve(clientId + ".token");
    Files.writeString(tokenFile, keycloak.fetchToken(REALM, clientId));
    return runCommand(
        "resize",
        "--partitions=2",
        "--wait",
        "--address=" + cluster.getAddressList(),
        "--ca-file=" + caFile,
        "--token-file=" + tokenFile);
  }

  private static List<JsonNode> waitForRecords(Instant startTime, int recordCount)
      throws Exception {
    waitUntil(
        "the audit log has " + recordCount + " new records",
        () -> readRecords(startTime).size() >= recordCount);
    return readRecords(startTime);
  }

  private static List<JsonNode> readRecords(Instant startTime) throws IOException {
    String text = Files.readString(auditFile);
    List<JsonNode> records = new ArrayList<>();
    for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
      records.add(new ObjectMapper().readTree(line));
    }
    records.removeIf(record -> Instant.parse(record.get("time").asText()).isBefore(startTime));
    return records;
  }

  /** The status is 503 until the node has fetched the token's key. */
  private static int waitForDecision(String request, String token) throws Exception {
    waitUntil("the node has the key", () -> sendRequest(request, token) != 503);
    return sendRequest(request, token);
  }

  /** {@code request} is a method and a path. Returns the status code. */
  private static int sendRequest(String request, String token)
      throws IOException, InterruptedException {
    return sendRequest(request, token, "{}");
  }

  private static int sendRequest(String request, String token, String body)
      throws IOException, InterruptedException {
    List<String> words = List.of(request.split(" ", -1));
    return httpClient
        .send(
            HttpRequest.newBuilder(URI.create(nodeUrl + words.getLast()))
                .header("authorization", "Bearer " + token)
                .method(words.getFirst(), HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
