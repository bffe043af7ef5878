# An export skipped events after a restore of all disks

- **Found by** a test that restored every data directory beside a running export: 71 of 160 new instances never appeared, and there was no gap.
- **Cause.** The cluster keeps its id and repeats its checkpoints, so the reader skipped pages up to the old cursor. The tests restored only backups, which change the id.
- **First fix.** A cursor beyond the cluster's checkpoint made it jump 1,000 checkpoints past that cursor and restart the events. A consumer that returned after the checkpoint had passed its cursor still got no gap.
  An export whose cursor was restored with the cluster got new events under old ids, which its readers dropped as repeats.
- **Fix.** The cursor names a timeline, and each control leader skips the checkpoint to the clock. See [the lineage](../event-lineage.md). The margin is deleted.
- **Test.** `EventSimulationTest.lateConsumerLearnsOfARestoreOfAllDisks`, and the rule removals `events-cursor-lineage` and `events-checkpoint-skip`.
