# Job results filled a disk that already refused new work (open for small results)

**Found by** an independent model tester. 0.4.0 has it too, from lower rates.

**Symptom.** One node on 700 MiB, with `min-free-disk` 128 MiB. Completions replaced variables of 100 KB at about 40 MB/s, and the node exited with "No space left on device" after 12 s. Its live state was constant.

**Cause.** Job results are never refused, and flushes waited only for the number of runs. A nearly full disk reclaims garbage more slowly than that.

**Fix.** Flushes wait while half of `min-free-disk` is used and the newer runs exceed half of the rest, or while they would take the reserve beside running compactions. All stores with newer runs are then compacted.
A store whose last pass was incomplete and freed nothing does not count, so each wait ends, and deletions still reach a disk that is full of live records.
Writes wait behind the flushes once the buffers have their share of the disk, which should stop the log's growth too.

**Failed first.** A flag that the scheduler set every 100 ms came too late for a fast writer, so each schedule now grants an eighth of the free space.
The first version also stopped waiting after any incomplete pass, although that pass had freed space. In a test whose flushed files were an eighth of the reserve, the disk then filled; the committed test has the sixteenth of the default settings.

| Option | Verdict |
| --- | --- |
| Refuse large job results | Not built. It wastes finished work, and many small results create as much garbage |

**Cost.** In that state, calls wait for a pass, and the node can count as stalled. The script served 18,555 completions in 50 s of the 30,000 that it offers, with at least 16 MiB free.

**After the first fix.** The script still ended the node in one of three runs, after 13 s. That run began with 141 MiB free, the others with about 220, and they fell to 16 and 18 MiB.
A second independent model tester ended the node with another program's file that left 100 MiB of a reserve of 1 GiB.
Samples of each directory's size, four a second and of one run each, show two causes:

| Case | Log | State | Least free |
| --- | --- | --- | --- |
| Reserve of 128 MiB | Grows from 128 to 192 MiB, by whole segments | 378 MiB, then about 500 | 8 MiB |
| 100 MiB left by another program | Constant at 128 MiB, so the guess that it is always the log was wrong | Grows from 243 to 344 MiB | Exit code 70 |

In the second case the calls never waited. By reading, the buffers' budget is an eighth of `min-free-disk`, here more than the free space, and flushes stop waiting after a pass that frees nothing.

**Second fix.** A leader refuses the calls that can store variables while its disk has less than 256 MiB free, or half of `min-free-disk` if that is less.
In one run each, the first case kept 46 MiB free with 11,971 completions (12,193 without it). In the second the node kept running and served cancellations and queries, and refused every completion for the whole minute.
It did not protect a follower's disk, and it [stopped the small results that free space](exhausted-disk-stops-small-results.md).

**Third fix.** From feature level 5 a node announces its exhausted disk at its next sample, and every partition with a replica on it refuses such calls of over 1 KiB.
Three nodes, 6,000 results of 100 KB, one run each:

| Follower's disk | Before | After |
| --- | --- | --- |
| 100 MiB free of a reserve of 1 GiB | Exit code 70 | Runs, with 67 MiB free |
| 406 MiB in all, with a reserve of 256 MiB, and 9,000 results | Runs, with at least 51 MiB free | Half of the results are refused, with at least 88 MiB free. Small results end the instances, and creations are accepted again |

**Cost.** One follower's disk now stops the large results of all its partitions until it has space, is drained or is stopped. Those partitions already refused all new work.

**Remains.** Very many small results, timers, activations and the retry of an unanswered call still write. The disk can also fill with garbage in a store that sends a snapshot.

**Test.** `CompactionSpaceTest.overwritesWaitForTheCompactionsOfANearlyFullDisk`, `NearlyFullAnnouncementTest`, and the two `resultsOfJobsDoNotFill` tests of `FiniteDiskTest`, each of which was expected to fail before its fix.
`FiniteDiskTest.smallResultsOfJobsDoNotFillAnExhaustedDisk` is expected to fail.
`FullDiskTest.nodeOutlastsAnotherProgramThatFillsItsDisk` runs without a reserve, since the refusal would make its outcome a race.
