package io.tierflow.gateway.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.gateway.call.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CapacityLossTest extends OfferedLoadTestBase {
  @ParameterizedTest
  @CsvSource({"3,2", "4,2", "5,2", "4,3.3"})
  void aLossOfUpToTwoThirdsOfTheCapacityIsRefusedOnArrival(int callsPerMillisecond, double factor) {
    fixture.serviceNanos = 1_000_000_000 / 5_100;
    offerLoad(callsPerMillisecond, 4_000);
    fixture.slowDown(60_000, factor);
    offerLoad(callsPerMillisecond, 12_000);

    assertThat(counts.get(Outcome.OVERLOADED)).isPositive();
    assertThat(maxRefusalMillis).isLessThan(5);
  }

  /** Clients that back off end an overload for a moment. The capacity is still the same then. */
  @Test
  void anExcessThatReturnsAfterALossOfCapacityIsNoNewSlowdown() {
    fixture.serviceNanos = 1_000_000_000 / 10_000;
    offerLoad(9, 4_000);
    offerLoad(4, 500);
    fixture.slowDown(60_000, 5);
    offerLoad(4, 10_000);
    offerLoad(1, 2_000);
    counts.clear();

    offerLoad(4, 1_000);

    assertThat(counts).containsKey(Outcome.OVERLOADED);
  }

  /** Commands between slots can fill a leader's queue, whatever the gateways send. */
  @ParameterizedTest
  @ValueSource(ints = {3_000, 6_000, 12_000})
  void callsSucceedAtALeaderWithALongQueue(int queueDelayMillis) {
    fixture.serviceNanos = 1_000_000_000 / 5_000;
    offerOneCallPer10Millis(10_000);
    fixture.queueDelayNanos = queueDelayMillis * 1_000_000L;
    offerOneCallPer10Millis(20_000);
    fixture.queueDelayNanos = 3_000_000_000L;
    offerOneCallPer10Millis(40_000);
    counts.clear();

    offerOneCallPer10Millis(30_000);

    assertThat(counts).containsKey(Outcome.OK).doesNotContainKey(Outcome.UNKNOWN);
  }

  private void offerOneCallPer10Millis(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 10) {
      core.submitRequest(
          CoreFixture.createPublication(millis % 997, "m"),
          10_000,
          null,
          result -> counts.merge(result.outcome(), 1, Integer::sum));
      fixture.runMillis(10);
      // The leader's job events keep a real link from being suspended.
      core.onLeaderHint(requireNonNull(core.getLeader(1)));
    }
  }
}
