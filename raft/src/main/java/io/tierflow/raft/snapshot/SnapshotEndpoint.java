package io.tierflow.raft.snapshot;

import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.RaftAppliedState;
import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.raft.core.RaftCore;
import io.tierflow.raft.core.ReplicaLog;
import io.tierflow.runtime.KeyValueStore;
import java.util.List;
import java.util.function.Consumer;

/** The local replica, as the sender or the receiver of a snapshot uses it. */
public interface SnapshotEndpoint {
  /** For queries and for message headers only. Inputs go through the driver. */
  RaftCore getCore();

  /** For reads only. */
  ReplicaLog getLog();

  /** Reads from disk. See {@link io.tierflow.raft.spi.GroupLog#readEntries}. */
  void readEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback);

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
