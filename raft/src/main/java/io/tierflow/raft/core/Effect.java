package io.tierflow.raft.core;

import io.tierflow.protocol.schema.RaftMessage;
import io.tierflow.protocol.schema.ReplicaId;

/** What a {@link RaftCore} asks of its driver. The driver executes effects in their order. */
public sealed interface Effect {
  /** Whatever {@code message} asserts about the disk is already durable. */
  record SendMessage(RaftMessage.Builder message) implements Effect {}

  /** {@code message} may wait for the heartbeats of the other groups to the same node. */
  record QueueHeartbeat(RaftMessage.Builder message) implements Effect {}

  /** Replaces the replica's only timer, whose expiry is {@link RaftCore#onTimer}. */
  record StartTimer(long delayNanos) implements Effect {}

  /** Reads entries for {@code peer} from disk. The result is {@link RaftCore#onEntriesRead}. */
  record ReadEntries(ReplicaId peer, long term, long fromIndex) implements Effect {}

  /** Runs until {@link CancelSnapshot}. A failure is {@link RaftCore#onSnapshotFailed}. */
  record SendSnapshot(ReplicaId peer, long transferId) implements Effect {}

  /** The peer has installed the snapshot, or no longer needs it. */
  record CancelSnapshot(long transferId) implements Effect {}

  /** Occurs once per term, when the replica learns who leads it. */
  record ReportLeader(long term, int nodeId) implements Effect {}

  /** Asks the control group to let the demoted replicas vote in {@code term}. Repeated. */
  record RequestTakeover(long term) implements Effect {}

  /** The store holds the first entry of the term of {@code leadership}. */
  record StartSession(Leadership leadership) implements Effect {}

  record EndSession(String reason) implements Effect {}

  /** The effects without parameters. */
  enum Signal implements Effect {
    CANCEL_TIMER,
    /**
     * Committed and durable entries may await the store. The result is {@link RaftCore#onApplied}.
     */
    APPLY_ENTRIES,
    /** The session's commit index or confirmed round may have advanced. */
    RUN_CONFIRMATIONS,
    /** See {@link io.tierflow.raft.api.LeaderSession.Listener#onProgress}. */
    REPORT_PROGRESS,
    /**
     * The term has changed or the replica has closed, so a partly received snapshot will not be
     * completed.
     */
    DISCARD_SNAPSHOT
  }
}
