# A stopped export paused the snapshots that the index needed

**Found by** an independent test of 0.4.0.

**Symptom.** All searches got 503 until the export's consumer was deleted.

**Cause.** The snapshots waited for the consumer of the last gap alone.

**Fix.** Each consumer's record has the end of its last gap. A partition continues while a consumer that keeps up still awaits its snapshots. A slower one may then expire, and is the only one that awaits the next snapshots.
A timeout for a stopped consumer was rejected: a database can need a minute for one checkpoint of snapshots, and would have got gaps for ever.

**Cost.** Two fields of the metadata, from feature level 5. Until an upgrade is finalized, the bug remains.

**Test.** `HistoryRulesTest.stoppedConsumerPausesNoSnapshotsThatAnotherOneAwaits`.
