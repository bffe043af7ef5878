package io.tierflow.simulation;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Drops Raft messages. A node's heartbeat is dropped as a whole if one of its messages matches. */
final class RaftFilters {
  private final SimulatedNetwork network;
  private final List<SimulatedNetwork.Filter> filters = new ArrayList<>();

  RaftFilters(SimulatedNetwork network) {
    this.network = network;
  }

  static boolean isFrom(Machine sender, RaftMessage message) {
    return message.getSender().getNodeId() == sender.getNodeId();
  }

  void dropMessages(Predicate<RaftMessage> condition) {
    SimulatedNetwork.Filter filter =
        (_, _, envelope) ->
            (envelope.hasRaft()
                    ? condition.test(envelope.getRaft())
                    : envelope.getHeartbeat().getMessagesList().stream().anyMatch(condition))
                ? SimulatedNetwork.Filter.DROP
                : SimulatedNetwork.Filter.PASS;
    network.addFilter(filter);
    filters.add(filter);
  }

  void dropMessagesTo(Machine receiver, Predicate<RaftMessage> condition) {
    dropMessages(message ->
        message.getReceiver().getNodeId() == receiver.getNodeId() && condition.test(message));
  }

  void removeFilters() {
    filters.forEach(network::removeFilter);
    filters.clear();
  }
}
