package io.tierflow.engine;

import static io.tierflow.engine.Models.END;
import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createJobType;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static io.tierflow.engine.Models.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.engine.api.BacklogEstimate;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.FailJob;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.JobBacklog;
import io.tierflow.protocol.schema.JobEvent;
import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeasedJob;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.protocol.schema.ReturnJob;
import io.tierflow.protocol.schema.UpdateJob;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JobTest extends EngineFixture {
  private static final GatewayId GATEWAY = TestClient.GATEWAY;

  @BeforeEach
  void deployProcess() {
    String headers = "<zeebe:taskHeaders><zeebe:header key='h' value='v'/></zeebe:taskHeaders>";
    client.deployResource(
        createProcess(PROCESS, connectItems(START, createTask("work", headers), END)));
  }

  @Test
  void estimatesTheBacklogOfEachTypeAlsoInANewTerm() {
    long firstMillis = cluster.nowMillis;
    long key = deployAndStart("{}", connectItems(START, createTask("first"), createTask("second")));
    for (int count = 0; count < 2; count++) {
      cluster.advanceTime(1_000);
      client.createInstance(PROCESS, "k", "{}");
    }
    Supplier<Map<String, BacklogEstimate>> backlogs =
        () -> cluster.getOwner(Keys.getSlot(key)).engine.estimateJobBacklogByType();
    assertThat(backlogs.get()).isEqualTo(Map.of("first", new BacklogEstimate(3, firstMillis)));

    client.cancelInstance(key);
    restartPartitions();
    cluster.runFor(100);
    assertThat(backlogs.get())
        .isEqualTo(Map.of("first", new BacklogEstimate(2, firstMillis + 1_000)));

    client.activateJobs("first").forEach(job -> client.completeJob(job, "{}"));
    assertThat(backlogs.get()).containsOnlyKeys("second");
  }

  @Test
  void jobIsLeasedInItsCreatingTransactionWhenThereIsCredit() {
    requireDefaultBudget();
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 1).addFetchVariables("a"));
    cluster.statistics.resetCounters();
    client.createInstance(PROCESS, "k", "{'a':1,'b':2}");
    assertThat(cluster.statistics.transactionCount).isEqualTo(1);
    LeasedJob job = client.takePushedJobs().getFirst();
    assertThat(job.getVariables()).isEqualTo(TestClient.toJson("{'a':1}"));
    assertThat(job.getCustomHeaders()).isEqualTo(TestClient.toJson("{'h':'v'}"));
    assertThat(job.getRetries()).isEqualTo(3);
    assertThat(job.getLease().getDeadlineMillis())
        .isEqualTo(cluster.nowMillis + TestClient.JOB_TIMEOUT_MILLIS);
  }

  @Test
  void backlogIsReportedBeforeSyncAndPushedWithinTheCredit() {
    IntStream.range(0, 3).forEach(_ -> client.createInstance(PROCESS, "k", ""));
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 0));
    JobEvent backlog =
        client.jobEvents.stream().filter(JobEvent::hasBacklog).findFirst().orElseThrow();
    assertThat(backlog.getSequence()).isEqualTo(1);
    assertThat(client.jobEvents).filteredOn(JobEvent::hasSynced).hasSize(2);
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 2));
    assertThat(client.takePushedJobs()).hasSize(2);
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 5));
    assertThat(client.jobEvents.getLast().getBacklog()).isEqualTo(JobBacklog.getDefaultInstance());
    assertThat(client.takePushedJobs()).hasSize(1);
  }

  @Test
  void gatewaysWithCreditShareTheJobs() {
    GatewayId other = new GatewayId(2, 202);
    Map<GatewayId, Integer> counts = new HashMap<>();
    cluster.jobEventListener =
        (gateway, event) -> counts.merge(gateway, event.hasLeased() ? 1 : 0, Integer::sum);
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 100));
    client.sendDemand(other, 1, TestClient.createSubscription("work", 100));
    IntStream.range(0, 20).forEach(_ -> client.createInstance(PROCESS, "k", ""));
    assertThat(counts).isEqualTo(Map.of(GATEWAY, 10, other, 10));
  }

  @Test
  void expiredDemandGetsNoJobsAndKeepsItsCounters() {
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 2));
    client.createInstance(PROCESS, "k", "");
    cluster.runFor(3_100);
    client.createInstance(PROCESS, "k", "");
    client.createInstance(PROCESS, "k", "");
    assertThat(client.takePushedJobs()).hasSize(1);
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 2));
    assertThat(client.takePushedJobs()).hasSize(1);
  }

  @Test
  void demandLastsForItsRefreshInterval() {
    client.demandRefreshIntervalMillis = 20_000;
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 5));
    cluster.runFor(22_000);
    client.createInstance(PROCESS, "k", "");
    cluster.runPending();
    assertThat(client.takePushedJobs()).hasSize(1);
    cluster.runFor(1_100);
    client.createInstance(PROCESS, "k", "");
    cluster.runPending();
    assertThat(client.takePushedJobs()).isEmpty();
  }

  @Test
  void suspendedDemandGetsNoJobsUntilItIsRefreshed() {
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 2));
    cluster.partitions.forEach(partition -> partition.engine.suspendJobDemand(GATEWAY.nodeId()));
    client.createInstance(PROCESS, "k", "");
    assertThat(client.takePushedJobs()).isEmpty();
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 2));
    assertThat(client.takePushedJobs()).hasSize(1);
  }

  @Test
  void newTermHonorsAndOffersALeaseAndAReturnEndsIt() {
    client.createInstance(PROCESS, "k", "");
    Lease lease = client.activateJob("work").getLease();
    cluster.restartPartition(0);
    cluster.restartPartition(1);
    client.sendDemand(GATEWAY, 1, TestClient.createSubscription("work", 5));
    assertThat(getOfferedLeases()).containsExactly(lease);
    assertThat(client.takePushedJobs()).isEmpty();
    cluster.moveSlots(Keys.getSlot(lease.getJobKey()) / MemoryCluster.HALF);
    cluster.runPending();
    assertThat(getOfferedLeases()).containsExactly(lease);
    ReturnJob.Builder command =
        ReturnJob.newBuilder().setJobKey(lease.getJobKey()).setLeaseId(lease.getLeaseId());
    for (int attempt = 0; attempt < 2; attempt++) {
      client.sendAndExpectOk(
          client.startRequestForKey(lease.getJobKey()).clearRequestId().setReturnJob(command));
    }
    assertThat(client.takePushedJobs())
        .singleElement()
        .matches(job -> job.getLease().getLeaseId() != lease.getLeaseId());
  }

  @Test
  void firstCompletionWinsAfterATimeoutAndItsRetrySucceeds() {
    long key = client.createInstance(PROCESS, "k", "");
    long jobKey = client.activateJob("work").getLease().getJobKey();
    cluster.advanceTime(TestClient.JOB_TIMEOUT_MILLIS - 1);
    assertThat(client.activateJobs("work")).isEmpty();
    cluster.advanceTime(1);
    assertThat(client.activateJob("work").getRetries()).isEqualTo(3);
    Request.Builder first = client.createCompleteRequest(jobKey, "{'winner':1}");
    client.sendAndExpectOk(first);
    assertThat(
            client
                .sendRequest(client.createCompleteRequest(jobKey, "{'winner':2}"))
                .getErrorMessage())
        .contains("'" + jobKey + "'");
    client.sendAndExpectOk(first.setIsRetry(true));
    assertThat(client.awaitResult(key)).containsEntry("winner", "1");
    cluster.assertNoRecordRemains();
  }

  @Test
  void failureBacksOffAndExhaustedRetriesRaiseAnIncident() {
    long key = client.createInstance(PROCESS, "k", "");
    long jobKey = client.activateJob("work").getLease().getJobKey();
    assertThat(failJob(jobKey, 1, 5_000)).isEqualTo(Response.Status.OK);
    assertThat(failJob(jobKey, 1, 0)).isEqualTo(Response.Status.FAILED_PRECONDITION);
    cluster.runFor(4_980);
    assertThat(client.activateJobs("work")).isEmpty();
    cluster.runFor(20);
    assertThat(client.activateJob("work").getVariables())
        .isEqualTo(TestClient.toJson("{'attempt':1}"));
    failJob(jobKey, 0, 0);
    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorMessage()).isEqualTo("printer offline");
    assertThat(client.sendRequest(client.createCompleteRequest(jobKey, "")).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
    assertThat(client.resolveIncident(incident.getIncidentKey()).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
    assertThat(updateJob(UpdateJob.newBuilder().setJobKey(jobKey).setRetries(0)))
        .isEqualTo(Response.Status.INVALID_ARGUMENT);
    updateJob(UpdateJob.newBuilder().setJobKey(jobKey).setRetries(2));
    client.resolveIncident(incident.getIncidentKey());
    client.completeJob("work", "");
    assertThat(client.awaitResult(key)).isEmpty();
    cluster.assertNoRecordRemains();
  }

  @Test
  void updatedTimeoutMovesTheDeadlineAndIsNotOffered() {
    client.createInstance(PROCESS, "k", "");
    UpdateJob.Builder update =
        UpdateJob.newBuilder().setJobKey(client.activateJob("work").getLease().getJobKey());
    assertThat(updateJob(update.setTimeoutMillis(Long.MAX_VALUE))).isEqualTo(Response.Status.OK);
    cluster.advanceTime(100_000);
    assertThat(updateJob(update.setTimeoutMillis(1_000))).isEqualTo(Response.Status.OK);
    client.sendDemand(GATEWAY, 2);
    assertThat(getOfferedLeases()).isEmpty();
    assertThat(updateJob(update.clearTimeoutMillis())).isEqualTo(Response.Status.OK);
    cluster.runFor(1_000);
    assertThat(updateJob(update)).isEqualTo(Response.Status.FAILED_PRECONDITION);
  }

  @Test
  void oversizedJobRaisesAnIncident() {
    String value = "'" + "x".repeat(3 << 20) + "'";
    long key = client.createInstance(PROCESS, "k", "{'a':" + value + "}");
    client.setVariables(key, "{'b':" + value + "}");
    assertThat(client.activateJobs("work")).isEmpty();
    IncidentView incident = client.getIncident(key);
    assertThat(incident.getErrorType()).isEqualTo("MESSAGE_SIZE_EXCEEDED");
    client.setVariables(key, "{'b':null}");
    client.resolveIncident(incident.getIncidentKey());
    assertThat(client.completeJob("work", "")).containsEntry("b", "null");
  }

  @Test
  void retriedCompletionSucceedsWhereverItsRecordIs() {
    String loop = createLoop(true, "", "");
    long key =
        deployAndStart(
            "{'items':" + formatRange(70) + "}",
            connectItems(
                START,
                createNode("serviceTask", "each", createExtensions(createJobType("each")), loop),
                END));
    List<Request.Builder> requests = new ArrayList<>();
    for (int index = 0; index < 70; index++) {
      requests.add(
          client.createCompleteRequest(client.activateJob("each").getLease().getJobKey(), ""));
      if (index % 20 == 0) {
        cluster.restartPartition(Keys.getSlot(key) / MemoryCluster.HALF);
      }
      client.sendAndExpectOk(requests.getLast());
      requests.removeIf(request ->
          cluster.nowMillis - request.getIssuedAtMillis() >= Limits.REQUEST_RETENTION_MILLIS);
      requests.forEach(client::sendAndExpectOk);
      cluster.advanceTime(10_000);
    }
    assertThat(client.isRunning(key)).isFalse();
    cluster.assertNoRecordRemains();
  }

  @Test
  void completionThatAnIncidentRejectedStaysRejected() {
    long key = client.createInstance(PROCESS, "k", "");
    long jobKey = client.activateJob("work").getLease().getJobKey();
    failJob(jobKey, 0, 0);
    Request.Builder request = client.createCompleteRequest(jobKey, "");
    client.sendRequest(request.setIsRetry(true));
    updateJob(UpdateJob.newBuilder().setJobKey(jobKey).setRetries(1));
    client.resolveIncident(client.getIncident(key).getIncidentKey());
    assertThat(client.sendRequest(request.setIsRetry(false)).getStatus())
        .isEqualTo(Response.Status.FAILED_PRECONDITION);
  }

  private List<Lease> getOfferedLeases() {
    return client.jobEvents.stream()
        .flatMap(event -> event.getOffer().getLeasesList().stream())
        .toList();
  }

  private Response.Status updateJob(UpdateJob.Builder command) {
    return client
        .sendRequest(client.startRequestForKey(command.getJobKey()).setUpdateJob(command))
        .getStatus();
  }

  private Response.Status failJob(long jobKey, int retries, long backoffMillis) {
    FailJob.Builder command =
        FailJob.newBuilder()
            .setJobKey(jobKey)
            .setRetries(retries)
            .setRetryBackoffMillis(backoffMillis)
            .setErrorMessage("printer offline")
            .setVariables(TestClient.toJson("{'attempt':1}"));
    return client.sendRequest(client.startRequestForKey(jobKey).setFailJob(command)).getStatus();
  }
}
