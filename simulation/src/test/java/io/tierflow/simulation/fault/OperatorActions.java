package io.tierflow.simulation.fault;

import com.google.protobuf.TextFormat;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlRequest.ResizeAction;
import io.tierflow.protocol.schema.ResizeState;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operator commands, issued without regard to the cluster's state. Control may refuse them. */
final class OperatorActions {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorActions.class);
  private static final int MAX_PARTITION_COUNT = 6;
  private static final int MAX_ADDED_MACHINE_COUNT = 2;

  private OperatorActions() {}

  /** The confirmation is truthful: the disk has not lost synced data since its last repair. */
  static void confirmDisk(FaultInjector injector) {
    for (RunningNode node : injector.cluster.getRunningNodes()) {
      if (injector.cluster.getMachine(node.getNodeId()) != injector.damage.getDamagedMachine()) {
        node.confirmDisk();
      }
    }
  }

  static void resizeCluster(FaultInjector injector) {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request
        .getResizeBuilder()
        .setPartitionCount(injector.random.nextInt(1, MAX_PARTITION_COUNT + 1));
    submitRequest(injector, request);
  }

  static void steerResize(FaultInjector injector) {
    List<ResizeAction> actions =
        List.of(ResizeAction.PAUSE, ResizeAction.RESUME, ResizeAction.CANCEL, ResizeAction.CANCEL);
    if (!injector.cluster.getNewestMetadata().hasResize()) {
      resizeCluster(injector);
    }
    injector.scheduleFault(
        injector.random.nextLong(1_000_000_000),
        () ->
            submitRequest(
                injector,
                ControlRequest.newBuilder().setResizeAction(injector.pickElement(actions))));
  }

  /** Repeats for the rest of the run, because a delayed pause can arrive after the faults end. */
  static void resumeResize(FaultInjector injector) {
    if (injector.cluster.getNewestMetadata().getResize().getPhase() == ResizeState.Phase.PAUSED) {
      submitRequest(injector, ControlRequest.newBuilder().setResizeAction(ResizeAction.RESUME));
    }
    injector.cluster.getScheduler().schedule(Duration.ofSeconds(1), () -> resumeResize(injector));
  }

  /**
   * Lets a voter be demoted, cuts another node off, and runs {@code continue-without} on both
   * sides. It bypasses the command's refusals, which safety must not need.
   */
  static void continueOnBothSides(FaultInjector injector) {
    ProcessFaults.stopForLong(injector);
    injector.scheduleFault(
        injector.random.nextLong(9_000_000_000L, 12_000_000_000L),
        () -> {
          NetworkFaults.isolateNodes(injector, List.of(injector.pickMachine().getNodeId()));
          injector.scheduleFault(
              injector.random.nextLong(1_500_000_000), () -> declareAllLost(injector));
        });
  }

  private static void declareAllLost(FaultInjector injector) {
    for (RunningNode node : injector.cluster.getRunningNodes()) {
      for (Machine lost : injector.cluster.getMachines()) {
        node.loop()
            .execute(() ->
                node.core().getReplicaLoops().continueWithout(lost.getNodeId(), false, Set.of()));
      }
    }
  }

  /** Adds a new machine, or takes back a drained or removed one. */
  static void addNode(FaultInjector injector) {
    SimulatedCluster cluster = injector.cluster;
    boolean isNew =
        cluster.getMachines().size() < cluster.getSettings().nodeCount() + MAX_ADDED_MACHINE_COUNT
            && injector.random.nextBoolean();
    Machine machine = isNew ? cluster.addMachine() : injector.pickElement(cluster.getMachines());
    if (isNew) {
      injector.upgrade.installBuild(machine);
      machine.start();
    }
    ControlRequest.Builder request = ControlRequest.newBuilder();
    request
        .getAddNodeBuilder()
        .setNodeId(machine.getNodeId())
        .setClusterAddress(ClusterSettings.getClusterAddress(machine.getNodeId()));
    submitRequest(injector, request);
  }

  static void drainNode(FaultInjector injector) {
    submitRequest(
        injector,
        ControlRequest.newBuilder()
            .setDrainNodeId(injector.pickMachine().getNodeId())
            .setAllowsZoneMajority(true));
  }

  static void removeNode(FaultInjector injector) {
    submitRequest(
        injector,
        ControlRequest.newBuilder()
            .setRemoveNodeId(injector.pickMachine().getNodeId())
            .setAllowsZoneMajority(true));
  }

  static void submitRequest(FaultInjector injector, ControlRequest.Builder request) {
    String description = TextFormat.printer().emittingSingleLine(true).printToString(request);
    LOG.info("  {}", description);
    injector.client.sendControlOnce(
        request.build(),
        response ->
            LOG.info(
                "{}ends with {} {}",
                description,
                response.getStatus(),
                response.getErrorMessage()));
  }
}
