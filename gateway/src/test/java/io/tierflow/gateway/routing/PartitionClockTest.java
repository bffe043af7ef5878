package io.tierflow.gateway.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.TimeOffsets;
import io.tierflow.protocol.schema.TimeOffset;
import io.tierflow.protocol.schema.TimeOffsetRange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The partition's time is the gateway's plus {@link #OFFSET_MILLIS}, unless it has gone back. */
class PartitionClockTest {
  private static final long OFFSET_MILLIS = 1_000_000;

  private final PartitionClock clock = new PartitionClock();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastingDelayOfResponsesDoesNotSetTheTimeBack(boolean haveSlotsMoved) {
    exchangeMessages(0, OFFSET_MILLIS, 0, List.of());
    List<TimeOffsetRange> ranges =
        haveSlotsMoved ? List.of(TimeOffsetRange.getDefaultInstance()) : List.of();
    for (long sentMillis = 500; sentMillis <= 8_000; sentMillis += 500) {
      exchangeMessages(sentMillis, OFFSET_MILLIS, 2_000, ranges);
    }

    assertThat(getOffsetMillis(10_000)).isBetween(OFFSET_MILLIS - 100, OFFSET_MILLIS);
  }

  @Test
  void roundTripsShowThatThePartitionsTimeHasGoneBack() {
    exchangeMessages(0, OFFSET_MILLIS, 0, List.of());
    exchangeMessages(1_000, OFFSET_MILLIS - 60_000, 0, List.of());
    exchangeMessages(2_000, OFFSET_MILLIS - 60_000, 0, List.of());

    assertThat(getOffsetMillis(2_000)).isEqualTo(OFFSET_MILLIS - 60_000);
  }

  @Test
  void correctionOfTheClocksNeedsNoRoundTrip() {
    exchangeMessages(0, OFFSET_MILLIS, 0, List.of());
    TimeOffset offset = TimeOffset.newBuilder().setMillis(60_000).build();

    clock.addSample(OFFSET_MILLIS - 60_000, TimeOffsets.computeOffsets(_ -> offset).ranges(), 0);

    assertThat(getOffsetMillis(0)).isEqualTo(OFFSET_MILLIS - 60_000);
  }

  private void exchangeMessages(
      long sentMillis, long offsetMillis, long delayMillis, List<TimeOffsetRange> ranges) {
    clock.addSample(
        sentMillis + offsetMillis, ranges, MILLISECONDS.toNanos(sentMillis + delayMillis));
    clock.addRoundTrip(sentMillis + offsetMillis, MILLISECONDS.toNanos(sentMillis));
  }

  private long getOffsetMillis(long nowMillis) {
    return clock.getUndelayedMillis(MILLISECONDS.toNanos(nowMillis)) - nowMillis;
  }
}
