package io.tierflow.node.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.tierflow.gateway.call.GatewayStats;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.NodeHealth;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HealthTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void startWaitsForEachGroupThatHasALeader(int groupId) {
    Metadata.Builder metadata = Metadata.newBuilder();
    metadata.addSlotMapBuilder().setPartitionId(1);
    Health health = new Health();

    health.onSample(createSample(System.nanoTime(), metadata.build(), List.of(groupId)));

    assertThat(health.findReadinessFailure())
        .isEqualTo("The replica of group %d has not caught up with a leader", groupId);
  }

  @Test
  void nodeIsNotReadyWhileItsDiskIsStalled() {
    Metadata.Builder metadata = Metadata.newBuilder();
    metadata.addSlotMapBuilder().setPartitionId(1);
    Health health = new Health();

    health.onSample(createSample(System.nanoTime(), metadata.build(), List.of(), true));
    assertThat(health.findReadinessFailure()).isEqualTo("The node's disk has stalled");
    health.onSample(createSample(System.nanoTime(), metadata.build(), List.of(), false));
    assertThat(health.findReadinessFailure()).isNull();
  }

  @Test
  void grpcStatusFollowsAStallOfTheEventLoop() throws IOException {
    Metadata.Builder joined = Metadata.newBuilder();
    joined.addSlotMapBuilder().setPartitionId(1);
    Metadata metadata = joined.build();
    Health health = new Health();
    health.onSample(createSample(System.nanoTime(), metadata, List.of()));
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(health.getGrpcService())
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst()).usePlaintext().build();
    try {
      Iterator<HealthCheckResponse> statuses =
          HealthGrpc.newBlockingStub(channel)
              .withDeadlineAfter(Duration.ofSeconds(20))
              .watch(HealthCheckRequest.getDefaultInstance());
      assertThat(statuses.next().getStatus()).isEqualTo(ServingStatus.SERVING);

      long ageNanos = Health.MAX_LOOP_STALL.minusMillis(200).toNanos();
      health.onSample(createSample(System.nanoTime() - ageNanos, metadata, List.of()));
      assertThat(statuses.next().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);

      health.onSample(createSample(System.nanoTime(), metadata, List.of()));
      assertThat(statuses.next().getStatus()).isEqualTo(ServingStatus.SERVING);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private static NodeSample createSample(
      long sampledNanos, Metadata metadata, List<Integer> ledGroupIds) {
    return createSample(sampledNanos, metadata, ledGroupIds, false);
  }

  private static NodeSample createSample(
      long sampledNanos, Metadata metadata, List<Integer> ledGroupIds, boolean isDiskStalled) {
    return new NodeSample(
        sampledNanos,
        metadata,
        List.of(),
        ledGroupIds,
        List.of(),
        Map.of(),
        new GatewayStats(0, 0, 0, 0, 0, 0, 0, 0, 0),
        Set.of(),
        Set.of(),
        true,
        true,
        false,
        isDiskStalled,
        false,
        NodeHealth.HEALTHY,
        0);
  }
}
