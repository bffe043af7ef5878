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
import io.tierflow.protocol.schema.Member;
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
import org.junit.jupiter.params.provider.CsvSource;

class HealthTest {
  /** Partition 1 owns the slots, and partition 2 none. */
  @ParameterizedTest
  @CsvSource({"0, DOWN, false", "1, DOWN, false", "2, UP, false", "2, DOWN, true"})
  void startWaitsForEachGroupExceptAnEmptyPartitionWithANodeDown(
      int leaderlessGroupId, Member.State peerState, boolean expectsReady) {
    Metadata.Builder metadata = Metadata.newBuilder();
    metadata.addMembersBuilder().setNodeId(1).setState(peerState);
    metadata.addSlotMapBuilder().setPartitionId(1);
    for (int groupId = 0; groupId <= 2; groupId++) {
      metadata
          .addGroupsBuilder()
          .setGroupId(groupId)
          .getTargetBuilder()
          .addReplicasBuilder()
          .setNodeId(1);
    }
    Health health = new Health();

    health.onSample(createSample(System.nanoTime(), metadata.build(), List.of(leaderlessGroupId)));

    assertThat(health.findReadinessFailure())
        .isEqualTo(
            expectsReady
                ? null
                : "The replica of group %d has not caught up with a leader"
                    .formatted(leaderlessGroupId));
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
      long sampledNanos, Metadata metadata, List<Integer> assignedGroupIds) {
    return createSample(sampledNanos, metadata, assignedGroupIds, false);
  }

  private static NodeSample createSample(
      long sampledNanos, Metadata metadata, List<Integer> assignedGroupIds, boolean isDiskStalled) {
    return new NodeSample(
        sampledNanos,
        metadata,
        List.of(),
        assignedGroupIds,
        List.of(),
        Map.of(),
        new GatewayStats(0, 0, 0, 0, 0, 0, 0, 0, 0),
        Set.of(),
        true,
        true,
        false,
        isDiskStalled,
        NodeHealth.HEALTHY,
        0);
  }
}
