package io.tierflow.simulation.cluster;

import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.testing.SimulatedKeyValueStore;
import java.util.List;

/** Receives the events of all nodes. Implementations must not call into a node's mutators. */
public interface ClusterObserver {
  default void onEngineStarted(RunningNode node, int partitionId, long term) {}

  default void onEngineStopped(RunningNode node, int partitionId, long term) {}

  default void onEffectsReleased(RunningNode node, int partitionId, long term, long commitNanos) {}

  /** See {@code PartitionObserver}. */
  default void onCommandsRun(long work, long reservedBytes) {}

  default void onCommandFailed() {}

  default void onMessageSent(int fromNodeId, int toNodeId, Envelope envelope) {}

  /** {@code store} is about to apply these committed entries. Each replica reports them. */
  default void beforeEntriesApplied(
      int groupId, SimulatedKeyValueStore store, List<MutationBatch> entries) {}

  /** {@code store} has applied the group's committed entries up to {@code appliedIndex}. */
  default void onStoreWritten(
      int nodeId, int groupId, long appliedIndex, SimulatedKeyValueStore store) {}

  /** The node's copy of the metadata has changed. Copies that last under 10 ms may be skipped. */
  default void onMetadataChanged(RunningNode node, Metadata metadata) {}
}
