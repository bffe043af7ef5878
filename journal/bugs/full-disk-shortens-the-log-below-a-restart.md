# On full disks, the log did not cover a restart (partly fixed)

**Found by** [twenty kills on full disks](../peak-season.md#twenty-kills-on-full-disks).

**Symptom.** A restart of 6 s needed snapshots, for which there was no space. Each further kill then cost those partitions their majority.

**Cause.** The log took half of the spare space, down to two segments, or 64 MiB. Garbage in the stores had used up that space.

**Fix.** The log keeps a quarter of `min-free-disk`, 256 MiB by default. By that run's rate, that is about 25 s. The run was not repeated, and the growth of the garbage is not explained.

**Cost.** A nearly full disk has up to 192 MiB less for the state.

**Test.** `LogRetentionTest.keepsItsMinimumOnAFullDisk`.
