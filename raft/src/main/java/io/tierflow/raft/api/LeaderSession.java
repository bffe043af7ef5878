package io.tierflow.raft.api;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyValueStore;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The right to write to one group in one term, confined to the group's event loop. It begins when
 * this replica leads and its store holds the first entry of the term. After it has ended, proposals
 * are dropped and no callback runs. No method calls the listener before it returns.
 */
public interface LeaderSession {
  int getGroupId();

  long getTerm();

  /** For reads only. It holds at least the entries up to {@link #getAppliedIndex}. */
  KeyValueStore getStore();

  /** False during a leadership transfer and while too many bytes are uncommitted or unapplied. */
  boolean isAcceptingProposals();

  /**
   * Appends an entry and returns its index. The caller should check {@link #isAcceptingProposals}
   * before it computes a batch; a batch that it has already computed is accepted regardless.
   */
  default long proposeEntry(MutationBatch batch) {
    return proposeSerializedEntry(batch.toByteString());
  }

  /** Like {@link #proposeEntry}, for a serialized {@link MutationBatch}. */
  long proposeSerializedEntry(ByteString batch);

  /**
   * Runs {@code callback} once a quorum round that started after this call has confirmed the term,
   * and all entries proposed before this call have committed. Callbacks run in call order.
   */
  void confirmLeadership(Runnable callback);

  long getCommitIndex();

  long getAppliedIndex();

  /** The first entry that the local log still has, or will have. It grows between tasks. */
  long getFirstIndex();

  /**
   * Reads consecutive committed entries from the local log, up to about {@code maxBytes}. The
   * result is empty if the entry {@code fromIndex} is compacted, or is not yet committed and
   * written.
   */
  void readCommittedEntries(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback);

  /**
   * Asks all replicas to keep the entries from {@code fromIndex} on, as far as the limits of their
   * logs allow. {@link Long#MAX_VALUE}, the value at the start of a session, keeps none.
   */
  void retainEntries(long fromIndex);

  /** The voters of the newest committed configuration that is not joint. */
  Assignment getCommittedAssignment();

  /**
   * Returns the median of the voters' wall clocks as recently sampled by heartbeats, or nothing if
   * no majority of all voters' clocks agrees within one second.
   */
  OptionalLong getAgreedWallClockMillis();

  /** Returns the same clocks one by one. */
  GroupClocks readClocks();

  /** Returns the nodes of those clocks. */
  List<Integer> getClockNodeIds();

  /** Receives the events of one session. */
  interface Listener {
    /** The commit index, the applied index, the assignment or isAcceptingProposals changed. */
    void onProgress();

    /** Called in the task that changes the role or the term. The last call of the session. */
    void onSessionEnded(String reason);
  }
}
