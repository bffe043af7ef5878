package io.tierflow.raft.core;

import com.google.protobuf.ByteString;

/**
 * What a session needs from the leader of one term. No method produces an {@link Effect}, but the
 * driver must check {@link RaftCore#isFlushRequested} after a proposal or a new round.
 */
public interface Leadership {
  long getTerm();

  /** Once true, the indexes no longer change, since later commits belong to another leader. */
  boolean hasEnded();

  boolean isAcceptingProposals();

  /** Returns the index of the new entry. After the end, the entry is dropped. */
  long proposeMutations(ByteString mutations);

  /** Returns a round that no message has carried yet. */
  long startRound();

  /** Returns the newest round that a quorum has acknowledged. */
  long getConfirmedRound();

  long getLastIndex();

  long getCommitIndex();

  long getAppliedIndex();

  /** Asks all replicas to keep the entries above {@code index}, beside those that a peer lacks. */
  void setRetainedIndex(long index);
}
