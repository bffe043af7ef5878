package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.raft.api.Role;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The samples of clocks that a new leader reads first may have waited through a pause. */
@Tag("simulation")
class PauseInElectionTest {
  private static final int PARTITION_ID = 1;

  private final Scenario scenario = new Scenario(1, 3, 1);

  @ParameterizedTest
  @CsvSource({"10000,300", "10000,0", "10000,1500", "3000,300", "40000,300"})
  void pauseOfAllNodesDuringAnEngineStartCountsTowardDurations(
      long pauseMillis, long resumeDelayMillis) {
    for (int delayMicros = 0; delayMicros <= 3_000; delayMicros += 250) {
      Machine leader = electNewLeader();
      List<Machine> others =
          scenario.cluster.getMachines().stream()
              .filter(machine -> !machine.equals(leader))
              .toList();
      scenario.scheduler.runFor(Duration.ofNanos(1_000L * delayMicros));

      setPaused(leader, true);
      scenario.runForMillis(100);
      others.forEach(machine -> setPaused(machine, true));
      scenario.runForMillis(pauseMillis);
      setPaused(leader, false);
      scenario.runForMillis(resumeDelayMillis);
      others.forEach(machine -> setPaused(machine, false));
      scenario.runForMillis(5_000);
      scenario.waitForConvergence();

      assertThat(
              scenario
                  .getLeader(PARTITION_ID)
                  .getNode()
                  .getEngineStatuses()
                  .getFirst()
                  .timeOffsetMillis())
          .as("the time offset after a pause %d us into the term", delayMicros)
          .isZero();
    }
  }

  private Machine electNewLeader() {
    Machine previous = scenario.getLeader(PARTITION_ID);
    List<Machine> followers = scenario.getFollowers(PARTITION_ID);
    setPaused(previous, true);
    scenario.scheduler.runUntil(
        () -> followers.stream().anyMatch(PauseInElectionTest::isLeader), Scenario.TIMEOUT);
    setPaused(previous, false);
    return followers.stream().filter(PauseInElectionTest::isLeader).findFirst().orElseThrow();
  }

  private static boolean isLeader(Machine machine) {
    return machine.getNode().getReplicas().stream()
        .anyMatch(replica -> replica.groupId() == PARTITION_ID && replica.role() == Role.LEADER);
  }

  private static void setPaused(Machine machine, boolean isPaused) {
    machine.getNode().process().setPaused(isPaused);
  }
}
