package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.WallClock;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.invariant.LeakCheck;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Errors of a majority of clocks do no harm if they are brief, and none after their correction. */
@Tag("simulation")
class ClockErrorTest extends TimeTestBase {
  private static final Duration YEAR = Duration.ofDays(365);

  @ParameterizedTest
  @CsvSource({"2,P365D", "3,P365D", "2,PT4S", "2,-PT1H", "3,-P365D"})
  void briefStepChangesNothingEvenAcrossAFailover(int nodeCount, Duration step) {
    scenario = new Scenario(1, 3, 3);
    scenario.runForMillis(60_000);
    List<Long> waiting = createTimers(Duration.ofMinutes(30), Duration.ZERO);
    List<Machine> machines = scenario.cluster.getMachines();

    machines
        .subList(0, nodeCount)
        .forEach(each -> each.getClock().stepSystemClock(step.toMillis()));
    Machine leader = scenario.getLeader(1);
    leader.stop(Termination.KILL);
    leader.start();
    verifyTimersAndMessages();
    machines.forEach(each -> each.getClock().stepSystemClock(0));

    verifyTimersAndMessages();
    assertElement(waiting, "delay");
    verifyLoadAndCleanup(waiting);
  }

  @Test
  void timerIsNotEarlyAfterADelayIntoTheLeaderHasEnded() {
    scenario = new Scenario(1, 3, 1);
    int leaderId = scenario.getLeader(1).getNodeId();
    SimulatedNetwork.Filter delay =
        (fromNodeId, toNodeId, _) ->
            toNodeId == leaderId && fromNodeId != leaderId ? 150_000_000 : 0;
    scenario.network.addFilter(delay);
    scenario.runForMillis(3_000);
    long startMillis = getTrueMillis();
    List<Long> timers = createTimers(Duration.ofSeconds(4), Duration.ZERO);
    scenario.network.removeFilter(delay);

    runUntilMillis(startMillis + 3_970);
    assertElement(timers, "delay");
  }

  @ParameterizedTest
  @CsvSource({"PT2H,0", "PT5S,0", "PT2H,1"})
  void stepOfTheLeadersClockSourceShortensNoDuration(Duration step, int stoppedCount) {
    scenario = new Scenario(1, 3, 1);
    scenario.getFollowers(1).subList(0, stoppedCount).forEach(each -> each.stop(Termination.KILL));
    SimulatedClock clock = scenario.getLeader(1).getClock();

    verifyDurationsAcross(() -> clock.stepClockSource(step.toMillis()), Duration.ofSeconds(60));

    verifyTimersAndMessages();
  }

  @Test
  void lastingStepIsFollowed() {
    scenario = new Scenario(1, 3, 1);
    scenario.cluster.tolerateClockError(Duration.ofHours(1));
    List<Long> waiting = createTimers(Duration.ZERO, Duration.ofMinutes(30));
    scenario.cluster.getMachines().forEach(each -> each.getClock().stepSystemClock(3_600_000));

    scenario.runForMillis(WallClock.STEP_DELAY_MILLIS - 5_000);
    assertElement(waiting, "due");
    scenario.runForMillis(10_000);
    assertElement(waiting, "report");
  }

  @ParameterizedTest
  @ValueSource(strings = {"P365D", "PT1M", "-PT1H", "-P365D"})
  void errorAtTheStartDoesNoHarmOnceCorrected(Duration error) {
    scenario = new Scenario(1, 3, 3);
    scenario.cluster.tolerateClockError(error.abs());
    Duration wait = Duration.ofSeconds(90).plus(error.isPositive() ? error : Duration.ZERO);
    List<Long> earlier = createTimers(wait, Duration.ZERO);

    restartMachines(scenario.cluster.getMachines(), error);
    List<Long> createdInError = createTimers(Duration.ofSeconds(40), Duration.ZERO);
    List<Long> datesInError = createTimers(Duration.ZERO, Duration.ofSeconds(40));
    long creationMillis = getTrueMillis();
    restartMachines(scenario.cluster.getMachines(), Duration.ZERO);

    verifyTimersAndMessages();
    runUntilMillis(creationMillis + 35_000);
    assertElement(createdInError, "delay");
    runUntilMillis(creationMillis + 50_000);
    assertElement(createdInError, "report");
    assertElement(datesInError, "report");
    // The time that the error skipped does not count toward a wait that began before it.
    runUntilMillis(
        creationMillis + wait.toMillis() - 20_000 - Math.max(0, wait.toMillis() - 150_000));
    assertElement(earlier, "delay");
    if (wait.toHours() == 0) {
      scenario.runForMillis(30_000);
      assertElement(earlier, "report");
    }
    verifyLoadAndCleanup(earlier, createdInError, datesInError);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slotMovesDoNotSpreadAnError(boolean isCorrectedFirst) {
    scenario = new Scenario(1, 5, 5);
    scenario.cluster.tolerateClockError(YEAR);
    List<Machine> wrong = scenario.getFollowers(1);
    restartMachines(wrong, YEAR);
    if (isCorrectedFirst) {
      restartMachines(wrong, Duration.ZERO);
    }
    List<Long> waiting = createTimers(Duration.ofDays(30), Duration.ZERO);

    for (int partitionCount : List.of(2, 7)) {
      scenario.startResize(partitionCount);
      scenario.waitForConvergence();
    }
    if (!isCorrectedFirst) {
      restartMachines(wrong, Duration.ZERO);
    }

    verifyTimersAndMessages();
    assertElement(waiting, "delay");
    verifyLoadAndCleanup(waiting);
  }

  @ParameterizedTest
  @CsvSource({"PT2H,false", "PT2H,true", "PT0S,true"})
  void durationsContinueWhileTheLastChunkOfAMoveIsDelayed(Duration step, boolean restartsTarget) {
    scenario = new Scenario(1, 3, 2);
    scenario.cluster.tolerateClockError(step);

    verifyDurationsAcross(
        () -> {
          SimulatedNetwork.Filter filter =
              scenario.dropMessages(envelope -> envelope.getHandoff().getChunk().hasSourceHeader());
          scenario.startResize(1);
          scenario.runForMillis(5_000);
          scenario
              .cluster
              .getMachines()
              .forEach(each -> each.getClock().setSkewMillis(step.toMillis()));
          scenario.runForMillis(20_000);
          if (restartsTarget) {
            Machine target =
                scenario.getLeader(
                    scenario.cluster.getNewestMetadata().getMoves(0).getTargetPartitionId());
            target.stop(Termination.KILL);
            target.start();
          }
          scenario.network.removeFilter(filter);
          scenario.waitForConvergence();

          MovedSlotTimeTest.assertAllSlotsOmitStep(scenario, step);
        },
        Duration.ofSeconds(120));
  }

  /** The follower with the right clock cannot know whether a clock that is behind is wrong. */
  @ParameterizedTest
  @ValueSource(strings = {"PT3S", "P365D", "-PT1H"})
  void outageBesideOneWrongClockDoesNotShortenLaterDurations(Duration error) {
    scenario = new Scenario(1, 3, 1);
    Machine absent = scenario.getLeader(1);
    List<Machine> followers = scenario.getFollowers(1);
    followers.getFirst().getClock().setSkewMillis(error.toMillis());
    long startMillis = getTrueMillis();
    List<Long> dates = createTimers(Duration.ZERO, Duration.ofSeconds(150));
    List.of(absent, followers.getLast())
        .forEach(machine -> machine.getNode().process().setPaused(true));
    scenario.runForMillis(60_000);
    followers.getLast().getNode().process().setPaused(false);
    scenario.runForMillis(4_000);

    verifyDurationsAcross(
        () -> absent.getNode().process().setPaused(false), Duration.ofSeconds(55));

    assertElement(dates, "due");
    runUntilMillis(startMillis + 153_000);
    assertElement(dates, "report");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void fullOutageCountsAlthoughOneClockResumesFromItsStop(int nodeId) {
    verifyFullOutageCounts(1, nodeId, -60_000, () -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void fullOutageCountsBesideASlowClockAfterATermThatStoredNoTime(int nodeId) {
    verifyFullOutageCounts(1, nodeId, -60_000, this::interruptFirstTerm);
  }

  /** Pauses the leader of partition 1 as soon as all voters know it. */
  private void interruptFirstTerm() {
    scenario.scheduler.runUntil(
        () ->
            scenario.cluster.getMachines().stream().allMatch(ClockErrorTest::knowsPartitionLeader),
        Scenario.TIMEOUT);
    Machine leader = scenario.getLeader(1);
    assertThat(leader.getNode().getEngineStatuses()).isEmpty();
    leader.getNode().process().setPaused(true);
    scenario.runForMillis(1_500);
    leader.getNode().process().setPaused(false);
  }

  private static boolean knowsPartitionLeader(Machine machine) {
    return machine.findNode() != null
        && machine.getNode().getReplicas().stream()
            .anyMatch(replica ->
                replica.groupId() == 1 && replica.leaderNodeId() != ReplicaStatus.NO_LEADER);
  }

  @Test
  void fullOutageCountsInEveryPartitionBesideASlowLink() {
    verifyFullOutageCounts(16, 2, 0, this::delayOneLink);
  }

  @Test
  void fullOutageCountsInEveryPartitionBesideASlowLinkAndASlowClock() {
    verifyFullOutageCounts(16, 2, -60_000, this::delayOneLink);
  }

  private void delayOneLink() {
    scenario.network.addFilter(
        (from, to, _) -> from + to == 2 ? Duration.ofMillis(100).toNanos() : 0);
  }

  private void verifyFullOutageCounts(
      int partitionCount, int skewedNodeId, long skewMillis, Runnable startFault) {
    scenario = new Scenario(1, 3, partitionCount);
    List<Long> timers = createTimers(Duration.ofSeconds(40), Duration.ofDays(1));
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    scenario.runForMillis(60_000);

    scenario.cluster.getMachine(skewedNodeId).getClock().setSkewMillis(skewMillis);
    scenario.cluster.getMachines().forEach(Machine::start);
    startFault.run();
    scenario.waitForConvergence();
    scenario.runForMillis(2_000);

    assertElement(timers, "due");
  }

  @Test
  void heartbeatThatWaitedThroughAnOutageDoesNotLimitIt() {
    scenario = new Scenario(1, 3, 1);
    List<Long> timers = createTimers(Duration.ofSeconds(20), Duration.ofDays(1));
    List<Machine> followers = scenario.getFollowers(1);
    Machine leader = scenario.getLeader(1);
    followers.forEach(machine -> machine.getNode().process().setPaused(true));
    scenario.runForMillis(300);
    leader.stop(Termination.KILL);
    scenario.runForMillis(25_000);

    followers.forEach(machine -> machine.getNode().process().setPaused(false));
    scenario.runForMillis(4_000);

    assertElement(timers, "due");
  }

  @Test
  void outageBesideOneClockThatIsAheadLeavesTheCalendarRight() {
    scenario = new Scenario(1, 3, 1);
    List<Machine> followers = scenario.getFollowers(1);
    followers.getFirst().getClock().setSkewMillis(3_000);
    List.of(scenario.getLeader(1), followers.getLast())
        .forEach(each -> each.getNode().process().setPaused(true));
    scenario.runForMillis(60_000);
    followers.getLast().getNode().process().setPaused(false);
    scenario.runForMillis(15_000);
    long startMillis = getTrueMillis();

    assertThat(readInstances(createTimers(Duration.ofHours(1), Duration.ZERO)))
        .allSatisfy(timer ->
            assertThat(timer.getStartTimeMillis()).isBetween(startMillis - 1_000, getTrueMillis()));
  }

  @Test
  void newLeaderDoesNotCountTheLagOfItsPredecessorAsDowntime() {
    scenario = new Scenario(1, 3, 1);
    Machine absent = scenario.getLeader(1);
    List<Machine> followers = scenario.getFollowers(1);
    followers.getFirst().getClock().setSkewMillis(-3_600_000);
    List.of(absent, followers.getLast())
        .forEach(machine -> machine.getNode().process().setPaused(true));
    scenario.runForMillis(60_000);
    followers.getLast().getNode().process().setPaused(false);
    scenario.runForMillis(4_000);

    verifyDurationsAcross(
        () -> restartMachines(scenario.cluster.getMachines(), Duration.ZERO),
        Duration.ofSeconds(40));
  }

  @Test
  void newLeaderWithoutAgreementDoesNotCountThatLagEither() {
    scenario = new Scenario(1, 3, 1);
    List<Machine> followers = scenario.getFollowers(1);
    scenario.getLeader(1).stop(Termination.KILL);
    scenario.runForMillis(15_000);
    followers.forEach(machine -> machine.stop(Termination.KILL));
    scenario.runForMillis(60_000);
    followers.getFirst().getClock().setSkewMillis(-3_600_000);
    followers.forEach(Machine::start);
    scenario.runForMillis(5_000);

    verifyDurationsAcross(
        () -> {
          followers.getFirst().stop(Termination.KILL);
          scenario.runForMillis(2_000);
          followers.getFirst().getClock().setSkewMillis(5_000);
          followers.getFirst().start();
        },
        Duration.ofSeconds(40));
  }

  @ParameterizedTest
  @CsvSource({"PT2H,2", "-PT2H,1"})
  void twoWrongClocksOfFiveDoNotSetTheTime(Duration error, int stoppedCount) {
    ClusterSettings defaults = ClusterSettings.createDefault(5, 1);
    scenario =
        new Scenario(
            1,
            new ClusterSettings(
                5, 1, 5, 0, defaults.networkLatency(), defaults.diskLatency(), defaults.tuning()));
    List<Machine> followers = scenario.getFollowers(1);
    followers.subList(0, 2).forEach(each -> each.getClock().setSkewMillis(error.toMillis()));
    List<Long> waiting = createTimers(Duration.ofHours(1), Duration.ZERO);

    followers.subList(2, 2 + stoppedCount).forEach(machine -> machine.stop(Termination.KILL));
    scenario.runForMillis(15_000);

    assertElement(waiting, "delay");
    verifyTimersAndMessages();
  }

  @Test
  void correctionOfClocksThatWereBehindAfterAnOutageDoesNotRepeatTheOutage() {
    scenario = new Scenario(1, 3, 3);
    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    scenario.runForMillis(80_000);
    restartMachines(scenario.cluster.getMachines(), Duration.ofHours(-1));

    verifyDurationsAcross(() -> restartInTurn(Duration.ZERO), Duration.ofSeconds(90));

    verifyTimersAndMessages();
    verifyLoadAndCleanup();
  }

  /** The same as the correction of clocks that were behind when the cluster was created. */
  @Test
  void rollingRestartThatFollowsAForwardStepShortensNoDuration() {
    scenario = new Scenario(1, 3, 3);
    scenario.cluster.tolerateClockError(Duration.ofHours(2));
    List<Long> dates = createTimers(Duration.ZERO, Duration.ofHours(1));

    verifyDurationsAcross(() -> restartInTurn(Duration.ofHours(2)), Duration.ofSeconds(90));

    assertElement(dates, "report");
    scenario.startResize(5);
    scenario.waitForConvergence();
    verifyDurationsAcross(() -> restartInTurn(Duration.ZERO), Duration.ofSeconds(90));
    verifyTimersAndMessages();
    verifyLoadAndCleanup(dates);
  }

  @Test
  void messageThatOutlivesAForwardErrorAtAFullRestartKeepsItsTimeToLive() {
    scenario = new Scenario(1, 3, 1);
    scenario.cluster.tolerateClockError(Duration.ofSeconds(60));

    verifyDurationsAcross(
        () -> {
          restartMachines(scenario.cluster.getMachines(), Duration.ofSeconds(60));
          restartMachines(scenario.cluster.getMachines(), Duration.ZERO);
        },
        Duration.ofSeconds(120));
  }

  /** Only the machines' uptimes differ from those of the preceding test. */
  @Test
  void backwardErrorAfterAFullOutageDoesNotProlongATimeToLive() {
    scenario = new Scenario(1, 3, 1);
    scenario.cluster.tolerateClockError(Duration.ofSeconds(60));
    long endMillis = getTrueMillis() + 120_000;
    publishMessages("key-", 120_000);

    scenario.cluster.getMachines().forEach(machine -> machine.stop(Termination.KILL));
    scenario.runForMillis(60_000);
    restartMachines(scenario.cluster.getMachines(), Duration.ZERO);
    restartMachines(scenario.cluster.getMachines(), Duration.ofSeconds(-60));

    runUntilMillis(endMillis + 57_000);
    assertElement(createReceivers("key-"), "receive");
  }

  private void restartInTurn(Duration skew) {
    scenario.cluster.getMachines().forEach(machine -> restartMachines(List.of(machine), skew));
  }

  private void restartMachines(List<Machine> machines, Duration skew) {
    restartMachines(scenario, machines, skew);
  }

  static void restartMachines(Scenario scenario, List<Machine> machines, Duration skew) {
    machines.forEach(machine -> machine.stop(Termination.KILL));
    machines.forEach(machine -> machine.getClock().setSkewMillis(skew.toMillis()));
    machines.forEach(Machine::start);
    scenario.waitForConvergence();
    scenario.runForMillis(4_000);
  }

  /** Workers drop jobs, so the load ends only if leases expire. {@code JobHistory} bounds them. */
  @SafeVarargs
  private void verifyLoadAndCleanup(List<Long>... instanceKeys) {
    for (List<Long> keys : instanceKeys) {
      cancelInstances(keys);
    }
    scenario.startLoad(20).runForMillis(5_000);
    scenario.finishAndVerify();
    assertThat(scenario.workload.getRedeliveryCount()).isPositive();
    LeakCheck.verifyCleanup(scenario.cluster, Scenario.TIMEOUT);
  }
}
