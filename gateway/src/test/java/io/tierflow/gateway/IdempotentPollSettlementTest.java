package io.tierflow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.jobs.JobSelection;
import io.tierflow.gateway.jobs.PollRequest;
import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.gateway.testing.FakeJobs;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class IdempotentPollSettlementTest {
  private static final String KEY = "poll";

  enum StoreOutcome {
    OWN_RESULT,
    OTHER_RESULT,
    REJECTED
  }

  @ParameterizedTest
  @EnumSource
  void leaseOfLongPollIsUnsettledUntilItsResultIsStored(StoreOutcome outcome) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient();
        ServerFixture fixture = new ServerFixture()) {
      FakeCluster cluster = fixture.cluster;
      FakeJobs jobs = cluster.jobs;
      cluster.responder = request -> createResponse(request, outcome);
      int keyPartitionId = cluster.getOwner(Slots.getSlotOfCorrelationKey(KEY));
      Future<HttpResponse<String>> response =
          http.sendAsync(
              IdempotentPollExpiryTest.createPoll(fixture.server.getHttpPort(), KEY, 3_600_000),
              HttpResponse.BodyHandlers.ofString());
      fixture.waitForWorkers(1);

      fixture.callOnLoop(() -> {
        cluster.deposeLeader(keyPartitionId);
        return jobs.createJob(cluster.getFirstSlot(keyPartitionId == 1 ? 2 : 1), "{}");
      });
      pollUntil(fixture, jobs::hasReportedReceipt);

      assertThat(fixture.callOnLoop(jobs::hasUnsettledLeases)).isTrue();

      fixture.callOnLoop(() -> cluster.electLeader(keyPartitionId));

      assertThat(response.get().statusCode())
          .isEqualTo(outcome == StoreOutcome.REJECTED ? 400 : 200);
      pollUntil(fixture, () -> !jobs.hasUnsettledLeases());
      assertThat(jobs.returnedLeaseIds).hasSize(outcome == StoreOutcome.OTHER_RESULT ? 1 : 0);
    }
  }

  /** Each short poll makes the gateway send its demands. */
  private static void pollUntil(ServerFixture fixture, BooleanSupplier condition) throws Exception {
    JobSelection selection = new JobSelection("other", 1_000, List.of());
    fixture.waitUntil(() -> {
      fixture.core.pollJobs(selection, new PollRequest(1, -1, 1_000), _ -> {});
      return condition.getAsBoolean();
    });
  }

  private static Response.Builder createResponse(Request request, StoreOutcome outcome) {
    if (!request.getStorePollResult().hasResult()) {
      return FakeCluster.createResponse(Response.Status.NOT_FOUND);
    }
    return switch (outcome) {
      case OWN_RESULT ->
          Response.newBuilder().setPollResult(request.getStorePollResult().getResult());
      case OTHER_RESULT -> Response.newBuilder();
      case REJECTED -> FakeCluster.createResponse(Response.Status.INVALID_ARGUMENT);
    };
  }
}
