# On full disks, the log does not cover a restart

**Found by** [twenty kills on full disks](../peak-season.md#twenty-kills-on-full-disks). Three nodes on disks of 2,100 MiB [reproduced it](../garbage-bound.md#result).

**Symptom.** A restart of 6 s needed snapshots, for which there was no space. Each further kill then cost those partitions their majority.

**Cause.** The log takes half of the spare space, down to two segments. A large compaction reserves half of that space and then writes as much, and both counted against the log. So each one cut the log toward its minimum, although it returned more space than it took.
The write buffers shrank in the same way. [Garbage](garbage-outgrows-the-merges.md) had made the space short.

**Fix.** What compactions have reserved or written counts as spare for the log and the buffers.

**Cost.** None measured.

**Test.** `CompactionSpaceTest.compactionLeavesTheSpareSpaceOfTheLogUnchanged`. On disks that meet the sizing rule, 20 kills in 24 minutes needed no snapshot.

**Still open.** A node whose spare space and log together are less than twice the entries of an absence cannot cover it. On the small disks, the sixth kill still needed snapshots.
`LogRetentionTest.keepsTheEntriesOfAnAbsentReplicaThatFitTheSpareDiskSpace` is expected to fail.

| Minimum of log | Result |
| --- | --- |
| A quarter of `min-free-disk`, 256 MiB by default | Tried and undone. A second tester ran one node with 230 MiB to spare: after 600 instances of 500 kB, the log alone held the disk below `min-free-disk`, and an empty cluster refused new work for good |
| The same, only for an absent replica | Not built. The refusal would last as long as the absence, since it stops the writes that would make the log give up |
| The same, and never so much that it holds a refusal | Not built. It must leave the eighth of `min-free-disk` at which a node resumes, and a segment. By calculation it then gains 23% at most |
