# On a full disk, the newest deletions took effect last

**Found by** an independent model tester of the storage fixes: `scripts/operator/cancellations-leave-disk-full.py`.

**Symptom.** On a full disk of 1,200 MiB, half of the instances were cancelled. Four minutes later the node still refused creations.

**Cause.** A pass took only the oldest files of level 0 that fitted, and then rewrote the whole store. The deletions were in the newest of 16.

**Fix.** A pass moves all files that level 0 had at its start, in as many steps as needed, before it descends.
No other merge can run in that store meanwhile, so a snapshot transfer, which pauses a pass, ends it during that phase.
The tester also read that a skipped merge of all runs cleared the size of the deleted ranges; it no longer does. These two details have no test.

**Result.** In one run on a busy machine, creations were accepted after 60 s, with 237 MiB free instead of 95. The script expects 300 MiB by then, and still exits with 1.
Above about twice `min-free-disk`, compaction returns to its low rate, which probably explains the rest.

**Test.** `CompactionSpaceTest.nearlyFullDiskMovesAllOfLevelZeroBeforeItRewritesTheOldestRun`. Its first version passed without the fix, because an ordinary merge freed the 1 MiB that it awaited.
