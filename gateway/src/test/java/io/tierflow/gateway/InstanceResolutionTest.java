package io.tierflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BatchAnswer;
import io.tierflow.protocol.schema.BatchView;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The resolution of all incidents of one instance. */
@Timeout(120)
class InstanceResolutionTest {
  @Test
  @ExpectedFailure(message = "but was: 200")
  void unknownInstanceIsNotFound() throws Exception {
    try (ServerFixture fixture = new ServerFixture();
        HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      BatchAnswer.Builder answer =
          BatchAnswer.newBuilder().addBatches(BatchView.getDefaultInstance());
      answer.getKeyBoundBuilder().addSlots(Slots.createRange(0, Slots.COUNT));
      fixture.cluster.responder =
          request ->
              request.hasGetInstance()
                  ? FakeCluster.createResponse(Response.Status.NOT_FOUND)
                  : FakeCluster.createResponse(Response.Status.OK).setBatchAnswer(answer.build());
      URI uri =
          URI.create(
              "http://127.0.0.1:%d/v2/process-instances/%d/incident-resolution"
                  .formatted(fixture.server.getHttpPort(), Keys.createKey(1, Keys.FIRST_COUNTER)));

      HttpResponse<String> response =
          http.send(
              HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString("{}")).build(),
              HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode()).as(response.body()).isEqualTo(404);
    }
  }
}
