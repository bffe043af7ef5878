package io.tierflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotsTest {
  @ParameterizedTest
  @ValueSource(strings = {"%d", "shipment-%08d", "26fe7ce84i-s%d", "%x-DE"})
  void spreadsSequentialKeysOver64PartitionsWithinFivePercent(String format) {
    int[] countByPartition = new int[64];
    for (int number = 0; number < 640_000; number++) {
      countByPartition[Slots.getSlotOfCorrelationKey(format.formatted(number)) / 256]++;
    }

    assertThat(Arrays.stream(countByPartition)).allMatch(count -> Math.abs(count - 10_000) < 500);
  }
}
