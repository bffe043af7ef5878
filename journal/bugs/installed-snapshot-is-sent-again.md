# A snapshot that was installed was sent again

**Found by** a run of `SnapshotTest` with [aligned ticks](../node-cost.md), which was taken for a dependence on the schedule. Without them, seed 332 of the first 400 showed it too.

**Symptom.** On a lossy network, a follower installs a snapshot and at once receives a second one, although the leader's log had space for the entries that follow the first.

**Cause.** The leader repeats the last chunk until the follower's status shows the installation. A follower that has finished answers that repeat with an abort. If the abort arrives first, the transfer counts as failed,
and nothing retains the log until the second status after that. A trim in between deletes the entries that follow the snapshot.

**Fix.** When a transfer fails after its end was fixed, its peer takes over its retained index. The next snapshot releases that, as does the log's limit.

**Cost.** If a receiver dies at the very end of a transfer, the log grows for it as for any replica that is down.

**Test.** `SnapshotTest.logKeepsTheEntriesAfterASnapshotWhoseInstallationIsReportedLate`. The lossy test passes seeds 1 to 600.
