# An exhausted disk stopped the results that would free it

**Found by** an independent test of [the refusal of job results](overwrites-fill-a-refusing-disk.md). No release has it.

**Symptom.** Another program left 200 MiB on one of three nodes. Its partitions refused completions without variables for as long as that lasted, and handed each job out up to ten times in 45 s. 0.4.0 completed all.

**Cause.** The refusal went by the command's type. No instance could end, except by a cancellation.

**Fix.** Only a request of over 1 KiB is refused. A smaller one writes about as much as the step that it causes, like a timer or a cancellation.

| Option | Verdict |
| --- | --- |
| Refuse only results that have variables | Not built. Most results have a few, so most instances could still not end |
| Refuse small results below a second, lower limit | Not built. It brings the same stop back, and the write buffers can exceed any such limit |
| A rate of large results in proportion to the free space | Not built. It would serve light loads, but needs every replica's free space and unflushed bytes at each leader |

**Cost.** Very many small results can fill the disk, as in 0.4.0. A job whose result is large still runs again after each timeout.

**Test.** `FiniteDiskTest.resultsOfJobsDoNotFillANearlyFullDiskAndAreAcceptedOnceItHasSpace` requires a small result to pass. Its refused variable update had 1 digit, and now has 1,200 bytes.
