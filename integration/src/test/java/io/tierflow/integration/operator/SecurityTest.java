package io.tierflow.integration.operator;

import static io.tierflow.integration.support.TestCluster.runCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.camunda.client.CamundaClient;
import io.camunda.client.CredentialsProvider;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tierflow.cli.CertificateAuthority;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.integration.support.TestCluster.CommandResult;
import io.tierflow.loadtest.client.Credentials;
import io.tierflow.protocol.FeatureLevels;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two node processes with TLS. The directory "other" has another cluster's CA and tokens. */
@Tag("process")
class SecurityTest {
  private static final String HOST = "127.0.0.1";

  @TempDir static Path directory;
  private static Path own;
  private static Path other;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    own = generateCertificates("own");
    other = generateCertificates("other");
    cluster =
        new TestCluster(
            directory.resolve("cluster"),
            2,
            Map.of("partitions", "1", "security-dir", getNodeDirectory(own).toString()));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    // path, then the status for no token, another cluster's, the client's, monitor's and operator's
    "/v2/topology, 401, 401, 200, 403, 200",
    "/v2/status, 204, 204, 204, 204, 204",
    "/metrics, 401, 401, 403, 200, 200",
    "/status, 401, 401, 403, 200, 200",
    "/unknown, 401, 401, 403, 403, 404",
    "/assets/../metrics, 404, 404, 404, 404, 404",
    "/health/can-stop, 401, 401, 403, 503, 503",
    "/health/live, 200, 200, 200, 200, 200",
    "/, 200, 200, 200, 200, 200"
  })
  void httpPortEnforcesRoles(
      String path, int anonymous, int foreign, int client, int monitor, int operator)
      throws Exception {
    assertThat(
            List.of(
                getHttpStatus(createRequest(path)),
                getHttpStatus(addToken(createRequest(path), other, "operator")),
                getHttpStatus(addToken(createRequest(path), own, "client")),
                getHttpStatus(addToken(createRequest(path), own, "monitor")),
                getHttpStatus(addToken(createRequest(path), own, "operator"))))
        .containsExactly(anonymous, foreign, client, monitor, operator);
  }

  @Test
  void exampleLoadBalancerForwardsToNodesWithTls() throws Exception {
    Path haproxy = Path.of("/usr/sbin/haproxy");
    assumeTrue(Files.isExecutable(haproxy), "haproxy is installed");
    int port = cluster.basePort + 90;
    Map<String, String> variables = new HashMap<>();
    variables.put("GRPC_BIND", HOST + ":" + port);
    variables.put("HTTP_BIND", HOST + ":" + (port + 1));
    variables.put("STATS_BIND", HOST + ":" + (port + 2));
    for (int index = 0; index < 3; index++) {
      variables.put("GRPC_" + index, HOST + ":" + cluster.getGrpcPort(index % 2));
      variables.put("HTTP_" + index, HOST + ":" + (cluster.getGrpcPort(index % 2) + 1));
    }
    String config = System.getProperty("tierflow.home") + "/examples/haproxy.cfg";
    URI address = URI.create("https://%s:%d/health/live".formatted(HOST, port + 1));
    // HAProxy gives no connection to a node that is still warming up.
    for (int nodeId : List.of(0, 1)) {
      URI readiness =
          URI.create("https://%s:%d/health/ready".formatted(HOST, cluster.getGrpcPort(nodeId) + 1));
      TestCluster.waitUntil(
          "node " + nodeId + " is ready",
          () -> getHttpStatus(HttpRequest.newBuilder(readiness)) == 200);
    }

    try (ChildProcess balancer =
        ChildProcess.start(
            directory, variables, List.of(haproxy.toString(), "-db", "-f", config))) {
      // At its start, HAProxy assumes that the backends of both kinds are up.
      try (SSLSocket early = connectWhenListening(port + 1)) {
        early.startHandshake();
        TestCluster.waitUntil(
            "the checks without TLS have failed",
            () -> balancer.readOutput().contains("'rest' has no server available"));
        early
            .getOutputStream()
            .write("GET /health/live HTTP/1.0\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
        assertThat(early.getInputStream()).asString(UTF_8).contains(" 200 OK");
      }

      assertThat(getHttpStatus(HttpRequest.newBuilder(address))).isEqualTo(200);
    }
  }

  private static SSLSocket connectWhenListening(int port) throws Exception {
    SSLSocketFactory factory = createContext(null).getSocketFactory();
    while (true) {
      try {
        return (SSLSocket) factory.createSocket(HOST, port);
      } catch (ConnectException e) {
        Thread.sleep(5);
      }
    }
  }

  @Test
  void httpPortRejectsPlaintextAndOtherOrigins() throws Exception {
    URI plaintext = URI.create("http://%s:%d/".formatted(HOST, cluster.basePort + 1));
    HttpRequest.Builder crossOrigin =
        addToken(createRequest("/v2/signals/broadcast"), own, "client")
            .header("origin", "https://shop.invalid")
            .POST(HttpRequest.BodyPublishers.ofString("{\"signalName\":\"s\"}"));

    assertThatThrownBy(() -> getHttpStatus(HttpRequest.newBuilder(plaintext)))
        .isInstanceOf(IOException.class);
    assertThat(getHttpStatus(crossOrigin)).isEqualTo(403);
  }

  @Test
  void onlyTheOperatorTokenResizes() {
    assertThat(runResize().errorOutput()).contains("No node answered", "--ca-file");
    assertThat(runResize(getCaOption(other), getTokenOption(own, "operator")).errorOutput())
        .contains("No node answered");
    assertThat(runResize(getCaOption(own)).errorOutput()).contains("UNAUTHENTICATED");
    assertThat(runResize(getCaOption(own), getTokenOption(other, "operator")).errorOutput())
        .contains("UNAUTHENTICATED");
    for (String role : List.of("client", "monitor")) {
      assertThat(runResize(getCaOption(own), getTokenOption(own, role)).errorOutput())
          .contains("PERMISSION_DENIED");
    }
    assertThat(runResize(getCaOption(own), getTokenOption(own, "operator")).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void javaClientRequiresTheClientToken(boolean prefersRest) throws IOException {
    try (CamundaClient client = openClient(readToken(own, "client"), prefersRest)) {
      client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
      client.newPublishMessageCommand().messageName("scanned").correlationKey("a").execute();
    }
    for (String token : List.of("", readToken(other, "client"), readToken(own, "monitor"))) {
      try (CamundaClient client = openClient(token, prefersRest)) {
        assertThatThrownBy(() -> client.newTopologyRequest().execute())
            .hasMessageContaining("token");
      }
    }
  }

  @Test
  void grpcHealthRequiresNoToken() throws IOException {
    ManagedChannel channel =
        Credentials.readFiles(own.resolve("ca.crt"), null)
            .configureChannel(NettyChannelBuilder.forAddress(HOST, cluster.basePort))
            .build();
    try {
      var updates =
          HealthGrpc.newBlockingStub(channel)
              .withDeadlineAfter(TestCluster.TIMEOUT)
              .watch(HealthCheckRequest.getDefaultInstance());
      ServingStatus status;
      do {
        status = updates.next().getStatus();
      } while (status == ServingStatus.NOT_SERVING);
      assertThat(status).isEqualTo(ServingStatus.SERVING);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void clusterPortRequiresACertificateOfItsOwnAuthority() throws Exception {
    int port = cluster.basePort + 2;

    assertThat(isHandshakeAnswered(createContext(own).getSocketFactory().createSocket(HOST, port)))
        .isTrue();
    assertThat(isHandshakeAnswered(new Socket(HOST, port))).isFalse();
    assertThat(isHandshakeAnswered(createContext(null).getSocketFactory().createSocket(HOST, port)))
        .isFalse();
    assertThat(
            isHandshakeAnswered(createContext(other).getSocketFactory().createSocket(HOST, port)))
        .isFalse();
  }

  @Test
  void secretsArePrivateSurviveARenewalAndStayOutOfLogs() throws IOException {
    Path keys = generateCertificates("renewed");
    String token = readToken(keys, "operator");
    String authority = Files.readString(keys.resolve("ca.crt"));
    String certificate = Files.readString(getNodeDirectory(keys).resolve("tls.crt"));

    generateCertificates("renewed");

    assertThat(readToken(getNodeDirectory(keys), "operator")).isEqualTo(token);
    assertThat(getNodeDirectory(keys).resolve("ca.crt")).hasContent(authority);
    assertThat(getNodeDirectory(keys).resolve("tls.crt")).content().isNotEqualTo(certificate);
    assertThat(getNodeDirectory(keys).resolve("ca.key")).doesNotExist();
    try (Stream<Path> files = Files.walk(keys)) {
      for (Path file : files.filter(each -> !each.endsWith("ca.crt")).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .endsWith("------");
      }
    }
    assertThat(cluster.cluster.getNode(0).getLogFile())
        .content()
        .doesNotContain(readToken(own, "operator"), readToken(other, "operator"));
  }

  @Test
  void nodeRefusesToStartWithoutUsableSecurityFiles() throws IOException {
    Path files = getNodeDirectory(generateCertificates("damaged"));
    assertStartFails("--insecure", "--host=0.0.0.0", "--advertised-host=localhost");
    assertStartFails("tls.crt", "--security-dir=" + directory);

    assertStartFails(
        "name the host 127.0.0.2", "--security-dir=" + files, "--advertised-host=127.0.0.2");

    for (String name : List.of("ca.crt", "tls.key")) {
      Files.writeString(
          files.resolve(name), Files.readString(getNodeDirectory(other).resolve(name)));
      assertStartFails(name, "--security-dir=" + files);
      generateCertificates("damaged");
    }
    Files.writeString(files.resolve("client.token"), "short");
    assertStartFails("client.token", "--security-dir=" + files);
  }

  @Test
  void nodeNamesAnUnsupportedKeyType() throws Exception {
    Path files = getNodeDirectory(generateCertificates("key-types"));
    KeyPairGenerator curveGenerator = KeyPairGenerator.getInstance("EC");
    curveGenerator.initialize(521);
    Map<String, KeyPairGenerator> generatorsByType =
        Map.of("P-521", curveGenerator, "EdDSA", KeyPairGenerator.getInstance("Ed25519"));
    for (var entry : generatorsByType.entrySet()) {
      byte[] certificate =
          CertificateAuthority.generateAuthority()
              .issueNodeCertificate(
                  entry.getValue().generateKeyPair().getPublic(),
                  List.of("127.0.0.1"),
                  Duration.ofDays(1))
              .getEncoded();
      Files.writeString(
          files.resolve("tls.crt"), CertificateAuthority.encodePem("CERTIFICATE", certificate));

      assertStartFails("a key of type " + entry.getKey(), "--security-dir=" + files);
    }
  }

  private static void assertStartFails(String expectedText, String... flags) {
    // The data directory is locked, so a node that passed the check would fail before it listens.
    Path lockedDirectory = cluster.cluster.getNode(0).getDataDirectory();
    CommandResult result =
        runWithArguments(List.of("node", "start", "--data-dir=" + lockedDirectory), flags);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains(expectedText);
  }

  /** Introduces itself as node 9, and returns whether the node sends its own handshake. */
  private static boolean isHandshakeAnswered(Socket socket) {
    try (socket) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      String address = HOST + ":" + (cluster.basePort + 92);
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt((1 << 24) | (28 + address.length()));
      output.writeBytes("TFLW");
      output.writeInt(FeatureLevels.SUPPORTED.getMin());
      output.writeInt(FeatureLevels.SUPPORTED.getMax());
      output.writeInt(9);
      output.writeInt(0);
      output.writeLong(0);
      output.writeBytes(address);
      return new String(socket.getInputStream().readNBytes(16), ISO_8859_1).contains("TFLW");
    } catch (IOException rejected) {
      return false;
    }
  }

  /** Trusts the cluster's CA, and presents the node certificate of {@code keys} unless null. */
  private static SSLContext createContext(Path keys) throws SSLException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(own.resolve("ca.crt").toFile());
    if (keys != null) {
      Path files = getNodeDirectory(keys);
      builder.keyManager(files.resolve("tls.crt").toFile(), files.resolve("tls.key").toFile());
    }
    return ((JdkSslContext) builder.build()).context();
  }

  private static CamundaClient openClient(String token, boolean prefersRest) {
    return CamundaClient.newClientBuilder()
        .grpcAddress(URI.create("https://%s:%d".formatted(HOST, cluster.basePort)))
        .restAddress(URI.create("https://%s:%d".formatted(HOST, cluster.basePort + 1)))
        .preferRestOverGrpc(prefersRest)
        .defaultRequestTimeout(TestCluster.TIMEOUT)
        .caCertificatePath(own.resolve("ca.crt").toString())
        .credentialsProvider(
            new CredentialsProvider() {
              @Override
              public void applyCredentials(CredentialsApplier applier) {
                applier.put("Authorization", "Bearer " + token);
              }

              @Override
              public boolean shouldRetryRequest(StatusCode status) {
                return false;
              }
            })
        .build();
  }

  private static HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(
        URI.create("https://%s:%d%s".formatted(HOST, cluster.basePort + 1, path)));
  }

  private static HttpRequest.Builder addToken(HttpRequest.Builder request, Path keys, String role)
      throws IOException {
    return request.header("authorization", "Bearer " + readToken(keys, role));
  }

  private static int getHttpStatus(HttpRequest.Builder request) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().sslContext(createContext(null)).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  private static CommandResult runResize(String... flags) {
    return runWithArguments(
        List.of("resize", "--partitions=2", "--address=" + cluster.getAddressList()), flags);
  }

  private static CommandResult runWithArguments(List<String> command, String... flags) {
    return runCommand(Stream.concat(command.stream(), Stream.of(flags)).toArray(String[]::new));
  }

  private static Path generateCertificates(String name) {
    Path keys = directory.resolve(name);
    assertThat(runCommand("certificates", "--dir=" + keys, "--hosts=" + HOST).exitCode()).isZero();
    return keys;
  }

  private static Path getNodeDirectory(Path keys) {
    return keys.resolve("nodes").resolve(HOST);
  }

  private static String getCaOption(Path keys) {
    return "--ca-file=" + keys.resolve("ca.crt");
  }

  private static String getTokenOption(Path keys, String role) {
    return "--token-file=" + keys.resolve(role + ".token");
  }

  private static String readToken(Path keys, String role) throws IOException {
    return Files.readString(keys.resolve(role + ".token")).strip();
  }
}
