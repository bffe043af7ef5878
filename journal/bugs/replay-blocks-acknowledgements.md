# A restarted replica acknowledged nothing until it had replayed its log

**Found by** the timeline of [a restart that costs groups their majority](../restart-time.md).

**How it showed.** All replicas of the restarted node were admitted after 1.8 s, and the survivor led all groups 0.1 s later. Six of its 16 engines started only 0.5 to 2.3 s after that.

**Cause.** A follower asks its leader to pause when more than 16,384 committed entries are unapplied. After a kill, those include all that the store had not flushed.
The leader then did not even send its term's first entry.

**Fix.** The entries that were in the log at the start do not count, if the store is intact. While they are replayed, newer committed entries leave the heap, as they do with a damaged store.
The limit on the newer ones is unchanged.

**Cost.** The entries that arrive during a replay are read from the disk once. Each restart lets a replica with a stalled store take one more backlog.

**Test.** `ReplicaMemoryTest.restartedFollowerAcknowledgesEntriesWhileItReplaysItsLog`.
