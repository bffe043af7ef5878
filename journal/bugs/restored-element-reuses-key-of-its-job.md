# A restored element gives its job the key of a lost one (open)

**Found by** an independent test of restores. 0.4.0 has it too.

**Symptom.** At the restored point, a service task waited for its start listener, or had an incident of its input mapping. The old cluster then created its job.
The restored one ran the listener again, with another result, and created the job under the same key. The late completion of the lost job was accepted, and that of the new one got `NOT_FOUND`.

**Cause.** A job, like a user task, has the key of its element. [The fix for key blocks](restored-instances-reuse-job-keys.md) gives new keys only to new elements.

**Options.** None was built.

| Option | Outcome |
| --- | --- |
| Give the element a new key when it starts, or replace it by a copy | The point's key of that element is lost, which a restore promises to keep. A partition does not know whether work was lost, so each planned switch would do that too, and the history would show a termination that no client caused |
| Accept no result for such a job before its first lease | A stream leases it in the transaction that creates it, and the reported case completes it later. A job that is completed without an activation would be refused |
| Derive another key from the element's | A job from before the restore must keep its key, so the record must say which kind it is. Two restores of one point would derive the same key |
| A key of its own in the job's record, and the element's key in its key record | The fix. It adds two stored fields behind a feature level, and changes each place that takes one key for the other: leases, events, incidents, listings, repairs and user tasks |

A completion carries only the key. So the job needs another key, and either the element loses its own, or a stored format changes.

**Test.** `RestoredKeyTest.jobBehindAStartListenerGetsANewKey` is expected to fail.
