# The snapshots for a new consumer filled a nearly full disk

**Found by** an independent test of 0.4.0.

**Symptom.** After the start of an export, the free space fell from 880 MiB to 0 in 30 s, and the node exited.

**Cause.** Only clients' requests checked the disk. The snapshots paused only at half of `--event-max-bytes`, twice the reserve, and a batch of 128 instances could be 50 MB.

**Fix.** A partition starts no snapshot while a replica's disk is nearly full, and runs four at a time, so that little follows the check. A nearly full disk closes the open segment of events, which is then deleted once it is read.
I rejected a margin above the reserve: the control group deletes read events early only for a nearly full disk, so snapshots that paused above it would have held their space for an hour.

**Cost.** On a disk that lacks the space for them, the snapshots and their deletion alternate, and new work is refused in between.

**Test.** `EventSimulationTest.snapshotsWaitWhileAFollowersDiskIsNearlyFull`, `HistoryRulesTest.nearlyFullDiskDeletesReadEventsOfTheOpenSegment`.
