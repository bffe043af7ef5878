# RocksDB prints "unexpected exception" after a replica's removal (harmless)

**Found by** a model tester, once, in a node's output: `RocksDBExceptionJni::ThrowNew/StatusJni - Error: unexpected exception!`.

**Cause.** Dropping a column family ends its running compaction with the status "column family dropped". The Java binding has no code for that status,
so its native part prints this line, and the call throws `IllegalArgumentException`. `RocksStore.callIfOpen` expects that for a deleted store, and for no other.

**Not changed.** The line goes from native code to standard error. Avoiding it would make a removal wait for a whole compaction.
The binding's `CompactionOptions` also has no way to cancel the compaction first. Two resizes and six kills on three nodes did not print the line.

**Test.** `DeletionDuringCompactionTest` prints the line if its deletion precedes the end of the compaction. No exception escapes, and another store stays writable and survives a restart.
