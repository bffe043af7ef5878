# After a clock was behind, `restore --time` loaded later work

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** A backup and records with times two hours early were taken for the newest up to the requested time.

**Cause.** The control leader used its own clock without an agreement, and both searches assumed that times never decrease.

**Fix.** The time of every cut lies within the times at which the partitions ended it. If all clocks step back, times still decrease: from level 5 each record names the last such step, the search bisects between the steps, and it takes the latest time up to the limit among all backups. Clamping to the previous time would keep an accepted error for as long as its size, and a gap at each step would make the standby reload.

**Cost.** A search by time reads all earlier manifests of the cluster. A time that two points really have stays ambiguous.

**Test.** `ArchiveClockTest.timeSelectsItsPointAfterAClockError`.
