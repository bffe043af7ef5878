package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tierflow.gateway.call.GatewaySettings;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.FindInstances;
import io.tierflow.protocol.schema.Request;
import io.tierflow.runtime.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest extends OfferedLoadTestBase {
  private List<Outcome> submitAndWait(Request... requests) {
    Outcome[] outcomes = new Outcome[requests.length];
    for (int index = 0; index < requests.length; index++) {
      int resultIndex = index;
      core.submitRequest(
          requests[index], 10_000, null, result -> outcomes[resultIndex] = result.outcome());
    }
    fixture.runMillis(5);
    return Arrays.asList(outcomes);
  }

  @Test
  void aSlowLeaderReceivesNoRepeatedCalls() {
    fixture.serviceNanos = 30_000_000;
    offerLoad(1, 100);
    fixture.runMillis(5_000);

    assertThat(counts).containsExactly(Map.entry(Outcome.OK, 100));
    assertThat(maxLatencyMillis).isGreaterThan(2_000);
    assertThat(core.getStats().resentCallCount()).isZero();
  }

  @Test
  void aOneSecondFailoverAtFullLoadRefusesNothing() {
    fixture.serviceNanos = 1_000_000_000 / 36_000;
    offerLoad(30, 500);
    fixture.cluster.deposeLeader(1);
    offerLoad(30, 1_000);
    core.onLeaderHint(fixture.cluster.electLeader(1));
    offerLoad(30, 7_000);
    fixture.runMillis(100);
    assertThat(counts).isEqualTo(Map.of(Outcome.OK, 30 * 8_500));
  }

  @Test
  void aNewLeaderGetsTheBacklogWithinItsPredecessorsCredit() {
    fixture.serviceNanos = 1_000_000_000 / 20_000;
    offerLoad(4, 1_000);
    fixture.runMillis(20);
    core.onLeaderHint(fixture.cluster.electLeader(1));
    offerLoad(1, 1);
    fixture.runMillis(20);

    fixture.pauseService(50);
    offerLoad(200, 1);
    fixture.runMillis(20);

    assertThat(fixture.cluster.queuedRequestCount).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"1000,2", "2000,2", "2000,4", "2000,50"})
  void aTransientSlowdownRefusesNothing(int durationMillis, int slowdownFactor) {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    fixture.slowDown(durationMillis, slowdownFactor);
    offerLoad(4, 13_000);
    fixture.runMillis(100);

    assertThat(counts).isEqualTo(Map.of(Outcome.OK, 4 * 17_000));
    assertThat(maxLatencyMillis).isGreaterThan(durationMillis / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {3_800, 2_000, 500})
  void aLastingLossOfCapacityIsRefusedAndBoundsLatency(int callsPerSecond) {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    fixture.slowDown(60_000, 5_000.0 / callsPerSecond);
    offerLoad(4, 20_000);
    counts.clear();
    offerLoad(4, 5_000);

    assertThat(counts.get(Outcome.OVERLOADED)).isPositive();
    assertThat(counts.get(Outcome.OK)).isGreaterThan(5 * callsPerSecond * 90 / 100);
    assertThat(core.getStats().pendingCallCount()).isLessThan(callsPerSecond / 2);
  }

  /** A starved leader answers unevenly, and an earlier peak says nothing about its capacity now. */
  @Test
  void anUnevenLossOfCapacityAfterAPeakIsRefused() {
    fixture.serviceNanos = 1_000_000_000 / 10_000;
    offerLoad(8, 2_000);
    offerLoad(4, 2_000);

    for (int step = 0; step < 10; step++) {
      fixture.serviceNanos = 1_000_000_000 / 6_000;
      offerLoad(4, 150);
      fixture.serviceNanos = 1_000_000_000 / 1_500;
      offerLoad(4, 250);
    }

    assertThat(counts.get(Outcome.OVERLOADED)).isPositive();
  }

  /** One of many gateways has few calls in a long queue, and gets their answers in rare batches. */
  @Test
  void aLeaderThatAnswersInRareBatchesIsOverloadedBeforeCallsTimeOut() {
    fixture.serviceNanos = 10_000;
    for (int step = 0; step < 240; step++) {
      fixture.queueDelayNanos = step < 40 ? 0 : 1_200_000_000;
      offerLoad(8, 1);
      fixture.runMillis(99);
    }

    assertThat(counts).containsOnlyKeys(Outcome.OK, Outcome.OVERLOADED);
    assertThat(maxLatencyMillis).isLessThan(7_000);
  }

  /** The rate rises with the demand, but that is still far above what it was before the backlog. */
  @Test
  void aSurgeToLittleAboveTheCapacityIsRefusedBeforeASlowdownWouldBe() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(2, 4_000);

    offerLoad(6, 2_500);

    assertThat(counts).as("outcomes of the surge").containsKey(Outcome.OVERLOADED);
  }

  @Test
  void aSurgeIsRefusedBeforeAStallWouldBe() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    offerLoad(10, 1_500);

    assertThat(counts.get(Outcome.OVERLOADED)).isPositive();
  }

  @Test
  void twiceTheCapacityKeepsThroughputAndBoundsLatency() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    offerLoad(10, 5_000);
    counts.clear();
    maxLatencyMillis = 0;
    offerLoad(10, 5_000);
    assertThat(counts).containsOnlyKeys(Outcome.OK, Outcome.OVERLOADED);
    assertThat(counts.get(Outcome.OK)).isGreaterThan(5 * 5_000 * 95 / 100);
    assertThat(maxLatencyMillis).isLessThan(200);
    offerLoad(4, 1_000);
    counts.clear();
    offerLoad(4, 1_000);
    assertThat(counts).containsOnlyKeys(Outcome.OK);
  }

  @Test
  void twiceTheCapacityIsRefusedOnArrivalWithinHalfASecond() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    offerLoad(10, 500);
    assertThat(counts.get(Outcome.OVERLOADED)).isPositive();

    offerLoad(10, 3_000);
    assertThat(maxRefusalMillis).isLessThan(5);
    assertThat(maxLatencyMillis).isLessThan(600);
  }

  /** The first seconds look like a stall, whose calls are queued. */
  @Test
  @ExpectedFailure(message = "longest wait for a refusal")
  void aLastingLossOfCapacityIsRefusedOnArrival() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    fixture.slowDown(60_000, 5);
    offerLoad(4, 10_000);

    assertThat(counts.get(Outcome.OVERLOADED)).isPositive();
    assertThat(maxRefusalMillis).as("longest wait for a refusal").isLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void withoutAToleratedSlowdownALossOfCapacityIsRefusedOnArrival(int slowdownFactor) {
    core =
        fixture.addGatewayWithoutMetadata(GatewaySettings.createDefault().withMaxSlowdownMillis(0));
    core.onMetadata(fixture.cluster.getMetadata());
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    fixture.slowDown(60_000, slowdownFactor);

    offerLoad(4, 1_000);
    assertThat(counts.get(Outcome.OVERLOADED)).isPositive();

    counts.clear();
    offerLoad(4, 10_000);
    assertThat(maxRefusalMillis).isLessThan(5);
    assertThat(counts.get(Outcome.OK)).isGreaterThan(10 * 5_000 / slowdownFactor * 95 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3_000})
  void aStallOfThreeSecondsRefusesNothing(int maxSlowdownMillis) {
    core =
        fixture.addGatewayWithoutMetadata(
            GatewaySettings.createDefault().withMaxSlowdownMillis(maxSlowdownMillis));
    core.onMetadata(fixture.cluster.getMetadata());
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);

    fixture.pauseService(3_000);
    offerLoad(4, 17_000);

    assertThat(counts).containsOnlyKeys(Outcome.OK);
  }

  /**
   * A planned stop hands over to a node that is still compiling. No call would miss its timeout.
   */
  @Test
  @ExpectedFailure(message = "outcomes after the handover")
  void aHandoverToALeaderThatIsSlowForEightSecondsRefusesNothing() {
    fixture.serviceNanos = 1_000_000_000 / 4_000;
    offerLoad(1, 4_000);
    core.onLeaderHint(fixture.cluster.electLeader(1));
    fixture.slowDown(8_000, 8);
    offerLoad(1, 15_000);

    assertThat(counts).as("outcomes after the handover").containsOnlyKeys(Outcome.OK);
  }

  @Test
  void aBurstIsQueuedAtTheGatewayAndNotRefused() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(1, 4_000);
    for (int slot = 0; slot < 20_000; slot++) {
      core.submitRequest(
          CoreFixture.createPublication(slot % 1_000, "m"),
          10_000,
          null,
          result -> counts.merge(result.outcome(), 1, Integer::sum));
    }
    int maxQueuedCount = 0;
    for (int step = 0; step < 600; step++) {
      offerLoad(1, 10);
      maxQueuedCount = Math.max(maxQueuedCount, fixture.cluster.queuedRequestCount);
    }
    fixture.runMillis(100);

    assertThat(counts).isEqualTo(Map.of(Outcome.OK, 30_000));
    assertThat(maxQueuedCount).as("a quarter of a second of work").isLessThan(1_250);
  }

  @Test
  void goodputStaysAtTheCapacityAfterAPauseWithClientsThatRetry() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    int[] successCount = {0};
    int successCountAtResumption = 0;
    for (int millis = 0; millis < 30_000; millis++) {
      if (millis == 4_000) {
        fixture.pauseService(10_000);
      } else if (millis == 14_000) {
        successCountAtResumption = successCount[0];
      }
      for (int index = 0; index < 3 + millis % 2; index++) {
        int slot = millis % 20 == 0 ? 0 : fixture.scheduler.getRandom().nextInt(1_000);
        callUntilSuccess(CoreFixture.createPublication(slot, "m"), () -> successCount[0]++);
      }
      fixture.runMillis(1);
    }

    // The backlog of 35,000 calls lasts for longer than these 16 s.
    assertThat(successCount[0] - successCountAtResumption).isGreaterThan(16 * 5_000 * 95 / 100);
  }

  /** Starts an attempt with a timeout of 2 s every 2 s. */
  private void callUntilSuccess(Request request, Runnable onSuccess) {
    long retryMillis = fixture.getTimeMillis() + 2_000;
    core.submitRequest(
        request,
        1_800,
        null,
        result -> {
          if (result.isOk()) {
            onSuccess.run();
          } else {
            fixture.scheduler.schedule(
                Duration.ofMillis(Math.max(0, retryMillis - fixture.getTimeMillis())),
                () -> callUntilSuccess(request, onSuccess));
          }
        });
  }

  @Test
  void aLeaderlessPartitionLeavesRoomForOthersAndForCompletions() {
    fixture.cluster.deposeLeader(1);
    offerLoad(100, 1_000);
    assertThat(counts).containsOnlyKeys(Outcome.OVERLOADED);
    Request.Builder creation =
        Request.newBuilder().setCreateInstance(CreateInstance.getDefaultInstance());
    assertThat(
            submitAndWait(
                creation.build(),
                CoreFixture.createCompletion(1),
                creation.setSlot(fixture.cluster.getFirstSlot(2)).build()))
        .containsExactly(Outcome.OVERLOADED, null, Outcome.OK);
  }

  @Test
  void refusedSearchesDoNotProlongAnOverload() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    offerLoad(10, 1_500);
    Request search =
        Request.newBuilder().setFindInstances(FindInstances.getDefaultInstance()).build();
    for (int step = 0; step < 50; step++) {
      IntStream.range(0, 20).forEach(_ -> core.submitRequest(search, 10_000, null, _ -> {}));
      offerLoad(3, 100);
    }
    counts.clear();
    offerLoad(2_000, 1);
    fixture.runMillis(2_000);

    assertThat(counts).containsOnlyKeys(Outcome.OK);
  }

  @Test
  void theBacklogFromBeforeAnOverloadDoesNotKeepNewCallsOut() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    fixture.slowDown(60_000, 10);
    offerLoad(4, 7_000);
    maxLatencyMillis = 0;
    offerLoad(4, 2_000);

    assertThat(maxLatencyMillis).isLessThan(2_500);
  }

  @Test
  void theGatesAdmitAboutWhatTheCoreAcceptsAtTenTimesTheCapacity() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    offerLoad(10, 2_000);
    counts.clear();
    for (int step = 0; step < 400; step++) {
      // One read of a busy connection, during which the core does not run.
      int[] admittedSlots =
          fixture
              .scheduler
              .getRandom()
              .ints(1_000, 0, Slots.COUNT / 2)
              .filter(slot -> core.getAdmissionGates().tryAdmitMessage(slot, 10_000))
              .toArray();
      for (int slot : admittedSlots) {
        core.submitRequest(
            CoreFixture.createPublication(slot, "m"),
            10_000,
            null,
            result -> counts.merge(result.outcome(), 1, Integer::sum));
      }
      fixture.runMillis(20);
    }

    assertThat(counts.get(Outcome.OK)).isGreaterThan(8 * 5_000 * 95 / 100);
    assertThat(counts.getOrDefault(Outcome.OVERLOADED, 0)).isLessThan(1_000);
  }

  @Test
  void theGateRefusesASlotAfterABurstAndAdmitsItsNeighbors() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    offerLoad(10, 2_000);
    for (int round = 0; round < 50; round++) {
      // The core refuses a burst while calls of its slot wait, and those may end a moment later.
      while (!core.getAdmissionGates().tryAdmitMessage(0, 10_000)) {
        fixture.runMillis(1);
      }
      offerLoad(200, 1);

      assertThat(core.getAdmissionGates().tryAdmitMessage(0, 10_000))
          .as("round %d", round)
          .isFalse();
      assertThat(core.getAdmissionGates().tryAdmitMessage(1, 10_000)).isTrue();
      offerLoad(10, 7);
    }
  }

  @Test
  void theGateRefusesAnOverloadedSlotAndAdmitsItsNeighbors() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(4, 4_000);
    offerLoad(10, 2_000);
    int busyCount = 0;
    int neighborCount = 0;
    for (int step = 0; step < 100; step++) {
      offerLoad(10, 6);
      boolean isAdmitted = core.getAdmissionGates().tryAdmitMessage(0, 10_000);
      long refusedCount = core.getStats().refusedCallCount();
      offerLoad(10, 1);
      assertThat(core.getStats().refusedCallCount() - refusedCount).isEqualTo(isAdmitted ? 0 : 10);
      busyCount += isAdmitted ? 1 : 0;
      neighborCount += core.getAdmissionGates().tryAdmitMessage(1, 10_000) ? 1 : 0;
    }

    assertThat(busyCount).isLessThan(75);
    assertThat(neighborCount).isEqualTo(100);
  }

  @Test
  void callsThatWouldMissTheirDeadlineBehindABurstAreRefusedAndNotSentInVain() {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerLoad(1, 4_000);
    for (int index = 0; index < 20_000; index++) {
      core.submitRequest(
          CoreFixture.createPublication(index % 1_000, "m"),
          2_000,
          null,
          result -> counts.merge(result.outcome(), 1, Integer::sum));
    }
    fixture.runMillis(1_000);
    List<Outcome> outcomes = new ArrayList<>();
    core.submitRequest(
        CoreFixture.createPublication(0, "m"), 500, null, result -> outcomes.add(result.outcome()));
    fixture.runMillis(1);
    assertThat(outcomes).containsExactly(Outcome.OVERLOADED);

    fixture.runMillis(2_000);
    assertThat(counts).containsOnlyKeys(Outcome.OK, Outcome.OVERLOADED);
  }

  @Test
  void theClientsOfAFailedNodeAreNotRefusedWhileTheLeaderIsBrieflySlow() {
    fixture.serviceNanos = 1_000_000_000 / 8_000;
    offerLoad(4, 4_000);
    core.onLeaderHint(fixture.cluster.electLeader(2));
    fixture.slowDown(1_500, 2);
    offerLoad(6, 6_000);
    fixture.runMillis(500);

    assertThat(counts).containsOnlyKeys(Outcome.OK);
  }

  @Test
  void theClientsOfAReturningNodeAreNotRefusedWhileTheLeaderIsBrieflySlow() {
    fixture.serviceNanos = 1_000_000_000 / 8_000;
    core.setWarmingUp(true);
    fixture.runMillis(20_000);

    core.setWarmingUp(false);
    fixture.slowDown(1_500, 4);
    offerLoad(4, 6_000);
    fixture.runMillis(500);

    assertThat(counts).containsOnlyKeys(Outcome.OK);
  }

  @Test
  void clientsThatRetryAtOnceDoNotKeepASlowClientsKeyOut() {
    fixture.serviceNanos = 10_000_000;
    Set<Integer> waitingSlots = new TreeSet<>();
    for (int millis = 0; millis < 15_000; millis++) {
      int busySlot = millis % 10;
      if (core.getAdmissionGates().tryAdmitMessage(busySlot, 10_000)) {
        core.submitRequest(CoreFixture.createPublication(busySlot, "m"), 10_000, null, _ -> {});
      }
      if (millis == 8_000) {
        IntStream.range(100, 120).forEach(waitingSlots::add);
      }
      for (int slot : waitingSlots) {
        if ((millis + 12 * slot) % 250 == 0
            && core.getAdmissionGates().tryAdmitMessage(slot, 3_000)) {
          core.submitRequest(
              CoreFixture.createPublication(slot, "m"),
              3_000,
              null,
              result -> waitingSlots.removeIf(each -> each == slot && result.isOk()));
        }
      }
      fixture.runMillis(1);
    }

    assertThat(waitingSlots).isEmpty();
  }

  /** After a restart of all nodes, the clients' backlog meets a leader that runs interpreted. */
  @Test
  @ExpectedFailure(message = "slots without an acknowledged probe")
  void everyKeyServesWithinFifteenSecondsBesideABacklogAtAColdLeader() {
    fixture.serviceNanos = 10_000_000;
    for (int index = 0; index < 5_000; index++) {
      Request request = CoreFixture.createPublication(index % 1_000, "m");
      fixture.scheduler.schedule(
          Duration.ofMillis(index % 2_000), () -> callUntilSuccess(request, () -> {}));
    }
    fixture.runMillis(2_000);
    Set<Integer> waitingSlots = new TreeSet<>();
    for (int slot : IntStream.range(0, 32).toArray()) {
      waitingSlots.add(slot);
      callUntilSuccess(CoreFixture.createPublication(slot, "m"), () -> waitingSlots.remove(slot));
    }
    fixture.runMillis(15_000);

    assertThat(waitingSlots).as("slots without an acknowledged probe").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void periodicBurstsAtASustainableMeanAreQueued(boolean followsOverload) {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    if (followsOverload) {
      offerLoad(10, 2_000);
    }
    for (int second = 0; second < 20; second++) {
      if (second == 3) {
        counts.clear();
      }
      offerLoad(12 + second % 3, 250);
      fixture.runMillis(750);
    }

    assertThat(counts).containsOnlyKeys(Outcome.OK);
  }

  @Test
  void aCallForAnyPartitionAvoidsOneWithoutALeader() {
    fixture.cluster.deposeLeader(1);
    offerLoad(1, 100);
    int firstHealthySlot = fixture.cluster.getFirstSlot(2);

    assertThat(
            IntStream.range(0, 1_000)
                .map(_ -> core.getAdmissionGates().chooseSlot(fixture.scheduler.getRandom()))
                .filter(slot -> slot < firstHealthySlot))
        .hasSizeLessThan(20);
  }

  @Test
  void largeCallsReachTheLeadersOneAtATimeAndTheirExcessDisplacesNoSmallOne() {
    fixture.serviceNanos = 20_000_000;
    Request.Builder large = CoreFixture.createPublication(0, "m").toBuilder();
    large.getPublishMessageBuilder().setVariables(ByteString.copyFrom(new byte[3 << 20]));
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      core.submitRequest(
          large.setSlot(index * 100).build(),
          10_000,
          null,
          result -> outcomes.add(result.outcome()));
    }
    assertThat(core.getAdmissionGates().tryAdmitSize(1 << 20)).isFalse();
    offerLoad(1, 1);
    fixture.runMillis(900);
    assertThat(Collections.frequency(outcomes, Outcome.OK)).as("with pauses").isLessThan(12);
    fixture.runMillis(1_000);

    assertThat(counts).containsOnlyKeys(Outcome.OK);
    assertThat(maxLatencyMillis).isLessThan(50);
    assertThat(outcomes).hasSize(100).containsOnly(Outcome.OK, Outcome.OVERLOADED);
    assertThat(Collections.frequency(outcomes, Outcome.OK)).isEqualTo(17);
    assertThat(core.getAdmissionGates().tryAdmitSize(1 << 20)).isTrue();
  }

  @Test
  void boundsHeldBytes() {
    fixture.cluster.deposeLeader(1);
    Request.Builder large = CoreFixture.createPublication(0, "m").toBuilder();
    large.getPublishMessageBuilder().setVariables(ByteString.copyFrom(new byte[4 << 20]));
    assertThat(submitAndWait(Collections.nCopies(100, large.build()).toArray(Request[]::new)))
        .endsWith(Outcome.OVERLOADED);
    assertThat(core.getStats().pendingCallCount() * (4L << 20))
        .isLessThan(core.getSettings().maxPendingBytes());
  }
}
