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

/** Calls the HTTP port, which follows a node's gRPC port. */
public final class HttpQueries {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<String> addresses;

  public HttpQueries(List<String> addresses) {
    this.addresses = addresses;
  }

  /** Returns nothing if the connection fails or times out. */
  Optional<HttpResponse<String>> fetchPath(int gatewayIndex, String path) {
    return sendRequest(createRequest(gatewayIndex, path).timeout(Duration.ofSeconds(12)).build());
  }

  static URI getHttpUri(String grpcAddress, String path) {
    URI address = URI.create("http://" + grpcAddress);
    return URI.create("http://" + address.getHost() + ":" + (address.getPort() + 1) + path);
  }

  HttpRequest.Builder createRequest(int gatewayIndex, String path) {
    return HttpRequest.newBuilder(getHttpUri(addresses.get(gatewayIndex), path));
  }

  /** Returns nothing if the connection fails or times out. */
  Optional<HttpResponse<String>> sendRequest(HttpRequest request) {
    try {
      return Optional.of(client.send(request, HttpResponse.BodyHandlers.ofString()));
    } catch (IOException exception) {
      return Optional.empty();
    } catch (InterruptedException exception) {
      throw new IllegalStateException("Interrupted while fetching " + request.uri(), exception);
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
