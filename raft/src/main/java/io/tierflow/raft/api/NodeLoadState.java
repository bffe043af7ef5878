package io.tierflow.raft.api;

/** How much additional work a node can take. It paces the return of preferred leaderships. */
public enum NodeLoadState {
  /**
   * The node is still too slow for its share of the load. It leads only a group that has lost its
   * leader.
   */
  WARMING_UP,
  HIGH_LOAD,
  LOW_LOAD
}
