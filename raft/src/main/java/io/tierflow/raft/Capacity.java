package io.tierflow.raft;

/** How much additional work a node can take. It paces the return of preferred leaderships. */
public enum Capacity {
  /** The node's code is not compiled yet. It leads only a group that has lost its leader. */
  COLD,
  BUSY,
  SPARE
}
