# On full disks, the log does not cover a restart (open)

**Found by** [twenty kills on full disks](../peak-season.md#twenty-kills-on-full-disks).

**Symptom.** A restart of 6 s needed snapshots, for which there was no space. Each further kill then cost those partitions their majority.

**Cause.** The log takes half of the spare space, down to two segments, or 64 MiB. Garbage in the stores had used up that space. The growth of the garbage is not explained.

**Tried and undone.** The log kept a quarter of `min-free-disk`, 256 MiB by default. A second tester ran one node with 230 MiB to spare: after 600 instances of 500 kB, the log alone held the disk below `min-free-disk`,
and an empty cluster refused new work for good. 0.4.0 accepts all 2,000.

**Left to try.** Keep the minimum only for entries that an absent replica needs.
