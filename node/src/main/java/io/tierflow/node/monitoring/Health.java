package io.tierflow.node.monitoring;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import io.tierflow.raft.api.ReplicaStatus;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Derives liveness and readiness from the samples of the core. Thread-safe. */
final class Health {
  private static final Duration MAX_LOOP_STALL = Duration.ofSeconds(30);
  private static final long MAX_UNAPPLIED_ENTRIES = 500;

  private final HealthStatusManager grpcHealth = new HealthStatusManager();
  private volatile long sampledNanos = System.nanoTime();
  private volatile @Nullable String failureReason = "The node is starting";
  private boolean hasStarted;
  private volatile boolean isStopping;

  Health() {
    setGrpcStatus(ServingStatus.NOT_SERVING);
  }

  ServerServiceDefinition getGrpcService() {
    return grpcHealth.getHealthService().bindService();
  }

  /**
   * After its start, a node is ready while it can serve any partition. An election, a new learner
   * or the outage of some partitions is the same on all nodes, so a load balancer would remove them
   * all and stop the other partitions too.
   */
  void onSample(NodeSample sample) {
    sampledNanos = sample.sampledNanos();
    String reason = hasStarted ? null : findStartupFailure(sample);
    hasStarted = reason == null;
    if (reason == null && !sample.reachesEngine()) {
      reason = "The node reaches no partition with a running engine";
    }
    failureReason = reason;
    setGrpcStatus(reason == null ? ServingStatus.SERVING : ServingStatus.NOT_SERVING);
  }

  void reportStopping() {
    isStopping = true;
    grpcHealth.enterTerminalState();
  }

  /** Returns null if the node is live. */
  @Nullable String findLivenessFailure() {
    return System.nanoTime() - sampledNanos > MAX_LOOP_STALL.toNanos()
        ? "The event loop has not run for " + MAX_LOOP_STALL.toSeconds() + " s"
        : null;
  }

  /** Returns null if the node is ready. */
  @Nullable String findReadinessFailure() {
    if (isStopping) {
      return "The node is stopping";
    }
    String reason = failureReason;
    return reason == null ? findLivenessFailure() : reason;
  }

  private void setGrpcStatus(ServingStatus status) {
    if (!isStopping) {
      grpcHealth.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
      grpcHealth.setStatus(GatewayGrpc.SERVICE_NAME, status);
    }
  }

  private static @Nullable String findStartupFailure(NodeSample sample) {
    if (sample.metadata().getSlotMapCount() == 0) {
      return "The node has not joined a cluster";
    }
    if (!sample.isRecordedMember()) {
      return "The control group has not recorded this node with its current disk";
    }
    if (sample.warmingUp()) {
      return "The node is warming up";
    }
    for (ReplicaStatus replica : sample.replicas()) {
      if (!replica.admitted()
          || replica.leaderNodeId() == ReplicaStatus.NO_LEADER
          || replica.commitIndex() - replica.appliedIndex() > MAX_UNAPPLIED_ENTRIES) {
        return "The replica of group " + replica.groupId() + " has not caught up with a leader";
      }
    }
    return null;
  }
}
