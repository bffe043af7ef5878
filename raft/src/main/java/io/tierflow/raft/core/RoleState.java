package io.tierflow.raft.core;

import io.tierflow.protocol.schema.ReplicaId;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A role, with the state that exists only in it. A learner is a follower that is not a voter. */
sealed interface RoleState
    permits RoleState.Follower, RoleState.Campaign, Leader, RoleState.Closed {
  RoleState LEADERLESS_FOLLOWER = new Follower(null);

  /** {@code leaderId} leads the current term. It is null if the leader is unknown or suspected. */
  record Follower(@Nullable ReplicaId leaderId) implements RoleState {}

  /** A role that collects votes. */
  sealed interface Campaign extends RoleState {
    /** The own vote is among them once it is synced. */
    Set<ReplicaId> grantingVoters();
  }

  record PreCandidate(long startNanos, Set<ReplicaId> grantingVoters) implements Campaign {}

  record Candidate(long term, Set<ReplicaId> grantingVoters) implements Campaign {}

  /** The replica was removed. */
  record Closed() implements RoleState {}
}
