package io.tierflow.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.tierflow.integration.support.ClusterTest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Times REST beside gRPC with the Java client, in alternating rounds. Run it with {@code bin/build
 * -pl integration -am test -Dtest=ProtocolBenchmark}.
 */
class ProtocolBenchmark extends ClusterTest {
  @ParameterizedTest
  @CsvSource({"100, 64, 15000", "100, 1, 300", "250000, 1, 60"})
  void timePublications(int payloadBytes, int threadCount, int callCount) {
    Map<String, Object> variables = new HashMap<>();
    IntStream.range(0, payloadBytes / 50)
        .forEach(index -> variables.put("v%05d".formatted(index), "%038d".formatted(index)));
    // The first two rounds warm up the compilers.
    for (int round = -1; round <= 3; round++) {
      for (Protocol protocol : Protocol.values()) {
        try (CamundaClient timed = configureClient(0, protocol).build()) {
          Duration cpuBefore = cluster.faults.getCpuTime();
          long[] nanos = publishMessages(timed, variables, threadCount, callCount);
          System.out.printf(
              "%d bytes, %d threads, round %d, %s: p50 %d us, p99 %d us, node CPU %d us per call%n",
              payloadBytes,
              threadCount,
              round,
              protocol,
              nanos[callCount / 2] / 1000,
              nanos[callCount * 99 / 100] / 1000,
              cluster.faults.getCpuTime().minus(cpuBefore).toNanos() / callCount / 1000);
        }
      }
    }
  }

  /** Returns the sorted latencies. */
  private long[] publishMessages(
      CamundaClient timed, Map<String, Object> variables, int threadCount, int callCount) {
    long[] nanos = new long[callCount];
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int i = 0; i < callCount; i++) {
        int index = i;
        executor.execute(() -> {
          long startNanos = System.nanoTime();
          timed
              .newPublishMessageCommand()
              .messageName(processId)
              .correlationKey(UUID.randomUUID().toString())
              .variables(variables)
              .execute();
          nanos[index] = System.nanoTime() - startNanos;
        });
      }
    }
    Arrays.sort(nanos);
    assertThat(nanos[0]).as("the latency of a failed call is 0").isPositive();
    return nanos;
  }
}
