# Garbage grew faster than compactions reclaimed it

**Found by** [twenty kills on full disks](../peak-season.md#twenty-kills-on-full-disks).

**Symptom.** Under a steady load, the free space fell by 0.2 GB a minute until the disks were full.

**Cause.** The rate of compaction followed only the number of sorted runs, and ignored the garbage until the node was about to refuse work. A part of the growth was no garbage: the live state grows for an hour or more after a load begins.

**Fix.** [A bound on the garbage of all stores, and a rate that follows the flushes](../garbage-bound.md).

**Cost.** At 30,000 messages/s, merges write 1.4 bytes per flushed byte instead of 0.9. They also write more while a population is created.

**Test.** `CompactionSpaceTest.overwrittenRecordsOfAllStoresStayBelowTwoFifthsOfTheLiveOnes` and `CompactionPacerTest.reclaimsGarbageAtLeastAsFastAsFlushesCreateIt`.
