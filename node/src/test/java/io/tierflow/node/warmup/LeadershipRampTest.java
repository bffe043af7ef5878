package io.tierflow.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeadershipRampTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "10, 12", "100, 40"})
  void endsWhenTheCompilersAreIdleOrAtItsLimit(int compilationSeconds, int expectedSeconds) {
    Scheduler scheduler = new Scheduler(1);
    SimulatedProcess process = new SimulatedProcess(scheduler, 0);
    long startNanos = scheduler.getNowNanos();
    List<Boolean> reports = new ArrayList<>();
    LeadershipRamp ramp =
        new LeadershipRamp(
            process.createEventLoop(),
            () ->
                Math.min(
                    (scheduler.getNowNanos() - startNanos) / 1_000_000,
                    compilationSeconds * 1_000L),
            Duration.ofSeconds(40),
            reports::add);

    process.runTask(ramp::start);
    scheduler.runFor(Duration.ofSeconds(expectedSeconds - 1));
    assertThat(reports).containsExactly(true);

    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(reports).containsExactly(true, false);
  }
}
