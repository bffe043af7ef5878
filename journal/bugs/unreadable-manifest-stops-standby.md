# One unreadable manifest or record stopped a standby

**Found by** an independent test of [the fix for log objects](unreadable-object-counts-as-outage.md). 0.4.0 has the bug.

**Symptom.** The store answered 500 for one manifest, or for one record of the archive. The standby stopped following, ignored a newer backup, and could not be promoted.

**Cause.** The search for a backup and the scan of the records were one call, which was repeated until all its reads succeeded. An unreadable object of a backup blocked that search too. The partitions and the import of deployments took a file that became unreadable after its check for an outage.

**Fix.**

- The search passes a backup with a failed read, and takes the next older one.
- The scan ends before a record whose read fails. That read joins the check of the objects, which tells an unreadable file from an outage.
- The loaders of a standby make the same distinction, so a newer backup replaces their file. The comparison of two failing reports ignores their text, which can have a request's id.

A promotion still gives up nothing that the store may have: it does not end before an unreadable record, nor before an obstacle while a backup is unreadable.
The newest manifest also told expired records from the archive's end. Without it, the listing of the records does.

**Cost.** While a backup is unreadable, each search lists the records, every 10 s.

**What remains.** A promotion waits while the archive's newest record is unreadable, because that states whether the primary has a lease.

**Test.** In `StandbyDamageTest`, the six tests with "Unreadable" in their names. Four cases failed without the fix; the others guard against an early end of a promotion.
