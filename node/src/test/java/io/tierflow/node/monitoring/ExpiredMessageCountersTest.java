package io.tierflow.node.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiredMessageCountersTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();

  @Test
  void longAndFurtherNamesShareOneCounter() {
    ExpiredMessageCounters counters = new ExpiredMessageCounters(registry);
    counters.countMessages("x".repeat(129), 1);
    IntStream.range(0, 1_000).forEach(index -> counters.countMessages("name" + index, 1));
    counters.countMessages("name0", 2);

    assertThat(registry.getMeters()).hasSize(101);
    assertThat(getCount("name0")).isEqualTo(3);
    assertThat(getCount("")).isEqualTo(901);
  }

  private double getCount(String name) {
    return registry.get("tierflow.messages.expired").tag("name", name).counter().count();
  }
}
