package io.tierflow.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopPlacementTest {
  private final LoopPlacement placement = new LoopPlacement(5, 4);

  @Test
  void keepsAllLoopsOnOneThreadUntilItIsFull() {
    addSamples(500, 0.1, 0.1, 0.2, 0.2, 0.2);

    assertThat(placement.getThreadCount()).isEqualTo(1);
  }

  @Test
  void splitsASaturatedThreadEvenlyWithinTwelveSamples() {
    addSamples(12, 0.15, 0.15, 0.2, 0.25, 0.25);

    assertThat(getThreadIndexes()).containsExactly(0, 0, 0, 1, 1);
  }

  @Test
  void ignoresASingleBusySample() {
    addSamples(100, 0.1, 0.1, 0.1, 0.15, 0.15);
    addSamples(1, 0, 0, 1, 0, 0);

    assertThat(placement.getThreadCount()).isEqualTo(1);
  }

  @Test
  void givesASaturatedLoopAThreadOfItsOwn() {
    addSamples(100, 0.01, 0.01, 0.01, 0.96, 0.01);

    assertThat(getThreadIndexes()).containsOnlyOnce(placement.getThreadIndex(3));
  }

  @Test
  void usesNoMoreThreadsThanPermitted() {
    addSamples(100, 0.5, 0.5, 0.6, 0.9, 0.9);

    assertThat(getThreadIndexes()).containsExactly(0, 0, 1, 2, 3);
  }

  @Test
  void mergesThreadsAfterALastingDropOfTheLoadOnly() {
    addSamples(200, 0.4, 0.4, 0.5, 0.7, 0.7);
    int busyThreadCount = placement.getThreadCount();

    addSamples(2, 0, 0, 0, 0, 0);
    assertThat(placement.getThreadCount()).isEqualTo(busyThreadCount).isEqualTo(4);

    addSamples(400, 0.1, 0.1, 0.1, 0.1, 0.1);
    assertThat(placement.getThreadCount()).isEqualTo(1);
  }

  @Test
  void spreadsAtOnceAndMergesAfterTheHold() {
    addSamples(100, 0.1, 0.1, 0.2, 0.2, 0.2);
    placement.spreadLoops();
    addSamples(LoopPlacement.HOLD_SAMPLE_COUNT, 0.1, 0.1, 0.2, 0.2, 0.2);
    assertThat(getThreadIndexes()).containsExactly(0, 0, 1, 2, 3);

    addSamples(1, 0.1, 0.1, 0.2, 0.2, 0.2);
    assertThat(placement.getThreadCount()).isEqualTo(1);
  }

  @Test
  void settlesUnderAnySteadyLoad() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      double[] utilizations = random.doubles(5, 0, random.nextDouble(0.05, 1)).toArray();
      addSamples(400, utilizations);

      Set<List<Integer>> placements = new HashSet<>();
      for (int sample = 0; sample < 100; sample++) {
        placement.addSample(utilizations);
        placements.add(getThreadIndexes());
      }
      assertThat(placements).as(Arrays.toString(utilizations)).hasSize(1);
    }
  }

  private void addSamples(int sampleCount, double... utilizations) {
    for (int sample = 0; sample < sampleCount; sample++) {
      placement.addSample(utilizations);
    }
  }

  private List<Integer> getThreadIndexes() {
    return IntStream.range(0, placement.getLoopCount())
        .mapToObj(placement::getThreadIndex)
        .toList();
  }
}
