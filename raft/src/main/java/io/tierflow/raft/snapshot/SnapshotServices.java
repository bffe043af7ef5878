package io.tierflow.raft.snapshot;

import io.tierflow.raft.api.RaftSettings;
import io.tierflow.raft.policy.SnapshotPacer;
import io.tierflow.runtime.LoopContext;
import io.tierflow.runtime.StateStorage;

/** What the snapshot transfers of one event loop share. */
public record SnapshotServices(
    LoopContext context, RaftSettings settings, StateStorage stateStorage, SnapshotPacer pacer) {}
