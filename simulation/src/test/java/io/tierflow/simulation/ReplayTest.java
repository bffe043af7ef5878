package io.tierflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.simulation.RandomSimulation.Summary;
import io.tierflow.simulation.fault.FaultType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("simulation")
class ReplayTest {
  private static final List<FaultType> ALL_FAULT_TYPES = List.of(FaultType.getSelectableTypes());

  /** The trace hash covers the time of every event, every store's contents and every answer. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void replaysSeedExactly(long seed) {
    Summary first = RandomSimulation.runSeed(seed, ALL_FAULT_TYPES);
    Summary replay =
        CompletableFuture.supplyAsync(() -> RandomSimulation.runSeed(seed, ALL_FAULT_TYPES)).join();

    assertThat(replay).isEqualTo(first);
    assertThat(RandomSimulation.runSeed(seed, List.of()).traceHash())
        .isNotEqualTo(first.traceHash());
  }
}
