package io.tierflow.integration.support;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.cli.ClientOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Plaintext HTTP requests to a server on a loopback port. */
public record NodeEndpoints(int httpPort) {
  public static NodeEndpoints forNode(TestCluster cluster, int nodeId) {
    return new NodeEndpoints(cluster.getGrpcPort(nodeId) + 1);
  }

  public HttpResponse<String> fetchPage(String path) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + httpPort + path))
            .timeout(TestCluster.TIMEOUT)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }

  public JsonNode fetchJson(String path) throws IOException, InterruptedException {
    return ClientOptions.parseJson(fetchPage(path).body());
  }

  /** Returns 0 if nothing listens. */
  public int fetchStatusCode(String path) throws InterruptedException {
    try {
      return fetchPage(path).statusCode();
    } catch (IOException notListening) {
      return 0;
    }
  }

  public void waitUntilReady() throws Exception {
    TestCluster.waitUntil(
        "port " + httpPort + " is ready", () -> fetchStatusCode("/health/ready") == 200);
  }
}
