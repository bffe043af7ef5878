package io.tierflow.simulation.cluster;

import io.tierflow.gateway.placement.InstancePlacement;
import io.tierflow.node.core.NodeCore;
import io.tierflow.partition.EngineStatus;
import io.tierflow.protocol.schema.ConfirmDiskRequest;
import io.tierflow.protocol.schema.ContinueWithoutRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.CreateInstance;
import io.tierflow.protocol.schema.InitClusterResponse;
import io.tierflow.protocol.schema.Request;
import io.tierflow.raft.api.ReplicaStatus;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process of a node. Mutators of {@code core} must be called on {@code loop}. */
public record RunningNode(
    SimulatedProcess process,
    EventLoop loop,
    NodeCore core,
    InstancePlacement placement,
    long diskId) {

  public int getNodeId() {
    return process.getNodeId();
  }

  public List<ReplicaStatus> getReplicas() {
    return core.getReplicaLoops().getLoops().stream()
        .flatMap(replicaLoop -> replicaLoop.getReplicas().getStatuses().stream())
        .sorted(Comparator.comparingInt(ReplicaStatus::groupId))
        .toList();
  }

  public List<EngineStatus> getEngineStatuses() {
    return core.getReplicaLoops().getLoops().stream()
        .flatMap(replicaLoop -> replicaLoop.getPartitions().getEngineStatuses().stream())
        .toList();
  }

  public @Nullable ReplicaStatus findReplica(int groupId) {
    return getReplicas().stream()
        .filter(replica -> replica.groupId() == groupId)
        .findFirst()
        .orElse(null);
  }

  /** Runs this node's part of {@code tierflow cluster confirm --time}. */
  public void confirmTime() {
    loop.execute(() -> loop.getWallClock().confirmSystemClock());
  }

  /** Sends one of the requests that {@code tierflow cluster init} repeats. */
  public List<InitClusterResponse> initCluster() {
    List<InitClusterResponse> responses = new ArrayList<>();
    loop.execute(() -> responses.add(core.getControlPlane().initCluster()));
    return responses;
  }

  /** Runs this node's part of {@code tierflow node continue-without}. */
  public List<ControlResponse> continueWithout(int nodeId) {
    return continueWithout(nodeId, false);
  }

  /** The list receives the response. */
  public List<ControlResponse> continueWithout(int nodeId, boolean acceptsDataLoss) {
    ContinueWithoutRequest request =
        ContinueWithoutRequest.newBuilder()
            .setNodeId(nodeId)
            .setAcceptsDataLoss(acceptsDataLoss)
            .build();
    List<ControlResponse> responses = new ArrayList<>();
    loop.execute(() -> core.getRecoveryCommands().continueWithout(request, responses::add));
    return responses;
  }

  /** Runs {@code tierflow node confirm-disk} for this node. */
  public List<ControlResponse> confirmDisk() {
    return confirmDisk(false);
  }

  /** The list receives the response. */
  public List<ControlResponse> confirmDisk(boolean acceptsDataLoss) {
    return confirmDisk(ConfirmDiskRequest.newBuilder().setAcceptsDataLoss(acceptsDataLoss).build());
  }

  public List<ControlResponse> confirmDisk(ConfirmDiskRequest request) {
    List<ControlResponse> responses = new ArrayList<>();
    loop.execute(() -> core.getRecoveryCommands().confirmDisk(request, responses::add));
    return responses;
  }

  /** Sends one of the announcements that a real node's monitoring repeats. */
  public void announceEngines() {
    loop.execute(() ->
        core.getClusterHealth()
            .announceEngines(core.getMetadata(), getReplicas(), getEngineStatuses()));
  }

  /** Starts or ends the warm-up. */
  public void setCold(boolean isCold) {
    loop.execute(() -> {
      core.setWarmingUp(isCold);
      core.getHealthMonitor().setCold(isCold);
    });
  }

  /** Compiles the main key on the caller's thread, where a real gateway waits for its pool. */
  public @Nullable Request placeCreation(
      CreateInstance creation, @Nullable String idempotencyKey, RandomGenerator random) {
    if (placement.needsCompilation(creation, idempotencyKey, core.getMetadata())) {
      placement.compileMainKey(creation, idempotencyKey, core.getMetadata());
    }
    return placement.createRequest(
        creation,
        idempotencyKey,
        core.getMetadata(),
        () -> core.getGateway().getAdmissionGates().chooseSlot(random));
  }
}
