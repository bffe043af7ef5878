package io.tierflow.raft.api;

import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyValueReader;
import java.util.List;
import java.util.function.Consumer;

/** Connects the replicas of one event loop to the state machines that run on their leaders. */
public interface ReplicaObserver {
  /** Starts the group's state machine. This call is the only way in which one starts. */
  LeaderSession.Listener onSessionStarted(LeaderSession session);

  /**
   * A replica has opened {@code store}, or replaced its store by it. The result receives each later
   * write, on the state writer, once the store holds it and before it counts as applied.
   */
  default Consumer<List<MutationBatch>> onStoreOpened(int groupId, KeyValueReader store) {
    return _ -> {};
  }

  default void onStoreDeleted(int groupId) {}

  /** Whether a session on the group's open store would serve without a delay. */
  default boolean isReadyToLead(int groupId) {
    return true;
  }

  /** A local replica needs {@code term} as the takeover term of its group's record. Repeated. */
  default void onTakeoverRequired(int groupId, long term) {}

  /**
   * The loop's storage has been stalled for a third of the time after which leaders demote its
   * replicas, or works again.
   */
  default void onStorageStallChanged(boolean isStalled) {}

  /** A local replica has learned the leader of a term, possibly before that leader's session. */
  void onLeaderLearned(LeaderHint leader);
}
