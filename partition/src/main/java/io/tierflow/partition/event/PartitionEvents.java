package io.tierflow.partition.event;

import io.tierflow.engine.api.Engine;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.protocol.schema.EventQuery;

/** The work on a partition's event pages that is not part of a command, for one term. */
public final class PartitionEvents {
  private final EventQueries queries;
  private final EventDeletion deletion;
  private final SnapshotWalk snapshots;

  public PartitionEvents(PartitionState state, EngineHost host, Engine engine) {
    queries = new EventQueries(state);
    deletion = new EventDeletion(state, host);
    snapshots = new SnapshotWalk(state, host, engine);
    state.directory.setOwnerListener(slots -> {
      state.eventBuffer.addMove(slots);
      snapshots.onOwnerChanged(slots);
    });
  }

  public void onQuery(int fromNodeId, EventQuery query) {
    queries.onQuery(fromNodeId, query);
  }

  public void onTick() {
    queries.onTick();
    deletion.onTick();
    snapshots.onTick();
  }
}
