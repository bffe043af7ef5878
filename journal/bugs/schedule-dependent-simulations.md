# Two simulations depended on their schedule

Found when one more background task per term changed all schedules. Neither scenario deletes a definition or has a dictionary.

- `LargeClusterTest.twoThousandWorkersReconnectWhileLeadersDie` timed out in "the last calls". That wait also counted the reconnections of relocated workers,
  which never end, so it needed an instant without one among 2,000 workers. An independent model reviewer confirmed this with counters:
  no call was pending in the 120 s, and the gateways had closed 7,651 streams for the harness's 7,651 relocations. The harness now relocates no worker during that wait.
  The first change excluded reconnections from the wait, which would have hidden a gateway that keeps closing streams.
- `RestoreTest.restoredClusterEndsANodeWhoseLaterDiskLacksTheControlLeader` violated an invariant, because the node of the abandoned history replayed a slot move from its own log.
  That happened with 4 of 30 seeds. The invariants now skip its store writes up to the last index of its own logs, and none of the 30 seeds violates one.
  The first change skipped all of its writes, which would have hidden entries of the cluster that it applies to its diverged state.
