package io.tierflow.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunQueueMeterTest {
  @Test
  void reportsTheWaitOfTheLastIntervalOrZeroWithoutStatistics(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("schedstat"), "7 100000000 9\n");
    RunQueueMeter meter = new RunQueueMeter(file, 0);
    meter.sampleIfDue(1_000_000_000);
    assertThat(meter.getWaitShare()).isEqualTo(0.1);

    Files.writeString(file, "8 200000000 10\n");
    meter.sampleIfDue(1_000_000_001);
    assertThat(meter.getWaitShare()).isEqualTo(0.1);
    meter.sampleIfDue(1_200_000_000);
    assertThat(meter.getWaitShare()).isEqualTo(0.5);

    Files.delete(file);
    meter.sampleIfDue(2_000_000_000);
    assertThat(meter.getWaitShare()).isZero();
  }
}
