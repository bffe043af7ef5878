# A nearly full disk did not free the space of cancelled instances (partly open)

**Found by** the project's own `FullDiskTest`, on a busy machine.

**Symptoms.** Both followed the cancellations on a disk of 160 MiB with `min-free-disk: 16MiB`. In 1 of 31 repeats the disk was still 87% full after 60 s,
while its free space went from 26 to 14 MiB and back each second. In one whole build, the node's connection closed.

**Cause.** A compaction step can only take some files whole, and those were larger than the free space. Fifty runs with a log of each step showed three kinds:

- A slot move clears its range in the target. That range deletion gives all later files of its run shared boundary keys, and RocksDB compacts such files only together.
  This applies to the default settings too, after a resize.
- A flush wrote one file of 16 MiB.
- A merge into level 0 wrote one file of any size.

The first symptom did not recur in those runs. A test of the store with such joined files never freed its space: the pass split each source file down to single records, and rewrote all joined files for each.
In 2 of the 50 runs a compaction met a completely full disk. A write of the log at that moment stops the node, which probably was the second symptom.

**Fix.**

- A flush omits the deletion of slots that have no record.
- Flushed files shrink with the disk, and files of level 0 keep to half of `min-free-disk`.
- Joined files count as one when a split is considered, and are rewritten once for all source files that fit.
- After a pass that skipped files, the next tries one merge of all runs, if a scan shows that the live records fit.
- A step no longer counts on deletions in newer runs, which it does not apply.

**Wrong guesses and failed attempts.** The oscillation looked like a compaction that is aborted and restarted. The smaller flushes alone made things worse, since merges into level 0
then wrote files of 25 MiB. Slowing a compaction down so that the abort comes in time failed: with records of 220 KB, RocksDB wrote on for over a second after the abort,
and 5 of 32 runs met a full disk.

**The test's change.** It expected a creation to succeed at once after the space was free. The node measures its disk every 200 ms, and the documents promise "within seconds".
The space now returns in one step, so 2 of 46 runs lost that race. The test allows 3 s, and also completes the new instance's job.

**Result.** 70 of 70 runs passed, four at a time on a busy machine. In one of them the free space still fell below 2 MiB for a moment.

**Open.** Slots that return to a partition before their earlier deletion was compacted still join files. If those exceed the free space, and the store's live records exceed half of it, their space stays used.
`FullCompactionTest.reclaimsHalfOfJoinedFilesThatExceedTheFreeSpace` is the expected failure.

**Tests.** `CompactionSpaceTest` (`ImportedSlots`, `IndivisibleStore`, `SmallDisk`), `FullCompactionTest`, `MergePolicyTest`.
