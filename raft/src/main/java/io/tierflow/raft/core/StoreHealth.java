package io.tierflow.raft.core;

/**
 * The condition of a replica's store. Damage to it affects neither the term, the vote nor the log,
 * so the replica keeps voting and acknowledging entries. It passes any leadership on, and asks the
 * leader for a snapshot, which replaces the store only when it is complete.
 */
public enum StoreHealth {
  INTACT,
  /** A check has found damage. Reads verify their checksums, so a leader can still serve. */
  DAMAGED,
  /** A read has failed. The replica leads only to bring a successor's log up to date. */
  UNREADABLE
}
