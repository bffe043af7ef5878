package io.tierflow.node.monitoring;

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
  private volatile @Nullable String startupFailureReason = "The node is starting";
  private volatile boolean isStopping;

  Health() {
    grpcHealth.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, ServingStatus.NOT_SERVING);
  }

  ServerServiceDefinition getGrpcService() {
    return grpcHealth.getHealthService().bindService();
  }

  /**
   * Readiness latches. A later election or a new learner concerns the whole cluster, and must not
   * take a working gateway out of its load balancer.
   */
  void onSample(NodeSample sample) {
    sampledNanos = sample.sampledNanos();
    if (startupFailureReason != null) {
      startupFailureReason = findStartupFailure(sample);
      if (startupFailureReason == null) {
        grpcHealth.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, ServingStatus.SERVING);
      }
    }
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
    String reason = startupFailureReason;
    return reason == null ? findLivenessFailure() : reason;
  }

  private static @Nullable String findStartupFailure(NodeSample sample) {
    if (sample.metadata().getSlotMapCount() == 0) {
      return "The node has not joined a cluster";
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
