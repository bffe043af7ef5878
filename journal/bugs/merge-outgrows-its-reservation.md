# A merge could outgrow the space that it had reserved

**Found by** an independent model tester, from reading the compression of blocks. No release has it.

**Symptom.** Eight runs of under 2 MiB together, each of which repeats one value, merge into 10 MiB. With 8 MiB free, the merge filled the test's volume.
The periodic check of the free space aborts such a merge within 100 ms, and the same merge then starts again, so the store would gather runs until its flushes stop.

**Cause.** A merge reserves the size of its inputs. With compressed blocks that is no bound: the merge can separate equal values that shared a block.

**Fix.** A merge fails once it has written the space that was available at its start, which excludes other reservations and the reserve of the log. After any failure, the store aims at half of the failed size until it has nothing left to start.

| Option | Verdict |
| --- | --- |
| Reserve the plain size | Not built. A table that is compressed a hundredfold would never fit a nearly full disk |
| Extend the reservation as the output grows | Not built. A compaction may take half of what is free, so repeated extensions approach a full disk |
| Keep the halved size only for the next attempt | Not built. That attempt is the conditional merge, which is skipped, and the failed merge would follow again |

The check of the conditional merge compared the live records' plain size with the space for compressed tables, and so skipped merges that fit. It now builds and compresses the blocks, without writing them.

**Cost.** That check compresses what it reads; it runs only after an incomplete pass.

**Remains.** The merges that RocksDB writes itself, into level 0 or under an open snapshot, have only the periodic check and the halved repeat.

**Tests.** `CompactionSpaceTest.mergeThatOutgrowsItsInputsKeepsToTheFreeSpaceAndIsRepeatedInParts`, `CompressedTablesTest.conditionalMergeRunsIfItsOutputFits`.
