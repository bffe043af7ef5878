# A clock that was ahead deleted the archive's points

**Found by** an independent test of the first 0.5.0 build.

**Symptom.** With one of three clocks two days ahead and another node restarting, or all ahead for 10 s, the log before the newest backup was deleted.

**Cause.** Without an agreement the control leader used its own clock, and the expiry subtracted the retention from an unverified time.

**Fix.** The control leader continues the last agreed time instead. The expiry counts from the newest record, whose time is the partitions'. A backup replaces the log before it only if no older one is within the retention, which covers a backup from clocks that were behind.

**Cost.** None. A step of all clocks still makes a backup due, and its return another.

**Test.** `ArchiveClockTest.timeSelectsItsPointAfterAClockError`.
