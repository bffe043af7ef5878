package io.tierflow.raft.api;

/** The Raft role of a replica. */
public enum Role {
  LEARNER,
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
