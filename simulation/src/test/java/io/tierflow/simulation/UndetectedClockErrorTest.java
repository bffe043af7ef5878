package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.InstanceView;
import io.tierflow.runtime.WallClock;
import io.tierflow.runtime.testing.ExpectedFailure;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clock errors that look like elapsed time must not fire a timer early. */
@Tag("simulation")
class UndetectedClockErrorTest extends TimeTestBase {
  private static final Duration ERROR = Duration.ofHours(2);
  private static final Duration DELAY = Duration.ofHours(1);
  private static final String WAITS = "waits of the timers that are not due";

  @Test
  @ExpectedFailure(message = WAITS)
  void rebootWithSynchronizedClocksThatAreAheadFiresNoTimer() {
    startCluster(3);
    List<Long> timers = createTimers(DELAY, Duration.ofDays(1));

    rebootWithSynchronizedClocks(ERROR);

    assertTimersWait(timers, "delay");
  }

  @Test
  void rebootAfterAConfirmedWrongStepBackFiresNoTimer() {
    startCluster(3);
    List<Machine> machines = scenario.cluster.getMachines();
    machines.forEach(machine -> machine.getClock().setSynchronized(false));
    List<Long> timers = createTimers(DELAY, Duration.ofDays(1));
    ClockErrorTest.restartMachines(scenario, machines, ERROR.negated());
    machines.forEach(machine -> machine.getNode().confirmTime());
    scenario.runForMillis(5_000);
    assertElement(timers, "delay");

    rebootWithSynchronizedClocks(Duration.ZERO);

    assertTimersWait(timers, "delay");
  }

  @Test
  @ExpectedFailure(message = WAITS)
  void jumpOfTheOnlyVotersClockSourceFiresNoTimer() {
    startCluster(1);
    List<Long> timers = createTimers(DELAY, Duration.ofDays(1));

    scenario.cluster.getMachine(0).getClock().stepClockSource(ERROR.toMillis());
    scenario.runForMillis(10_000);

    assertTimersWait(timers, "delay");
  }

  @Test
  @ExpectedFailure(message = WAITS)
  void lastingErrorOfAllClocksFiresNoDateTimer() {
    startCluster(1);
    List<Long> timers = createTimers(Duration.ZERO, DELAY);

    scenario.cluster.getMachine(0).getClock().stepSystemClock(ERROR.toMillis());
    scenario.runForMillis(WallClock.STEP_DELAY_MILLIS + 5_000);

    assertTimersWait(timers, "due");
  }

  @Test
  void smallJumpOfTheLeadersClockSourceShortensNoDuration() {
    startCluster(3);
    long startMillis = getTrueMillis();
    List<Long> timers = createTimers(Duration.ofSeconds(10), Duration.ofDays(1));

    scenario.getLeader(1).getClock().stepClockSource(900);
    runUntilMillis(startMillis + 9_500);

    assertTimersWait(timers, "delay");
  }

  /** Until its next sample, a leader reads the same clocks as after a pause. */
  @Test
  @ExpectedFailure(message = WAITS)
  void smallJumpOfTheLeadersClockSourceFiresNoTimerThatItPasses() {
    verifyTimersAcross(9_400, () -> scenario.getLeader(1).getClock().stepClockSource(900));
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 9_400})
  void smallStepOfTheLeadersSystemClockShortensNoDuration(int stepTimeMillis) {
    verifyTimersAcross(stepTimeMillis, () -> scenario.getLeader(1).getClock().setSkewMillis(900));
  }

  @Test
  void slowLinksOfALeaderThatIsAheadShortenNoDuration() {
    startCluster(3);
    scenario.getLeader(1).getClock().setSkewMillis(900);
    scenario.runForMillis(3_000);
    long startMillis = getTrueMillis();
    List<Long> timers = createTimers(Duration.ofSeconds(10), Duration.ofDays(1));

    scenario.cluster.getNetwork().setLatency(Latency.ofMillis(150, 151));
    scenario.runForMillis(4_000);
    scenario.cluster.getNetwork().setLatency(Latency.ofMicros(100, 500));

    assertTimersFireAt(timers, startMillis + 10_000);
  }

  @Test
  void returnOfAVoterBesideAClockThatIsBehindShortensNoDuration() {
    startCluster(3);
    List<Machine> followers = scenario.getFollowers(1);
    followers.getFirst().getClock().setSkewMillis(-900);
    followers.getLast().stop(Termination.KILL);
    scenario.runForMillis(4_000);
    long startMillis = getTrueMillis();
    List<Long> timers = createTimers(Duration.ofSeconds(10), Duration.ofDays(1));

    followers.getLast().start();

    assertTimersFireAt(timers, startMillis + 10_000);
  }

  /** The leader stops first and continues first, so its newest samples have waited in its queue. */
  @ParameterizedTest
  @ValueSource(ints = {1_100, 1_400})
  void durationThatBeginsAfterAShortPauseOfAllNodesIsNotShortened(int pauseMillis) {
    startCluster(3);
    createTimers(DELAY, Duration.ofDays(1));
    scenario.cluster.getNetwork().setLatency(Latency.ofMillis(30, 31));
    scenario.runForMillis(500);
    SimulatedProcess leader = scenario.getLeader(1).getNode().process();
    List<SimulatedProcess> followers =
        scenario.getFollowers(1).stream().map(machine -> machine.getNode().process()).toList();
    leader.setPaused(true);
    scenario.runForMillis(120);
    followers.forEach(follower -> follower.setPaused(true));
    scenario.runForMillis(pauseMillis);
    scenario.cluster.getNetwork().setLatency(Latency.ofMicros(100, 500));
    leader.setPaused(false);
    scenario.runForMillis(300);

    long startMillis = getTrueMillis();
    scenario.scheduler.schedule(
        Duration.ofMillis(10), () -> followers.forEach(follower -> follower.setPaused(false)));
    InstanceView instance =
        scenario.createInSlot(
            scenario.getLeader(1),
            Commands.createInstance(
                "timers",
                Commands.createVariables("")
                    .put("delay", "PT10S")
                    .put("due", "2100-01-01T00:00:00Z")),
            0);

    List<Long> timers = Collections.nCopies(INSTANCE_COUNT, instance.getInstanceKey());
    assertTimersFireAt(timers, startMillis + 10_000);
  }

  @Test
  void moveToAPartitionWhoseClocksAreSlightlyAheadShortensNoDuration() {
    scenario = new Scenario(1, ClusterSettings.createDefault(2, 2).withReplicationFactor(1));
    scenario.cluster.tolerateClockError(ERROR);
    scenario.getLeader(1).getClock().setSkewMillis(900);
    scenario.runForMillis(5_000);
    long startMillis = getTrueMillis();
    List<Long> timers = createTimers(Duration.ofSeconds(30), Duration.ofDays(1));

    scenario.startResize(1);
    runUntilMillis(startMillis + 29_500);

    assertThat(scenario.cluster.getActiveGroups()).hasSize(2);
    assertTimersWait(timers, "delay");
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 1_800})
  void movedTimersFireOnTimeDespiteTheTargetsLead(int leadMillis) {
    scenario = new Scenario(1, ClusterSettings.createDefault(2, 2).withReplicationFactor(1));
    scenario.cluster.tolerateClockError(ERROR);
    scenario.getLeader(1).getClock().stepClockSource(leadMillis);
    scenario.runForMillis(5_000);
    long startMillis = getTrueMillis();
    List<Long> timers = createTimers(Duration.ofSeconds(30), Duration.ofDays(1));

    scenario.startResize(1);
    runUntilMillis(startMillis + 29_800);

    assertThat(scenario.cluster.getNewestMetadata().getSlotMapList())
        .allMatch(range -> range.getPartitionId() == 1);
    assertTimersWait(timers, "delay");
    runUntilMillis(startMillis + 30_500);
    assertElement(timers, "due");
  }

  private void verifyTimersAcross(long faultTimeMillis, Runnable fault) {
    startCluster(3);
    long startMillis = getTrueMillis();
    List<Long> timers = createTimers(Duration.ofSeconds(10), Duration.ofDays(1));
    runUntilMillis(startMillis + faultTimeMillis);
    fault.run();
    assertTimersFireAt(timers, startMillis + 10_000);
  }

  private void assertTimersFireAt(List<Long> timers, long dueMillis) {
    runUntilMillis(dueMillis - 120);
    assertTimersWait(timers, "delay");
    runUntilMillis(dueMillis + 300);
    assertElement(timers, "due");
  }

  private void startCluster(int nodeCount) {
    scenario =
        new Scenario(
            1, ClusterSettings.createDefault(nodeCount, 1).withReplicationFactor(nodeCount));
    scenario.cluster.tolerateClockError(ERROR);
  }

  private void rebootWithSynchronizedClocks(Duration error) {
    List<Machine> machines = scenario.cluster.getMachines();
    machines.forEach(machine -> machine.stop(Termination.POWER_LOSS));
    machines.forEach(machine -> machine.getClock().setSkewMillis(error.toMillis()));
    machines.forEach(machine -> machine.getClock().setSynchronized(true));
    machines.forEach(Machine::start);
    scenario.runForMillis(10_000);
  }

  private void assertTimersWait(List<Long> timers, String elementId) {
    assertThat(readInstances(timers))
        .extracting(instance -> instance.getActiveElementsList().getLast().getElementId())
        .as(WAITS)
        .containsOnly(elementId);
  }
}
