package io.tierflow.raft.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlightLimitTest {
  /** The link transmits one chunk at a time, and the chunks beyond its capacity queue. */
  @ParameterizedTest
  @CsvSource({"1,5", "1,1", "40,2", "80,5"})
  void fillsALinkWithoutALongQueue(int latencyMillis, int chunkMillis) {
    FlightLimit limit = new FlightLimit(32);
    int sampleCount = 5_000;
    double totalMillis = 0;
    long maxQueueingMillis = 0;
    for (int i = 0; i < sampleCount; i++) {
      long roundTripMillis =
          Math.max(latencyMillis + chunkMillis, limit.getChunkCount() * chunkMillis);
      totalMillis += (double) roundTripMillis / limit.getChunkCount();
      maxQueueingMillis =
          Math.max(maxQueueingMillis, roundTripMillis - latencyMillis - chunkMillis);
      limit.recordRoundTrip(roundTripMillis * 1_000_000);
    }
    assertThat(maxQueueingMillis).isLessThanOrEqualTo(10 + chunkMillis);
    assertThat(totalMillis).isLessThan(1.1 * sampleCount * chunkMillis);
  }
}
