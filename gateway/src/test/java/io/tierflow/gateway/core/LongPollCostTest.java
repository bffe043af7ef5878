package io.tierflow.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tierflow.gateway.jobs.JobSelection;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Measures work by its allocations, which do not depend on the machine's load. */
class LongPollCostTest {
  private static final int TYPE_COUNT = 200;

  @Test
  void costOfIdlePollsGrowsLinearlyWithThePartitions() {
    long smallBytes = measureBytesPerPartition(8);
    long largeBytes = measureBytesPerPartition(128);

    assertThat(largeBytes).isLessThan(smallBytes * 3 / 2);
  }

  private static long measureBytesPerPartition(int partitionCount) {
    CoreFixture fixture = new CoreFixture(1, partitionCount);
    GatewayCore core = fixture.addGateway();
    for (int index = 0; index < TYPE_COUNT; index++) {
      pollForever(core, new JobSelection("type-" + index, 300_000, List.of()));
    }
    fixture.runMillis(11_000);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    AtomicLong allocatedBytes = new AtomicLong();
    fixture.responseRunner =
        task -> {
          long startBytes = threads.getCurrentThreadAllocatedBytes();
          task.run();
          allocatedBytes.addAndGet(threads.getCurrentThreadAllocatedBytes() - startBytes);
        };
    fixture.runMillis(20_000);
    assertThat(allocatedBytes).hasPositiveValue();
    return allocatedBytes.get() / partitionCount;
  }

  private static void pollForever(GatewayCore core, JobSelection selection) {
    core.pollJobs(selection, 32, 10_000, _ -> pollForever(core, selection));
  }
}
