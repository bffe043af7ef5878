# A leadership returned before its replica had loaded the index bounds

**Found by** an independent test of 0.4.0.

**Symptom.** After a snapshot, the planned return of a leadership stalled calls for 646 to 1,022 ms instead of 140 ms.

**Cause.** The first pass over a new store takes up to 15 s, and the leadership returned after 5 s. The new leader finished the pass while calls waited.

**Fix.** A replica defers its preferred leadership until that pass has ended. Elections and other transfers do not wait.

**Cost.** A leadership can return up to about 10 s later.

**Test.** `LeaderRankTest.preferredLeadershipWaitsUntilItsReplicaIsReady`.
