# Overlapping searches let the index's log grow without bound

**Found by** the model that wrote the index, by reading. It was never reachable.

**Symptom.** While one search always began before the previous one ended, SQLite's log kept growing, at the writer's full rate.

**Cause.** The log restarts only when no reader uses it. The timeout limits one search, but not a sequence of them.

**Fix.** Above twice the checkpoint size, the writer runs a checkpoint that waits for the running searches.

**Test.** `SqliteFileSizeTest.boundsTheLogWhileSearchesOverlap`.
