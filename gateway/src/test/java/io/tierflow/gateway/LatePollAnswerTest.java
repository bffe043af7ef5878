package io.tierflow.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.PollRequest;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A lease that takes longer than a poll's {@code requestTimeout}, but not its final check. */
class LatePollAnswerTest {
  private static final long DELAY_MILLIS = 900;

  /** See journal/bugs/final-check-returns-jobs.md. A slow start can hide it in one attempt. */
  @Test
  void longPollDeliversAJobDuringItsFinalCheck() throws Exception {
    try (ServerFixture fixture = new ServerFixture();
        HttpClient http = HttpClient.newHttpClient()) {
      int checkedCount = 0;
      for (int attempt = 0; attempt < 60 && checkedCount < 10; attempt++) {
        HttpRequest keyed =
            IdempotentPollExpiryTest.createPoll(fixture.server.getHttpPort(), "key", 60_000, 500);
        HttpRequest poll =
            HttpRequest.newBuilder(keyed, (name, _) -> !name.equals("idempotency-key")).build();

        long startNanos = System.nanoTime();
        CompletableFuture<HttpResponse<String>> response =
            fixture.callOnLoop(() -> {
              fixture.cluster.jobs.createJob(0, "{}");
              var pending = http.sendAsync(poll, HttpResponse.BodyHandlers.ofString());
              long endNanos = System.nanoTime() + MILLISECONDS.toNanos(DELAY_MILLIS);
              while (endNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
              }
              return pending;
            });

        String body = response.get().body();
        // On a starved machine, an attempt can outlast the final check too.
        if (System.nanoTime() - startNanos
            < MILLISECONDS.toNanos(500 + PollRequest.FINAL_CHECK_MILLIS)) {
          assertThat(body).contains("jobKey");
          checkedCount++;
        }
      }
      assertThat(checkedCount).as("attempts that ended within the final check").isPositive();
    }
  }
}
