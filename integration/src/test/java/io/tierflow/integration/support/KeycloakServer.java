package io.tierflow.integration.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A Keycloak process on loopback, from the distribution in KEYCLOAK_HOME, with no stored data. */
public final class KeycloakServer implements AutoCloseable {
  /** The secret of each client, and the password of each user. */
  public static final String SECRET = "test-secret";

  private final HttpClient client = HttpClient.newHttpClient();
  private final ChildProcess child;
  private final String url;

  /** Aborts the test if the distribution is missing. */
  public KeycloakServer(Path directory) throws IOException {
    String home = System.getenv("KEYCLOAK_HOME");
    assumeTrue(home != null, "KEYCLOAK_HOME is not set");
    int port = TestCluster.findFreeBasePort();
    url = "http://127.0.0.1:" + port;
    child =
        ChildProcess.start(
            directory,
            Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "JAVA_OPTS_KC_HEAP",
                "-Xmx512m -XX:TieredStopAtLevel=1",
                "KC_BOOTSTRAP_ADMIN_CLIENT_ID",
                "admin",
                "KC_BOOTSTRAP_ADMIN_CLIENT_SECRET",
                SECRET),
            List.of(
                home + "/bin/kc.sh",
                "start-dev",
                "--db=dev-mem",
                "--http-host=127.0.0.1",
                "--http-port=" + port));
  }

  /** Has no timeout of its own: a first start takes minutes on a busy machine. */
  public void waitUntilReady() throws InterruptedException {
    while (true) {
      assertThat(child.process().isAlive()).as(child.readOutput()).isTrue();
      try {
        fetchToken("master", "admin");
        return;
      } catch (IOException _) {
        Thread.sleep(500);
      }
    }
  }

  public String getIssuer(String realm) {
    return url + "/realms/" + realm;
  }

  public String getTokenEndpoint(String realm) {
    return getIssuer(realm) + "/protocol/openid-connect/token";
  }

  public String fetchToken(String realm, String clientId) throws IOException, InterruptedException {
    String form = "grant_type=client_credentials&client_id=%s&client_secret=%s";
    return sendPost(
            HttpRequest.newBuilder(URI.create(getTokenEndpoint(realm)))
                .header("content-type", "application/x-www-form-urlencoded"),
            form.formatted(clientId, SECRET))
        .get("access_token")
        .asText();
  }

  /** {@code path} follows /admin/realms. */
  public void createResource(String path, String json) throws IOException, InterruptedException {
    sendPost(
        HttpRequest.newBuilder(URI.create(url + "/admin/realms" + path))
            .header("authorization", "Bearer " + fetchToken("master", "admin"))
            .header("content-type", "application/json"),
        json);
  }

  private JsonNode sendPost(HttpRequest.Builder request, String body)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        client.send(
            request.POST(HttpRequest.BodyPublishers.ofString(body)).build(),
            HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() >= 300) {
      throw new IOException(response + ": " + response.body());
    }
    return new ObjectMapper().readTree(response.body());
  }

  @Override
  public void close() {
    child.process().descendants().forEach(ProcessHandle::destroyForcibly);
    child.close();
    client.close();
  }
}
