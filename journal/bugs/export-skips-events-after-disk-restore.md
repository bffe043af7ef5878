# An export skipped events after a restore of all disks

- **Found by** a test that restored every data directory beside a running export: 71 of 160 new instances never appeared, and there was no gap.
- **Cause.** The cluster keeps its id and repeats its checkpoints, so the reader skipped pages up to the old cursor. The tests restored only backups, which change the id.
- **Fix.** A node that gets a cursor beyond its checkpoint asks the control group. If that is behind too, it raises the checkpoint beyond the cursor and restarts the events. Ids keep increasing, and the gap's snapshots repair the state.
- **Remaining.** A consumer that first returns after the checkpoint has passed its cursor gets no gap. Detecting that needs an epoch in the cursor, like PostgreSQL's timeline.
