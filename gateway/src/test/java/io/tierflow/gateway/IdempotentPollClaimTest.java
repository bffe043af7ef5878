package io.tierflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.StorePollResult;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class IdempotentPollClaimTest {
  private static final long TIMEOUT_MILLIS = 300_000;

  private final ServerFixture fixture = new ServerFixture();
  private final HttpClient http = HttpClient.newHttpClient();
  private final Set<Long> claimantIds = ConcurrentHashMap.newKeySet();

  IdempotentPollClaimTest() throws Exception {
    fixture.cluster.responder = this::rejectEveryResult;
  }

  @AfterEach
  void closeFixture() {
    http.shutdownNow();
    fixture.close();
  }

  @Test
  void cancelledPollReleasesItsClaim() throws Exception {
    Future<HttpResponse<String>> response = startPoll();

    response.cancel(true);

    fixture.waitUntil(claimantIds::isEmpty);
  }

  @Test
  void pollWhoseEmptyResultIsRejectedFailsAsUnavailable() throws Exception {
    Future<HttpResponse<String>> response = startPoll();

    fixture.callOnLoop(() -> {
      fixture.core.stopJobDelivery();
      return true;
    });

    assertThat(response.get().statusCode()).isEqualTo(503);
    fixture.waitUntil(claimantIds::isEmpty);
  }

  @ParameterizedTest
  @CsvSource({"-1, 2, 503", "-1, 1, 200", "100, 2, 200", "1000, 2, 200"})
  void onlyAPollThatPromisesAllJobsAndHasRoomReturnsThemBesideAnotherClaim(
      long requestTimeoutMillis, int maxJobs, int expectedStatus) throws Exception {
    FakeJobs jobs = fixture.cluster.jobs;
    Queue<Integer> returnCountsAtRelease = new ConcurrentLinkedQueue<>();
    fixture.cluster.responder =
        request -> {
          StorePollResult command = request.getStorePollResult();
          if (command.hasReleaseClaim()) {
            returnCountsAtRelease.add(jobs.returnedLeaseIds.size());
          }
          return command.hasResult() && !command.getImpliesEmptyBacklog()
              ? Response.newBuilder().setPollResult(command.getResult())
              : rejectEveryResult(request);
        };
    fixture.callOnLoop(() -> jobs.createJob(0, "{}"));
    HttpRequest poll =
        IdempotentPollExpiryTest.createPoll(
            fixture.server.getHttpPort(), "poll", TIMEOUT_MILLIS, requestTimeoutMillis, maxJobs);

    HttpResponse<String> response = http.send(poll, HttpResponse.BodyHandlers.ofString());

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    if (expectedStatus == 503) {
      fixture.waitUntil(() -> !returnCountsAtRelease.isEmpty());
      assertThat(returnCountsAtRelease).containsOnly(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultWithAnUnknownOutcomeIsStoredLaterOrEndsItsClaim(boolean isRejected) throws Exception {
    FakeJobs jobs = fixture.cluster.jobs;
    List<StorePollResult> results = new CopyOnWriteArrayList<>();
    fixture.cluster.responder =
        request -> {
          StorePollResult command = request.getStorePollResult();
          if (!command.hasResult()) {
            return rejectEveryResult(request);
          }
          results.add(command);
          if (results.size() == 1) {
            // An unrecognized status is an unknown outcome that needs no timeout.
            return Response.newBuilder().setStatusValue(Integer.MAX_VALUE);
          }
          return isRejected
              ? FakeCluster.createResponse(Response.Status.ALREADY_EXISTS)
              : Response.newBuilder().setPollResult(command.getResult());
        };
    fixture.callOnLoop(() -> jobs.createJob(0, "{}"));
    HttpRequest poll =
        IdempotentPollExpiryTest.createPoll(
            fixture.server.getHttpPort(), "poll", TIMEOUT_MILLIS, TIMEOUT_MILLIS, 2);

    assertThat(http.send(poll, HttpResponse.BodyHandlers.ofString()).statusCode()).isEqualTo(504);

    fixture.waitUntil(() -> results.size() == 2 && claimantIds.isEmpty() == isRejected);
    assertThat(results.getLast()).isEqualTo(results.getFirst());
    assertThat(fixture.callOnLoop(jobs.returnedLeaseIds::size)).isEqualTo(isRejected ? 1 : 0);
  }

  @Test
  void pollThatAnOutageEndsReleasesItsClaimAfterItsReturns() throws Exception {
    FakeJobs jobs = fixture.cluster.jobs;
    fixture.cluster.responder =
        request -> {
          // The outage begins with the rejection, so it delays the return.
          fixture.cluster.isDroppingRequests |= request.getStorePollResult().hasResult();
          return request.getStorePollResult().hasResult()
              ? FakeCluster.createResponse(Response.Status.ALREADY_EXISTS)
              : rejectEveryResult(request);
        };
    Future<HttpResponse<String>> response = startPoll();
    fixture.callOnLoop(() -> jobs.createJob(0, "{}"));
    assertThat(response.get().statusCode()).isEqualTo(504);
    assertThat(claimantIds).hasSize(1);

    fixture.cluster.isDroppingRequests = false;

    fixture.waitUntil(claimantIds::isEmpty);
    assertThat(fixture.callOnLoop(jobs.returnedLeaseIds::size)).isOne();
  }

  /** A fence makes the router refuse calls at once, as an outage does after 5 s. */
  @Test
  void releaseThatTheRouterRefusesIsRepeated() throws Exception {
    Future<HttpResponse<String>> response = startPoll();
    setSuccessorClusterId(1);
    fixture.callOnLoop(() -> {
      fixture.core.stopJobDelivery();
      return true;
    });
    assertThat(response.get().statusCode()).isEqualTo(503);
    // A later call's refusal shows that the router has handled the release.
    HttpRequest laterPoll =
        IdempotentPollExpiryTest.createPoll(fixture.server.getHttpPort(), "later", TIMEOUT_MILLIS);
    assertThat(http.send(laterPoll, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(503);
    assertThat(claimantIds).hasSize(1);

    setSuccessorClusterId(0);

    fixture.waitUntil(claimantIds::isEmpty);
  }

  private void setSuccessorClusterId(long clusterId) throws Exception {
    fixture.callOnLoop(() -> {
      Metadata.Builder metadata = fixture.core.getMetadata().toBuilder();
      metadata.getBackupsBuilder().setSuccessorClusterId(clusterId);
      fixture.core.onMetadata(metadata.build());
      return true;
    });
  }

  private Future<HttpResponse<String>> startPoll() throws Exception {
    Future<HttpResponse<String>> response =
        http.sendAsync(
            IdempotentPollExpiryTest.createPoll(
                fixture.server.getHttpPort(), "poll", TIMEOUT_MILLIS, TIMEOUT_MILLIS),
            HttpResponse.BodyHandlers.ofString());
    fixture.waitForWorkers(1);
    assertThat(claimantIds).hasSize(1);
    return response;
  }

  private Response.Builder rejectEveryResult(Request request) {
    StorePollResult command = request.getStorePollResult();
    if (command.hasClaim()) {
      claimantIds.add(command.getClaimantId());
    } else if (command.hasResult() || command.hasReleaseClaim()) {
      claimantIds.remove(command.getClaimantId());
    }
    return FakeCluster.createResponse(
        command.hasResult() ? Response.Status.ALREADY_EXISTS : Response.Status.NOT_FOUND);
  }
}
