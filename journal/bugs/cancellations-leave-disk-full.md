# On a full disk, the newest deletions took effect last

**Found by** an independent model tester of the storage fixes: `scripts/operator/cancellations-leave-disk-full.py`.

**Symptom.** On a full disk of 1,200 MiB, half of the instances were cancelled. Four minutes later the node still refused creations.

**Cause.** A pass took only the oldest files of level 0 that fitted, and then rewrote the whole store. The deletions were in the newest of 16.

**Fix.** A pass moves all files that level 0 had at its start, in as many steps as needed, before it descends.
No other merge can run in that store meanwhile, so a snapshot transfer, which pauses a pass, ends it during that phase.
The tester also read that a skipped merge of all runs cleared the size of the deleted ranges; it no longer does. `StoreCompactorTest` has a test for each.

**Result.** In one run on a busy machine, creations were accepted after 60 s, with 237 MiB free instead of 95. The script expects 300 MiB by then, and still exits with 1.

**Test.** `CompactionSpaceTest.nearlyFullDiskMovesAllOfLevelZeroBeforeItRewritesTheOldestRun`. Its first version passed without the fix, because an ordinary merge freed the 1 MiB that it awaited.

## Open

The sizes of the files over time, and RocksDB's log of each step, show two causes. The write-ahead log held 16 to 32 MiB, and RocksDB's `LOG` files up to 10 MiB of their limit of 32.

**The pass is slow.** In the script, creations were accepted after about 40 s, 217 MiB were free after 60 s, and 300 MiB after 110 s. Compaction ran throughout.

- Once no level is free below level 1, each merge out of level 0 is followed by a rewrite of level 2, which holds all earlier ones. Moving 22 files thus read 3.3 GiB and took 78 s, and the deletions came last.
- Above about twice `min-free-disk`, the rate falls from 96 to 24 MiB/s, which counts reads and writes.
- Deletions that arrive during a pass wait for the next. With three nodes of 300 MiB and `min-free-disk: 16MiB`, two stayed nearly full for over 40 s after all instances were cancelled.
  One of them was seen to rewrite its whole store meanwhile, in 260 steps that freed nothing. Restarting a pass for new deletions could keep it from ever reaching the oldest run.

Keeping the high rate for the whole pass would take CPU from a node that serves again. Another order of steps would change the part that `FullDiskTest` showed to be fragile. None of these was tried.
`StoreCompactorTest.passReadsEachRecordAtMostOncePerLevel` is the expected failure.

**No further pass starts.** Three nodes with 300 MiB each, one partition and variables of 13 KB were filled, and all 24,000 instances cancelled.
One node then kept 66 MiB of tables and another 39. In a second run, 7 to 16 MiB were still there after 6 idle minutes.

`TableLayout.estimateDeletedBytes` gives each deletion the mean size of a record. The tables with 66 MiB had 61,215 records, of which 41,741 were small responses kept for retries.
The three records of each of the 6,489 instances that were cancelled last thus counted as 32% of the store, just below the third that starts a pass, and were 95% of it.
The expiry of the responses was expected to start a pass, and did not.

A node that refuses work tolerates no deletion at all, so this cannot prolong refusals. A fix needs the sizes of the deleted records, for example from sampled reads at each flush, and was not tried.
`StoreCompactorTest.deletionOfLargeRecordsAmongManySmallOnesStartsACompaction` is the expected failure.
