# The index and exports show a step before other slots have confirmed it

**Open.** Found by an independent test of 0.4.0, which documents it.

**Symptom.** While a key's partition was down, the events had a user task whose boundary message was not registered. A consumer that reacted with a message without a TTL lost it.

**Cause.** Responses, jobs and lists wait until an instance is settled. Events are written by the transaction that causes them.

| Option | Outcome |
| --- | --- |
| Keep up to 16 KiB of a step's events in its instance, until that is settled | Built in 302ab78a9, and undone: [`completeUntil` passed those events](complete-until-precedes-held-events.md) |
| The same, and hold `completeUntil` at the oldest held event | Not built. The oldest held event must survive a failover, so each step with a remote wait would write and delete a marker. Left to try |
| The same, with the purge watermark as that bound | Not built. It lags by about 10 s, and a long timer step or a signal holds it for minutes, so `completeUntil` would too |
| Mark the pages, and let each consumer wait | Not built. Changes the public stream, and every consumer needs a buffer |
| Hold any amount, in records of their own | Not built. The release of a multi-instance's events would itself take many transactions, during which the instance must stay unsettled |
| Store nothing, and let a leader withhold its pages from the first unsettled step on | Not built. A reader's position is one sequence per partition, so one blocked instance would stop the events of all others, and any partition's outage every export. After a failover, the leader would have to find the first such page again |

**Test.** `ListedRecordTest.recordsNoEventOfAStepUntilItHasTakenEffect` is expected to fail.
