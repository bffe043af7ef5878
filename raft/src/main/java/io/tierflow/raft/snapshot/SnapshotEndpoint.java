package io.tierflow.raft.snapshot;

import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.core.RaftCore;
import io.tierflow.raft.core.ReplicaLog;
import io.tierflow.runtime.KeyValueStore;

/** The local replica, as the sender or the receiver of a snapshot uses it. */
public interface SnapshotEndpoint {
  /** For queries and for message headers only. Inputs go through the driver. */
  RaftCore getCore();

  /** For reads only. */
  ReplicaLog getLog();

  void sendMessage(RaftMessage.Builder message);

  /**
   * Stops applying entries, and runs {@code onIdle} once the log is synced and the store is idle.
   */
  void suspendWrites(Runnable onIdle);

  /** Requires suspended writes. {@code store} is durable at {@code state}. */
  void replaceStore(KeyValueStore store, RaftAppliedState state);

  void resumeWrites();

  /** The store will not be read or written again, so the replica depends on a snapshot. */
  void abandonStore(String reason);
}
