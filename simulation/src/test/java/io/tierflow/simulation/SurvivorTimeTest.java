package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.raft.api.Role;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.SimulatedClock;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only voter after {@code continue-without} has no clock but its own. */
@Tag("simulation")
class SurvivorTimeTest {
  private static final long OUTAGE_MILLIS = 60_000;

  private Scenario scenario = new Scenario(1, 3, 1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outageCounts(boolean wasLeader) {
    Machine survivor = wasLeader ? scenario.getLeader(1) : scenario.getFollowers(1).getFirst();

    continueAfterOutage(survivor);

    verifyCalendarTime(survivor);
  }

  @Test
  void clockThatIsAheadAddsNoTime() {
    Machine survivor = scenario.getFollowers(1).getFirst();
    survivor.getClock().setSkewMillis(3_600_000);
    survivor.getClock().setSynchronized(false);
    scenario.runForMillis(5_000);

    continueAfterOutage(survivor);

    verifyCalendarTime(survivor);
  }

  /** Without a second clock, it would look like the pause of {@link #laterPauseCounts}. */
  @Test
  void jumpOfTheClockSourceAddsNoTime() {
    Machine survivor = scenario.getLeader(1);

    List<Machine> others = stopOtherMachines(survivor);
    survivor.getClock().stepClockSource(7_200_000);

    others.getFirst().start();
    survivor.getNode().continueWithout(others.getLast().getNodeId());
    scenario.runForMillis(10_000);

    verifyCalendarTime(survivor);
  }

  @Test
  @ExpectedFailure(message = "calendar time")
  void jumpOfTheOnlyVotersClockSourceAddsNoTime() {
    Machine survivor = scenario.getLeader(1);
    List<Machine> others = stopOtherMachines(survivor);
    survivor.getClock().stepClockSource(7_200_000);
    // Otherwise the invariant would end the run before a client sees the time.
    scenario.cluster.tolerateClockError(Duration.ofHours(2));

    survivor.getNode().continueWithout(others.getLast().getNodeId(), true);
    scenario.runForMillis(10_000);

    verifyCalendarTime(survivor);
  }

  @Test
  void pauseBeforeTheEngineStartsDoesNotCountTwice() {
    Machine survivor = scenario.getFollowers(1).getFirst();
    survivor.getClock().setSkewMillis(3_600_000);
    survivor.getClock().setSynchronized(false);
    continueAlone(survivor);
    scenario.cluster.waitUntil(
        "the election",
        () -> survivor.getNode().findReplica(1).role() == Role.LEADER,
        Scenario.TIMEOUT);
    scenario.runForMillis(500);

    pauseMachine(survivor);

    long startMillis = readCalendarMillis(survivor);
    assertThat(startMillis).isLessThan(getTrueMillis() + 1_000);
  }

  @Test
  void laterPauseCounts() {
    Machine survivor = scenario.getLeader(1);
    continueAfterOutage(survivor);

    pauseMachine(survivor);

    verifyCalendarTime(survivor);
  }

  @Test
  void outageBeforeTheSurvivorsRestartCounts() {
    Machine survivor = scenario.getLeader(1);
    continueAfterOutage(survivor);

    survivor.stop(Termination.KILL);
    scenario.runForMillis(OUTAGE_MILLIS);
    survivor.start();
    scenario.runForMillis(5_000);
    survivor.getNode().confirmDisk();
    scenario.runForMillis(5_000);

    verifyCalendarTime(survivor);
  }

  /** Each Raft tick then takes over 2 s. */
  @Test
  void outageCountsWithALongElectionTimeout() {
    ClusterSettings defaults = ClusterSettings.createDefault(2, 1);
    ClusterSettings.Tuning tuning = defaults.tuning();
    tuning =
        new ClusterSettings.Tuning(
            tuning.raft().withTimeouts(2_100, 6_300),
            tuning.partition(),
            tuning.gateway(),
            tuning.log(),
            tuning.replacementDelayMillis(),
            tuning.moveBytesPerSecond(),
            tuning.hotPartitionDelayMillis(),
            tuning.maxPartitionLoopCount(),
            tuning.loopPeriodNanos());
    scenario =
        new Scenario(
            1,
            new ClusterSettings(
                2, 1, 2, 0, defaults.networkLatency(), defaults.diskLatency(), tuning));
    Machine survivor = scenario.getFollowers(1).getFirst();
    Machine leader = scenario.getLeader(1);
    leader.stop(Termination.KILL);
    scenario.runForMillis(OUTAGE_MILLIS);

    survivor.getNode().continueWithout(leader.getNodeId(), true);
    scenario.runForMillis(30_000);

    verifyCalendarTime(survivor);
  }

  private void pauseMachine(Machine machine) {
    machine.getNode().process().setPaused(true);
    scenario.runForMillis(OUTAGE_MILLIS);
    machine.getNode().process().setPaused(false);
    scenario.runForMillis(5_000);
  }

  private void continueAfterOutage(Machine survivor) {
    continueAlone(survivor);
    scenario.runForMillis(10_000);
  }

  private void continueAlone(Machine survivor) {
    survivor.getNode().continueWithout(stopOtherMachines(survivor).getLast().getNodeId(), true);
  }

  /** Returns the demoted machine and the lost one. */
  private List<Machine> stopOtherMachines(Machine survivor) {
    List<Machine> others =
        scenario.cluster.getMachines().stream().filter(each -> !each.equals(survivor)).toList();
    others.getFirst().stop(Termination.KILL);
    scenario.runForMillis(15_000);
    others.getLast().stop(Termination.KILL);
    scenario.runForMillis(OUTAGE_MILLIS);
    return others;
  }

  private void verifyCalendarTime(Machine gateway) {
    long callMillis = getTrueMillis();
    long startMillis = readCalendarMillis(gateway);

    assertThat(startMillis).as("calendar time").isPositive().isLessThan(getTrueMillis() + 1_000);
    assertThat(callMillis - startMillis).as("lag of the calendar time").isLessThan(2_000);
  }

  /** Returns the start time of a new instance. */
  private long readCalendarMillis(Machine gateway) {
    var creation = Commands.createInstance("child", Commands.createVariables("").put("key", "k"));
    List<CallResult> created = new ArrayList<>();
    scenario.workload.getClient().sendUntilAnswered(creation, "creation", created::add);
    long key = scenario.waitForResult(created).response().getInstance().getInstanceKey();
    CallResult query = scenario.callGateway(gateway, Commands.getInstance(key));
    return query.response().getInstance().getStartTimeMillis();
  }

  private long getTrueMillis() {
    return SimulatedClock.getTrueWallClockMillis(scenario.scheduler);
  }
}
