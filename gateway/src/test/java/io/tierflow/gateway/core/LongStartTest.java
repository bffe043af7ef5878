package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.testing.FakeCluster;
import io.tierflow.protocol.CreditGrants;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that the leader holds while it runs the first steps of their instances, 100 a second. */
class LongStartTest extends OfferedLoadTestBase {
  private static final long START_NANOS = 10_000_000;

  /** A creation in this slot has short steps, although its process is the same. */
  private static final int CHEAP_SLOT = 2_000;

  private final Map<Outcome, Integer> startCounts = new TreeMap<>();
  private long maxStartMillis;
  private long busyUntilNanos;
  private boolean isRunningSteps = true;
  private int endlessStartCount;

  /** The most starts whose steps the leader had yet to finish. */
  private long maxUnfinishedCount;

  @BeforeEach
  void holdLongStarts() {
    fixture.cluster.responder =
        request ->
            (request.getCreateInstance().getProcessId().equals("long")
                        && request.getSlot() != CHEAP_SLOT)
                    || request.getPublishMessage().getName().equals("long")
                ? FakeCluster.createResponse(Response.Status.HELD).setIsRunningSteps(isRunningSteps)
                : Response.newBuilder();
    fixture.cluster.holdListener =
        (request, answer) -> {
          long nowNanos = fixture.scheduler.getNowNanos();
          if (!request.getIsRetry() && --endlessStartCount < 0) {
            busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + START_NANOS;
            fixture.scheduler.schedule(busyUntilNanos - nowNanos, answer);
            maxUnfinishedCount =
                Math.max(maxUnfinishedCount, Math.ceilDiv(busyUntilNanos - nowNanos, START_NANOS));
          }
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void surgeIsRefusedAndDelaysNoOtherCall(boolean isMessageStart) {
    for (int step = 0; step < 4_000; step++) {
      submitStarts(1, isMessageStart);
      offerLoad(1, 1);
      fixture.runMillis(4);
    }
    fixture.runMillis(5_000);

    assertThat(startCounts).containsOnlyKeys(Outcome.OK, Outcome.OVERLOADED);
    assertThat(startCounts.get(Outcome.OK)).isGreaterThan(20 * 100 * 95 / 100);
    assertThat(maxStartMillis).isLessThan(5_000);
    // The credit covers at most 400 ms of the partition's answers and notices, here 500 a second.
    assertThat(maxUnfinishedCount)
        .as("unfinished starts at the leader")
        .isLessThanOrEqualTo(CreditGrants.MIN_CREDIT + 200);
    assertThat(counts).containsOnlyKeys(Outcome.OK);
    assertThat(maxLatencyMillis).isLessThan(50);
    assertThat(core.getStats().pendingCallCount()).isZero();
  }

  @Test
  void surgeCausesNoRefusalOfOtherCallsBeyondTheCredit() {
    for (int step = 1; step <= 4_000; step++) {
      submitStarts(1, false);
      offerLoad(step % 100 == 0 ? 300 : 0, 1);
      fixture.runMillis(4);
    }
    fixture.runMillis(5_000);

    assertThat(startCounts).containsOnlyKeys(Outcome.OK, Outcome.OVERLOADED);
    assertThat(counts).containsOnlyKeys(Outcome.OK);
  }

  @Test
  void refusalsAffectNoOtherProcessAndEndWithTheSurge() {
    Request.Builder otherCreation = Request.newBuilder().setSlot(1);
    otherCreation.getCreateInstanceBuilder().setProcessId("other");
    Map<Outcome, Integer> otherCounts = new TreeMap<>();
    for (int step = 0; step < 2_000; step++) {
      submitStarts(1, false);
      core.submitRequest(
          otherCreation.build(),
          10_000,
          null,
          result -> otherCounts.merge(result.outcome(), 1, Integer::sum));
      fixture.runMillis(5);
    }
    fixture.runMillis(50);
    assertThat(otherCounts).isEqualTo(Map.of(Outcome.OK, 2_000));
    assertThat(startCounts).containsKey(Outcome.OVERLOADED);

    fixture.runMillis(5_000);
    startCounts.clear();
    submitStarts(1, false);
    fixture.runMillis(100);

    assertThat(startCounts).isEqualTo(Map.of(Outcome.OK, 1));
  }

  @Test
  void importerThatAwaitsItsAnswersDelaysNoCheapCreationOfItsProcess() {
    Request.Builder creation = Request.newBuilder();
    creation.getCreateInstanceBuilder().setProcessId("long");
    for (int slot = 1; slot <= 300; slot++) {
      repeatCall(creation.setSlot(slot).build());
    }
    List<Outcome> cheapOutcomes = new ArrayList<>();
    fixture.runMillis(500);

    for (int count = 1; count <= 500; count++) {
      core.submitRequest(
          creation.setSlot(CHEAP_SLOT).build(),
          10_000,
          null,
          result -> cheapOutcomes.add(result.outcome()));
      fixture.runMillis(20);
      assertThat(cheapOutcomes).hasSize(count).containsOnly(Outcome.OK);
    }

    assertThat(startCounts).containsOnlyKeys(Outcome.OK);
  }

  /** The importer's first transactions delay the cheap calls, so a few more are in flight. */
  @Test
  void beginningOfAnImportIsNoSurge() {
    fixture.cluster.responder =
        request ->
            FakeCluster.createResponse(Response.Status.HELD)
                .setIsRunningSteps(request.getSlot() != CHEAP_SLOT);
    fixture.cluster.holdListener =
        (request, answer) ->
            fixture.scheduler.schedule(
                request.getSlot() == CHEAP_SLOT ? 600_000_000L : 2_000_000_000L, answer);
    Request.Builder creation = Request.newBuilder();
    creation.getCreateInstanceBuilder().setProcessId("long");
    for (int slot = 1; slot <= 50; slot++) {
      repeatCall(creation.setSlot(slot).build());
    }

    for (int count = 0; count < 200; count++) {
      core.submitRequest(
          creation.setSlot(CHEAP_SLOT).build(),
          10_000,
          null,
          result -> counts.merge(result.outcome(), 1, Integer::sum));
      fixture.runMillis(50);
    }

    assertThat(counts).as("outcomes of the cheap creations").containsOnlyKeys(Outcome.OK);
    assertThat(startCounts).containsOnlyKeys(Outcome.OK);
  }

  private void repeatCall(Request request) {
    core.submitRequest(
        request,
        60_000,
        null,
        result -> {
          startCounts.merge(result.outcome(), 1, Integer::sum);
          if (result.isOk()) {
            repeatCall(request);
          }
        });
  }

  @Test
  void burstWaitsAndIsNotRefused() {
    for (int step = 0; step < 30; step++) {
      submitStarts(20, false);
      offerLoad(1, 10);
    }
    fixture.runMillis(7_000);

    assertThat(startCounts).isEqualTo(Map.of(Outcome.OK, 600));
    assertThat(counts).containsOnlyKeys(Outcome.OK);
  }

  /** The burst has reached the leader before its first steps show what it costs. */
  @Test
  @ExpectedFailure(message = "outcomes of the burst")
  void burstBeyondItsDeadlineIsRefused() {
    for (int step = 0; step < 40; step++) {
      submitStarts(100, false);
      fixture.runMillis(10);
    }
    fixture.runMillis(11_000);

    assertThat(startCounts)
        .as("outcomes of the burst")
        .containsOnlyKeys(Outcome.OK, Outcome.OVERLOADED);
  }

  @Test
  void endlessStartsKeepNoOtherStartOfTheirProcessOut() {
    submitStarts(3, false);
    fixture.runMillis(15);
    endlessStartCount = 100;
    submitStarts(100, false);
    fixture.runMillis(1_500);
    assertThat(endlessStartCount).isZero();

    submitStarts(20, false);
    fixture.runMillis(500);

    assertThat(startCounts).isEqualTo(Map.of(Outcome.OK, 23));
  }

  /** No notice tells that the steps have ended, and that a call waits for a stopped partition. */
  @Test
  void manyBlockedStartsKeepNoLaterStartOfTheirProcessOut() {
    endlessStartCount = 600;
    submitStarts(600, false);
    fixture.runMillis(5_000);

    submitStarts(10, false);
    fixture.runMillis(500);

    assertThat(startCounts).isEqualTo(Map.of(Outcome.OK, 10));
  }

  @Test
  void startsThatWaitForAnotherPartitionAreNotLimited() {
    isRunningSteps = false;
    for (int step = 0; step < 100; step++) {
      submitStarts(5, false);
      fixture.runMillis(5);
    }

    assertThat(endlessStartCount).as("negated count of the executed starts").isEqualTo(-500);
  }

  /** The leader's notice reports only the steps of new instances, so nothing counts these. */
  @Test
  @ExpectedFailure(message = "outcomes of the surge")
  void surgeOfMessagesBehindLongStepsOfExistingInstancesIsRefused() {
    isRunningSteps = false;
    for (int step = 0; step < 4_000; step++) {
      submitStarts(1, true);
      fixture.runMillis(5);
    }
    fixture.runMillis(11_000);

    assertThat(startCounts)
        .as("outcomes of the surge")
        .containsOnlyKeys(Outcome.OK, Outcome.OVERLOADED);
  }

  @Test
  void waitingStartsSurviveAChangeOfLeader() {
    submitStarts(3, false);
    fixture.runMillis(15);
    submitStarts(300, false);
    fixture.runMillis(100);

    core.onLeaderHint(fixture.cluster.electLeader(1));
    fixture.runMillis(8_000);

    assertThat(startCounts).isEqualTo(Map.of(Outcome.OK, 303));
  }

  private void submitStarts(int count, boolean isMessageStart) {
    long startMillis = fixture.getTimeMillis();
    for (int index = 0; index < count; index++) {
      Request.Builder request =
          Request.newBuilder().setSlot(1 + fixture.scheduler.getRandom().nextInt(1_000));
      if (isMessageStart) {
        request.getPublishMessageBuilder().setName("long");
      } else {
        request.getCreateInstanceBuilder().setProcessId("long");
      }
      core.submitRequest(
          request.build(),
          10_000,
          null,
          result -> {
            startCounts.merge(result.outcome(), 1, Integer::sum);
            maxStartMillis = Math.max(maxStartMillis, fixture.getTimeMillis() - startMillis);
          });
    }
  }
}
