package io.tierflow.gateway.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.call.ResultCallback;
import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.FindInstances;
import io.tierflow.protocol.schema.GetInstance;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.Latency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestRetryTest {
  private static final long TIMEOUT_MILLIS = 10_000;

  private final CoreFixture fixture = new CoreFixture(1, 2);
  private final FakeCluster cluster = fixture.cluster;
  private final GatewayCore core = fixture.addGateway();
  private final List<CallResult> results = new ArrayList<>();

  private void publishMessages(String... messageIds) {
    for (String messageId : messageIds) {
      core.submitRequest(
          CoreFixture.createPublication(0, messageId), TIMEOUT_MILLIS, null, results::add);
    }
  }

  private List<Outcome> getOutcomes() {
    return results.stream().map(CallResult::outcome).toList();
  }

  @Test
  void holdsCallsUntilMetadataArrives() {
    GatewayCore newCore = fixture.addGatewayWithoutMetadata(GatewaySettings.createDefault());
    newCore.submitRequest(
        CoreFixture.createPublication(0, "a"), TIMEOUT_MILLIS, null, results::add);
    fixture.runMillis(3_000);
    assertThat(results).isEmpty();
    newCore.onMetadata(cluster.getMetadata());
    fixture.runMillis(2);
    assertThat(getOutcomes()).containsExactly(Outcome.OK);
  }

  @Test
  void refusesAtOnceIfMetadataIsLongOverdue() {
    GatewayCore newCore = fixture.addGatewayWithoutMetadata(GatewaySettings.createDefault());
    fixture.runMillis(6_000);
    newCore.submitRequest(
        CoreFixture.createPublication(0, "a"), TIMEOUT_MILLIS, null, results::add);
    fixture.runMillis(2);
    assertThat(getOutcomes()).containsExactly(Outcome.UNAVAILABLE);
  }

  @Test
  void resendsInSubmissionOrderAsSoonAsANewLeaderAnnouncesItself() {
    fixture.setResponsesCut(0, true);
    publishMessages("applied");
    fixture.runMillis(5);
    cluster.deposeLeader(1);
    publishMessages("lost");
    fixture.runMillis(5);
    core.onConnectionReset(0);
    publishMessages("held");
    fixture.runMillis(60);
    core.onLeaderHint(cluster.electLeader(1));
    fixture.runMillis(2);
    assertThat(getOutcomes()).containsExactly(Outcome.OK, Outcome.OK, Outcome.OK);
    assertThat(fixture.getAppliedMessageIds()).containsExactly("applied", "lost", "held");
  }

  @Test
  void findsTheNewLeaderThroughOtherReplicasWhenTheOldOneIsUnresponsive() {
    fixture.setResponsesCut(0, true);
    cluster.electLeader(1);
    publishMessages("a");
    fixture.runMillis(320);
    assertThat(getOutcomes()).containsExactly(Outcome.OK);
  }

  @Test
  void refusesAtOnceWhileNoReplicaIsReachableAndRecoversWithoutCalls() {
    IntStream.range(0, FakeCluster.NODE_COUNT).forEach(id -> fixture.setResponsesCut(id, true));
    publishMessages("first");
    fixture.runMillis(6_000);
    publishMessages("refused");
    fixture.runMillis(2);
    assertThat(getOutcomes()).containsExactly(Outcome.UNAVAILABLE);

    fixture.runMillis(TIMEOUT_MILLIS);
    IntStream.range(0, FakeCluster.NODE_COUNT).forEach(id -> fixture.setResponsesCut(id, false));
    fixture.runMillis(300);
    publishMessages("last");
    fixture.runMillis(5);
    assertThat(fixture.getAppliedMessageIds()).containsExactly("first", "last");
  }

  @Test
  void repeatsACallOnlyAfterTheLeaderReportsItAsUnknown() {
    fixture.setResponsesCut(0, true);
    publishMessages("lost response");
    fixture.runMillis(5);
    fixture.setResponsesCut(0, false);
    fixture.runMillis(900);
    assertThat(core.getStats().resentCallCount()).isZero();
    fixture.runMillis(200);
    assertThat(getOutcomes()).containsExactly(Outcome.OK);
    assertThat(core.getStats().resentCallCount()).isOne();
    assertThat(fixture.getAppliedMessageIds()).containsExactly("lost response");
  }

  @Test
  void callsOfABusySlotLeaveCapacityForOtherSlots() {
    cluster.responder = request -> request.getSlot() == 0 ? null : Response.newBuilder();
    Request query =
        Request.newBuilder().setFindInstances(FindInstances.getDefaultInstance()).build();
    Request lookup =
        Request.newBuilder().setGetInstance(GetInstance.newBuilder().setInstanceKey(1)).build();
    for (int index = 0; index < 10_000; index++) {
      core.submitRequest(index % 2 == 0 ? query : lookup, TIMEOUT_MILLIS, null, _ -> {});
    }
    core.submitRequest(
        CoreFixture.createPublication(1, "other"), TIMEOUT_MILLIS, null, results::add);
    fixture.runMillis(5);
    assertThat(getOutcomes()).containsExactly(Outcome.OK);

    cluster.responder = _ -> Response.newBuilder();
    fixture.runMillis(5_000);
    assertThat(core.isIdle()).isTrue();
  }

  @Test
  void dropsTheCallsOfAClientThatHasGoneExceptCompletions() {
    cluster.deposeLeader(1);
    cluster.responder = _ -> Response.newBuilder();
    ResultCallback cancelled = ResultCallback.create(results::add, () -> true);
    core.submitRequest(CoreFixture.createPublication(0, "gone"), TIMEOUT_MILLIS, null, cancelled);
    core.submitRequest(CoreFixture.createCompletion(1), TIMEOUT_MILLIS, null, cancelled);
    fixture.runMillis(200);
    assertThat(getOutcomes()).containsExactly(Outcome.UNAVAILABLE);

    core.onLeaderHint(cluster.electLeader(1));
    fixture.runMillis(5);
    assertThat(getOutcomes()).hasSize(2).last().isNotEqualTo(Outcome.UNAVAILABLE);
    assertThat(fixture.getAppliedMessageIds()).doesNotContain("gone");
  }

  @Test
  void reportsUnavailableOnlyIfEveryAttemptWasRefused() {
    cluster.deposeLeader(1);
    publishMessages("refused");
    fixture.runMillis(TIMEOUT_MILLIS + 100);
    assertThat(getOutcomes()).containsExactly(Outcome.UNAVAILABLE);
    assertThat(results.getFirst().response().getErrorMessage()).doesNotContain("partition");
    assertThat(cluster.appliedRequests).isEmpty();
  }

  @Test
  void reportsUnknownIfRefusalsFollowAnUnansweredAttempt() {
    fixture.setResponsesCut(0, true);
    publishMessages("a");
    fixture.runMillis(5);
    cluster.deposeLeader(1);
    fixture.setResponsesCut(0, false);
    fixture.runMillis(TIMEOUT_MILLIS + 100);
    assertThat(getOutcomes()).containsExactly(Outcome.UNKNOWN);
  }

  @Test
  void ignoresALateRejectionThatALaterAttemptCanOverturn() {
    cluster.responder = request -> FakeCluster.createResponse(Response.Status.NOT_FOUND);
    fixture.network.addFilter(
        (from, to, envelope) -> MILLISECONDS.toNanos(from == 0 ? 20 : to == 1 ? 50 : 0));
    publishMessages("a");
    fixture.runMillis(5);
    cluster.responder = request -> Response.newBuilder();
    core.onLeaderHint(cluster.electLeader(1));
    fixture.runMillis(100);
    assertThat(fixture.getAppliedMessageIds()).containsExactly("a");
    assertThat(getOutcomes()).containsExactly(Outcome.OK);
  }

  @Test
  void followsAMovedSlotWithoutMetadata() {
    cluster.moveSlot(0, 2);
    publishMessages("a", "b");
    fixture.runMillis(4);
    assertThat(getOutcomes()).containsExactly(Outcome.OK, Outcome.OK);
    assertThat(fixture.getAppliedMessageIds()).containsExactly("a", "b");
  }

  @Test
  void restampsARequestThatAWrongClockMadeExpire() {
    fixture.gatewayProcesses.getFirst().getClock().setSkewMillis(-86_400_000);
    publishMessages("a");
    fixture.runMillis(10);
    assertThat(getOutcomes()).containsExactly(Outcome.OK);
  }

  @Test
  void reportsAnUnknownOutcomeForAnUnknownStatus() {
    cluster.responder =
        request -> FakeCluster.createResponse(Response.Status.OK).setStatusValue(999);
    publishMessages("a");
    fixture.runMillis(2);
    assertThat(getOutcomes()).containsExactly(Outcome.UNKNOWN);
  }

  @Test
  void timeoutOfAHeldCallReportsTheAwaitedInstance() {
    long instanceKey = Keys.createKey(0, 64);
    cluster.responder =
        request -> FakeCluster.createResponse(Response.Status.HELD).setKey(instanceKey);
    Request.Builder query = Request.newBuilder();
    query.getGetInstanceBuilder().setInstanceKey(instanceKey);
    publishMessages("a");
    core.submitRequest(query.build(), TIMEOUT_MILLIS, null, results::add);

    fixture.runMillis(TIMEOUT_MILLIS + 100);

    assertThat(getOutcomes()).containsExactlyInAnyOrder(Outcome.UNKNOWN, Outcome.UNAVAILABLE);
    assertThat(results)
        .map(result -> result.response().getErrorMessage())
        .allMatch(message -> message.endsWith("process instance " + instanceKey));
  }

  @Test
  void refusesAtOnceWhenTheDiskIsFull() {
    cluster.responder = request -> FakeCluster.createResponse(Response.Status.DISK_FULL);
    publishMessages("a");
    fixture.runMillis(2);
    assertThat(getOutcomes()).containsExactly(Outcome.OVERLOADED);
  }

  @Test
  void appliesAnIdempotencyKeyOnceThroughDifferentGateways() {
    Request request = CoreFixture.createPublication(0, "a");
    core.submitRequest(request, TIMEOUT_MILLIS, "key", results::add);
    fixture.addGateway().submitRequest(request, TIMEOUT_MILLIS, "key", results::add);
    core.submitRequest(request, TIMEOUT_MILLIS, "other key", results::add);
    fixture.runMillis(5);
    assertThat(getOutcomes()).containsExactly(Outcome.OK, Outcome.OK, Outcome.OK);
    assertThat(cluster.appliedRequests).hasSize(2);
  }

  @Test
  void awaitsAResultAcrossALeaderChangeAndNeverCallsItRetryable() {
    Response.Builder running =
        Response.newBuilder().setInstance(InstanceView.newBuilder().setInstanceKey(5));
    cluster.responder = request -> request.hasCreateInstance() ? running.clone() : null;
    Request creation =
        Request.newBuilder().setCreateInstance(CreateInstance.getDefaultInstance()).build();
    core.createWithResult(creation, 1_000, results::add);
    core.createWithResult(creation, 600_000, results::add);
    fixture.runMillis(100_000);
    assertThat(getOutcomes()).containsExactly(Outcome.RESULT_TIMEOUT);
    cluster.responder =
        request -> Response.newBuilder().setInstance(InstanceView.newBuilder().setCompleted(true));
    core.onLeaderHint(cluster.electLeader(1));
    fixture.runMillis(2);
    assertThat(results.getLast().response().getInstance().getCompleted()).isTrue();
    assertThat(cluster.appliedRequests).hasSize(2);
  }

  @Test
  void listsRecordsAcrossPartitions() {
    long secondStartKey = Keys.createKey(cluster.getFirstSlot(2), 0);
    cluster.responder =
        request -> {
          Page.Builder page = Page.newBuilder();
          page.addIncidentsBuilder().setIncidentKey(request.getListIncidents().getStartKey() + 1);
          return Response.newBuilder()
              .setPage(request.getSlot() == 0 ? page.setNextKey(secondStartKey) : page);
        };
    for (int limit = 1; limit <= 2; limit++) {
      core.listRecords(
          Request.newBuilder().setListIncidents(ListRecords.newBuilder().setLimit(limit)).build(),
          TIMEOUT_MILLIS,
          results::add);
      fixture.runMillis(10);
    }
    assertThat(results.getFirst().response().getPage().getNextKey()).isEqualTo(secondStartKey);
    Page whole = results.getLast().response().getPage();
    assertThat(whole.hasNextKey()).isFalse();
    assertThat(whole.getIncidentsList())
        .extracting(IncidentView::getIncidentKey)
        .containsExactly(1L, secondStartKey + 1);
  }

  @Test
  void outcomesMatchEffectsUnderRandomFaults() {
    Set<Outcome> seenOutcomes = new TreeSet<>();
    for (long seed = 0; seed < 100; seed++) {
      runRandomFaults(seed, seenOutcomes);
    }
    assertThat(seenOutcomes)
        .contains(
            Outcome.OK,
            Outcome.NOT_FOUND,
            Outcome.UNAVAILABLE,
            Outcome.UNKNOWN,
            Outcome.OVERLOADED);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(runRandomFaults(7, new TreeSet<>())).isEqualTo(runRandomFaults(7, new TreeSet<>()));
  }

  /** Returns the hash of the run's trace. */
  private static long runRandomFaults(long seed, Set<Outcome> seenOutcomes) {
    CoreFixture run = new CoreFixture(seed, 3);
    GatewayCore gateway = run.addGateway();
    RandomGenerator random = run.scheduler.getRandom();
    run.network.setLossProbability(0.03);
    run.network.setReordering(0.05, Latency.ofMillis(1, 1_500));
    List<Response.Status> statuses =
        List.of(Response.Status.OK, Response.Status.NOT_FOUND, Response.Status.OVERLOADED);
    run.cluster.responder = request -> FakeCluster.createResponse(statuses.get(random.nextInt(3)));
    Map<String, Outcome> outcomes = new HashMap<>();
    for (int index = 0; index < 500; index++) {
      String id = "m" + index;
      gateway.submitRequest(
          CoreFixture.createPublication(random.nextInt(4), id),
          random.nextInt(3_000),
          null,
          result -> assertThat(outcomes.put(id, result.outcome())).isNull());
      if (random.nextInt(20) == 0) {
        run.injectFault(3, 4);
      }
      run.runMillis(random.nextInt(20));
    }
    run.runMillis(10_000);
    List<String> applied = run.getAppliedMessageIds();
    assertThat(applied).as("seed %d", seed).doesNotHaveDuplicates();
    assertThat(outcomes).as("seed %d", seed).hasSize(500);
    outcomes.forEach((id, outcome) -> {
      if (outcome != Outcome.UNKNOWN) {
        assertThat(applied.contains(id))
            .as("seed %d: %s was %s", seed, id, outcome)
            .isEqualTo(outcome == Outcome.OK);
      }
    });
    assertThat(gateway.isIdle()).isTrue();
    seenOutcomes.addAll(outcomes.values());
    return run.scheduler.getTraceHash();
  }
}
