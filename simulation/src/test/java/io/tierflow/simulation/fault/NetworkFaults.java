package io.tierflow.simulation.fault;

import io.tierflow.protocol.schema.Envelope.BodyCase;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.simulation.cluster.Machine;
import java.util.List;

/** Faults of the network between nodes. */
final class NetworkFaults {
  private static final List<Latency> DELAYS =
      List.of(Latency.ofMillis(0, 5), Latency.ofMillis(0, 200), Latency.ofMillis(100, 5_000));
  private static final List<BodyCase> MESSAGE_TYPES =
      List.of(
          BodyCase.RAFT,
          BodyCase.HEARTBEAT,
          BodyCase.REQUESTS,
          BodyCase.RESPONSES,
          BodyCase.SLOT_COMMANDS,
          BodyCase.LEADER,
          BodyCase.CONTROL,
          BodyCase.HANDOFF);

  private NetworkFaults() {}

  static void losePackets(FaultInjector injector) {
    double probability = injector.random.nextDouble(0.4);
    injector.network.setLossProbability(probability);
    injector.scheduleUndo("loss " + probability, () -> injector.network.setLossProbability(0));
  }

  static void duplicatePackets(FaultInjector injector) {
    injector.cluster.setDuplicateProbability(injector.random.nextDouble(0.3));
    injector.network.setReordering(0, injector.pickElement(DELAYS));
    injector.scheduleUndo("duplication", () -> injector.cluster.setDuplicateProbability(0));
  }

  static void reorderPackets(FaultInjector injector) {
    Latency delay = injector.pickElement(DELAYS);
    injector.network.setReordering(injector.random.nextDouble(0.5), delay);
    injector.scheduleUndo("reordering by " + delay, () -> injector.network.setReordering(0, delay));
  }

  static void raiseLatency(FaultInjector injector) {
    Latency latency = Latency.ofMillis(1, injector.random.nextLong(2, 400));
    injector.network.setLatency(latency);
    injector.scheduleUndo(
        latency.toString(),
        () -> injector.network.setLatency(injector.cluster.getSettings().networkLatency()));
  }

  static void partitionNetwork(FaultInjector injector) {
    List<Integer> nodeIds =
        injector.cluster.getMachines().stream()
            .map(Machine::getNodeId)
            .filter(_ -> injector.random.nextBoolean())
            .toList();
    isolateNodes(injector, nodeIds);
  }

  static void isolateNode(FaultInjector injector) {
    isolateNodes(injector, List.of(injector.pickMachine().getNodeId()));
  }

  static void isolateNodes(FaultInjector injector, List<Integer> nodeIds) {
    injector.network.isolateNodes(nodeIds);
    injector.scheduleUndo("isolation of " + nodeIds, injector.network::healLinks);
  }

  static void cutOneWay(FaultInjector injector) {
    int nodeId = injector.pickMachine().getNodeId();
    boolean outgoing = injector.random.nextBoolean();
    setOneWayCut(injector, nodeId, outgoing, true);
    injector.scheduleUndo(
        "node " + nodeId + (outgoing ? " receives only" : " sends only"),
        () -> setOneWayCut(injector, nodeId, outgoing, false));
  }

  static void setOneWayCut(FaultInjector injector, int nodeId, boolean outgoing, boolean cut) {
    for (Machine peer : injector.cluster.getMachines()) {
      injector.network.setLinkCut(
          outgoing ? nodeId : peer.getNodeId(), outgoing ? peer.getNodeId() : nodeId, cut);
    }
  }

  static void cutLinks(FaultInjector injector) {
    int fromNodeId = injector.pickMachine().getNodeId();
    int toNodeId = injector.pickMachine().getNodeId();
    boolean bothWays = injector.random.nextBoolean();
    injector.network.setLinkCut(fromNodeId, toNodeId, true);
    injector.network.setLinkCut(toNodeId, fromNodeId, bothWays);
    injector.scheduleUndo(
        "cut of " + fromNodeId + (bothWays ? " <-> " : " -> ") + toNodeId,
        () -> {
          injector.network.setLinkCut(fromNodeId, toNodeId, false);
          injector.network.setLinkCut(toNodeId, fromNodeId, false);
        });
  }

  static void resetConnection(FaultInjector injector) {
    injector.network.resetConnection(
        injector.pickMachine().getNodeId(), injector.pickMachine().getNodeId());
  }

  /** Drops or delays most messages of one type, so that the other protocols run ahead of it. */
  static void delayMessageType(FaultInjector injector) {
    delayMessages(injector, injector.pickElement(MESSAGE_TYPES));
  }

  static void delayMessages(FaultInjector injector, BodyCase type) {
    Latency delay = injector.pickElement(DELAYS);
    double dropProbability = injector.pickElement(List.of(0.0, 0.5, 1.0));
    SimulatedNetwork.Filter filter =
        (_, _, envelope) -> {
          if (envelope.getBodyCase() != type) {
            return SimulatedNetwork.Filter.PASS;
          }
          return injector.random.nextDouble() < dropProbability
              ? SimulatedNetwork.Filter.DROP
              : delay.sampleNanos(injector.random);
        };
    injector.network.addFilter(filter);
    injector.scheduleUndo(
        type + " loss " + dropProbability + ", delay " + delay,
        () -> injector.network.removeFilter(filter));
  }

  /** Makes the links into one node slower than its clients, and its clock samples late. */
  static void delayIncomingLinks(FaultInjector injector) {
    int nodeId = injector.pickMachine().getNodeId();
    long delayNanos = Latency.ofMillis(5, 250).sampleNanos(injector.random);
    SimulatedNetwork.Filter filter =
        (fromNodeId, toNodeId, _) ->
            toNodeId == nodeId && fromNodeId != nodeId ? delayNanos : SimulatedNetwork.Filter.PASS;
    injector.network.addFilter(filter);
    injector.scheduleUndo(
        "delay of " + delayNanos / 1_000_000 + " ms into node " + nodeId,
        () -> injector.network.removeFilter(filter));
  }
}
