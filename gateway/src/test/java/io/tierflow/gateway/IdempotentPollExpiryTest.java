package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.schema.PollResult;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class IdempotentPollExpiryTest {
  private static final long JOB_TIMEOUT_MILLIS = 500;

  private volatile boolean isJobStored;

  @Test
  void firstAnswerHasNoJobWhoseLeaseExpiredDuringTheCommit() throws Exception {
    try (ServerFixture fixture = new ServerFixture();
        HttpClient http = HttpClient.newHttpClient()) {
      fixture.cluster.responder = this::storeResultAfterJobTimeout;
      HttpResponse<String> response;
      int pollCount = 0;
      // On a slow machine, a lease can expire before the commit starts.
      do {
        fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(0, "{}"));
        HttpRequest request =
            createPoll(fixture.server.getHttpPort(), "poll-" + pollCount++, JOB_TIMEOUT_MILLIS);
        response = http.send(request, HttpResponse.BodyHandlers.ofString());
      } while (!isJobStored);

      assertThat(response.body()).doesNotContain("jobKey");
      assertThat(response.statusCode()).isEqualTo(504);
    }
  }

  @Test
  void expiredLookupClosesTheConnection() throws Exception {
    try (ServerFixture fixture = new ServerFixture();
        HttpClient http = HttpClient.newHttpClient()) {
      fixture.cluster.responder = _ -> FakeCluster.createResponse(Response.Status.NOT_LEADER);

      HttpResponse<String> response =
          http.send(
              createPoll(fixture.server.getHttpPort(), "poll", JOB_TIMEOUT_MILLIS),
              HttpResponse.BodyHandlers.ofString());

      assertThat(response.headers().firstValue("connection")).hasValue("close");
      assertThat(response.statusCode()).isEqualTo(503);
    }
  }

  private Response.Builder storeResultAfterJobTimeout(Request request) {
    if (!request.getStorePollResult().hasResult()) {
      return FakeCluster.createResponse(Response.Status.NOT_FOUND);
    }
    PollResult result = request.getStorePollResult().getResult();
    isJobStored = result.getJobsCount() > 0;
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(4 * JOB_TIMEOUT_MILLIS);
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    return Response.newBuilder().setPollResult(result);
  }

  static HttpRequest createPoll(int port, String key, long jobTimeoutMillis) {
    return createPoll(port, key, jobTimeoutMillis, 20_000);
  }

  static HttpRequest createPoll(
      int port, String key, long jobTimeoutMillis, long requestTimeoutMillis) {
    return createPoll(port, key, jobTimeoutMillis, requestTimeoutMillis, 1);
  }

  static HttpRequest createPoll(
      int port, String key, long jobTimeoutMillis, long requestTimeoutMillis, int maxJobs) {
    String body =
        "{\"type\": \"%s\", \"maxJobsToActivate\": %d, \"timeout\": %d, \"requestTimeout\": %d}"
            .formatted(FakeJobs.TYPE, maxJobs, jobTimeoutMillis, requestTimeoutMillis);
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v2/jobs/activation"))
        .header("Content-Type", "application/json")
        .header("idempotency-key", key)
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }
}
