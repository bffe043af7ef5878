package io.tierflow.simulation.invariant;

import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import io.tierflow.simulation.cluster.ClusterObserver;
import java.util.HashMap;
import java.util.Map;

/** All stores of a group hold the same records whenever they are at the same applied index. */
public final class ReplicaAgreementInvariant implements ClusterObserver {
  private record Position(int groupId, long appliedIndex) {}

  private record Observation(int nodeId, long stateHash) {}

  private final Map<Position, Observation> observations = new HashMap<>();

  @Override
  public void onStoreWritten(
      int nodeId, int groupId, long appliedIndex, SimulatedKeyValueStore store) {
    Position position = new Position(groupId, appliedIndex);
    Observation current = new Observation(nodeId, store.getStateHash());
    Observation first = observations.putIfAbsent(position, current);
    Violation.require(
        first == null || first.stateHash() == current.stateHash(),
        "replicas agree at equal applied index",
        () -> position + ": " + first + " and " + current);
  }
}
