# The index and exports showed a step before other slots had confirmed it

**Found by** an independent test of 0.4.0.

**Symptom.** While a key's partition was down, the events had a user task whose boundary message was not registered. A consumer that reacted with a message without a TTL lost it.

**Cause.** Responses, jobs and lists wait until an instance is settled. Events were written by the transaction that caused them.

**Fix.** From feature level 5, an instance with an undrained subscription keeps its events in its own record, which that transaction writes anyway. The transaction that settles it writes them as pages, with their original times.

| Option, neither built | Outcome |
| --- | --- |
| Mark the pages, and let each consumer wait | Changes the public stream, and every consumer needs a buffer |
| Hold any amount, in records of their own | The release of a multi-instance's events would itself take many transactions, during which the instance must stay unsettled |

**Cost.** The events of such a step are written twice.

**Open.** The events leave at once if they exceed 16 KiB, if the step takes several transactions without an undrained wait, if the same transaction has settled an earlier step, or if a new consumer takes a snapshot.

**Tests.** `ListedRecordTest.recordsNoEventOfAStepUntilItHasTakenEffect`. `recordsNoEventOfALargeStepUntilItHasTakenEffect` is expected to fail.
