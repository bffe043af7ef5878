# Two simulations depended on their schedule

Found when one more background task per term changed all schedules. Neither scenario deletes a definition or has a dictionary.

- `LargeClusterTest.twoThousandWorkersReconnectWhileLeadersDie` timed out in "the last calls". That wait also counted the reconnections of relocated workers,
  which never end, so it needed an instant without one among 2,000 workers. They no longer count; their delays and all calls are unchanged.
- `RestoreTest.restoredClusterEndsANodeWhoseLaterDiskLacksTheControlLeader` violated an invariant, because the node of the abandoned history replayed a slot move from its own log.
  Its stores are now not compared with the cluster's until it is wiped.
