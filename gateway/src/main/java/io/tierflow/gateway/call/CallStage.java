package io.tierflow.gateway.call;

/** The consecutive parts of a call's latency. */
public enum CallStage {
  /** Until the last attempt is sent: the wait for credit or a leader, and all earlier attempts. */
  GATEWAY,
  /** Both directions between the gateway and the leader, including their event loops' delays. */
  NETWORK,
  /** In the leader's queue, or behind a command with the same key. */
  QUEUE,
  /** The transaction, and the reads for which it was parked. */
  EXECUTION,
  /** Until the batch is proposed, which waits for the previous commit. */
  BATCH,
  /** Replication and fsync on a majority. */
  COMMIT,
  /** After that commit, while the call waits for another slot or for its instance. */
  HELD
}
