package io.tierflow.raft.api;

import io.tierflow.protocol.schema.LeaderHint;

/** Connects the replicas of one event loop to the state machines that run on their leaders. */
public interface ReplicaObserver {
  /** Starts the group's state machine. This call is the only way in which one starts. */
  LeaderSession.Listener onSessionStarted(LeaderSession session);

  /** A local replica has learned the leader of a term, possibly before that leader's session. */
  void onLeaderLearned(LeaderHint leader);
}
