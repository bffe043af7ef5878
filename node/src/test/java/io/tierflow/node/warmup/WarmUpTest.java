package io.tierflow.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.TopologyRequest;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WarmUpTest {
  @TempDir Path directory;

  @Test
  void syntheticLoadRunsBeforeAndAfterTheHandover() throws Exception {
    try (ScratchCluster cluster = new ScratchCluster();
        SyntheticLoad load =
            new SyntheticLoad(cluster.start(directory), cluster.getSecret(), () -> false)) {
      load.start();
      waitUntilCallCount(load, 1_000);
      cluster.resetConnections();
      waitUntilCallCount(load, 3_000);
      cluster.transferLeaderships();
      waitUntilCallCount(load, 6_000);
      assertThat(load.getJobCount()).isPositive();
    }
  }

  @Test
  void throttledLoadContinuesAtABoundedRate() throws Exception {
    AtomicBoolean isThrottled = new AtomicBoolean();
    try (ScratchCluster cluster = new ScratchCluster();
        SyntheticLoad load =
            new SyntheticLoad(cluster.start(directory), cluster.getSecret(), isThrottled::get)) {
      load.start();
      waitUntilCallCount(load, 10_000);
      isThrottled.set(true);
      long startNanos = System.nanoTime();
      // The results of jobs are not throttled. Other calls are about 270 per period of 250 ms.
      long endCount = load.getCallCount() - load.getJobCount() + 3_000;
      while (load.getCallCount() - load.getJobCount() < endCount) {
        Thread.sleep(20);
      }

      // A busy machine only lengthens this.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(1_500));
    }
  }

  @Test
  void cancelledWarmUpDoesNotWaitForItsDuration() throws Exception {
    assertThat(
            WarmUp.runSyntheticLoad(
                directory, Duration.ofHours(1), new CountDownLatch(0), () -> false))
        .isLessThan(3_000);
  }

  @Test
  void scratchGatewayRefusesCallsWithoutTheSecret() throws Exception {
    try (ScratchCluster cluster = new ScratchCluster()) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(ScratchCluster.HOST, cluster.start(directory))
              .usePlaintext()
              .build();
      Assertions.assertThatThrownBy(() ->
              GatewayGrpc.newBlockingStub(channel).topology(TopologyRequest.getDefaultInstance()))
          .isInstanceOfSatisfying(
              StatusRuntimeException.class,
              failure ->
                  assertThat(failure.getStatus().getCode()).isEqualTo(Status.Code.UNAUTHENTICATED));
      channel.shutdownNow();
    }
  }

  private static void waitUntilCallCount(SyntheticLoad load, long count) throws Exception {
    while (load.getCallCount() < count) {
      Thread.sleep(20);
    }
  }
}
