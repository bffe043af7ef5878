package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Slots;
import io.tierflow.protocol.TimeOffsets;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A slot that moves during a step of the clocks does not count the step as elapsed time. */
@Tag("simulation")
class MovedSlotTimeTest {
  private final Scenario scenario = new Scenario(1, 3, 2);

  @Test
  void durationsContinueInASourceThatHasReleasedItsLastSlots() {
    Duration step = Duration.ofHours(2);
    scenario.cluster.tolerateClockError(step);
    SimulatedNetwork.Filter filter =
        scenario.dropMessages(envelope ->
            envelope.getHandoff().getChunk().hasSourceHeader() && hasEngineWithoutSlots());
    scenario.startResize(1);
    scenario.cluster.waitUntil("the last release", this::hasEngineWithoutSlots, Scenario.TIMEOUT);
    scenario.runForMillis(1_000);
    int sourceId = scenario.cluster.getNewestMetadata().getMoves(0).getSourcePartitionId();

    // The first new leader meets the step, and the second sends a new header.
    for (Duration skew : List.of(Duration.ZERO, step)) {
      scenario
          .cluster
          .getMachines()
          .forEach(each -> each.getClock().setSkewMillis(skew.toMillis()));
      scenario.runForMillis(20_000);
      Machine source = scenario.getLeader(sourceId);
      source.stop(Termination.KILL);
      source.start();
      scenario.runForMillis(20_000);
    }
    scenario.network.removeFilter(filter);
    scenario.waitForConvergence();

    assertAllSlotsOmitStep(scenario, step);
  }

  @Test
  void delayOfTheLastAcknowledgementIsNoElapsedTime() {
    Duration step = Duration.ofHours(2);
    scenario.cluster.tolerateClockError(step);
    List<Long> headerTimes = new ArrayList<>();
    SimulatedNetwork.Filter drop =
        scenario.dropMessages(envelope ->
            envelope.getHandoff().getChunk().hasSourceHeader()
                && headerTimes.add(scenario.scheduler.getNowNanos()));
    SimulatedNetwork.Filter delay =
        (_, _, envelope) ->
            envelope.getHandoff().hasAck()
                ? Duration.ofSeconds(6).toNanos()
                : SimulatedNetwork.Filter.PASS;
    scenario.network.addFilter(delay);
    scenario.startResize(1);
    scenario.cluster.waitUntil("a release", () -> !headerTimes.isEmpty(), Scenario.TIMEOUT);

    scenario.cluster.getMachines().forEach(each -> each.getClock().setSkewMillis(step.toMillis()));
    scenario.runForMillis(20_000);
    scenario.network.removeFilter(delay);
    scenario.network.removeFilter(drop);
    scenario.waitForConvergence();

    assertAllSlotsOmitStep(scenario, step);
  }

  private boolean hasEngineWithoutSlots() {
    return scenario.cluster.getRunningNodes().stream()
        .flatMap(node -> node.getEngineStatuses().stream())
        .anyMatch(engine -> engine.slotCount() == 0);
  }

  static void assertAllSlotsOmitStep(Scenario scenario, Duration step) {
    List<TimeOffsets> reported = new ArrayList<>();
    scenario.network.addFilter((_, _, envelope) -> {
      if (envelope.getResponses().getPartitionTimeMillis() != 0) {
        reported.add(new TimeOffsets(envelope.getResponses().getTimeOffsetsList()));
      }
      return 0;
    });
    scenario.cluster.getMachines().forEach(scenario::createRegister);
    assertThat(
            IntStream.range(0, Slots.COUNT)
                .mapToLong(reported.getLast()::getOffsetMillis)
                .distinct())
        .allMatch(offsetMillis -> Math.abs(offsetMillis + step.toMillis()) <= 1_000);
  }
}
