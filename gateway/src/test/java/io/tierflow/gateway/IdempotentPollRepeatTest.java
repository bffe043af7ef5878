package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.protocol.schema.PollResult;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class IdempotentPollRepeatTest {
  /** Exceeds the test's timeout, so neither a lease nor a poll expires. */
  private static final long TIMEOUT_MILLIS = 300_000;

  private final CountDownLatch pendingResponses = new CountDownLatch(2);
  private @Nullable PollResult storedResult;

  @Test
  void concurrentRepeatOfLongPollIsAnsweredOnceTheResultIsStored() throws Exception {
    try (HttpClient http = HttpClient.newHttpClient();
        ServerFixture fixture = new ServerFixture()) {
      fixture.cluster.responder = this::storeFirstResult;
      HttpRequest poll =
          IdempotentPollExpiryTest.createPoll(
              fixture.server.getHttpPort(), "poll", TIMEOUT_MILLIS, TIMEOUT_MILLIS);
      CompletableFuture<String> first = sendPoll(http, poll);
      CompletableFuture<String> repeat = sendPoll(http, poll);
      fixture.waitForWorkers(2);

      fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(0, "{}"));
      CompletableFuture.anyOf(first, repeat).get();
      boolean areBothAnswered = pendingResponses.await(2, SECONDS);
      fixture.callOnLoop(() -> fixture.cluster.jobs.createJob(0, "{}"));

      assertThat(repeat.get()).contains("jobKey").isEqualTo(first.get());
      assertThat(areBothAnswered).as("both polls are answered before the second job").isTrue();
    }
  }

  private CompletableFuture<String> sendPoll(HttpClient http, HttpRequest poll) {
    return http.sendAsync(poll, HttpResponse.BodyHandlers.ofString())
        .thenApply(HttpResponse::body)
        .whenComplete((_, _) -> pendingResponses.countDown());
  }

  private Response.Builder storeFirstResult(Request request) {
    if (storedResult == null && request.getStorePollResult().hasResult()) {
      storedResult = request.getStorePollResult().getResult();
    }
    return storedResult == null
        ? FakeCluster.createResponse(Response.Status.NOT_FOUND)
        : Response.newBuilder().setPollResult(storedResult);
  }
}
