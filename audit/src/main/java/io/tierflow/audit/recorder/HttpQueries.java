package io.tierflow.audit.recorder;

import io.tierflow.audit.history.ClusterStatus;
import io.tierflow.audit.history.HistoryFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Reads from the HTTP port, which follows a node's gRPC port. */
public final class HttpQueries {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<String> addresses;

  public HttpQueries(List<String> addresses) {
    this.addresses = addresses;
  }

  /** Returns nothing if the connection fails or times out. */
  Optional<HttpResponse<String>> fetchPath(int gatewayIndex, String path) {
    URI address = URI.create("http://" + addresses.get(gatewayIndex));
    URI uri = URI.create("http://" + address.getHost() + ":" + (address.getPort() + 1) + path);
    try {
      return Optional.of(
          client.send(
              HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(12)).build(),
              HttpResponse.BodyHandlers.ofString()));
    } catch (IOException exception) {
      return Optional.empty();
    } catch (InterruptedException exception) {
      throw new IllegalStateException("Interrupted while fetching " + uri, exception);
    }
  }

  /** Returns nothing if the node does not answer with a status. */
  public Optional<ClusterStatus> fetchStatus(int gatewayIndex) {
    return fetchPath(gatewayIndex, "/status")
        .filter(response -> response.statusCode() == 200)
        .map(response ->
            HistoryFiles.JSON.convertValue(
                Variables.parseJson(response.body()), ClusterStatus.class));
  }
}
