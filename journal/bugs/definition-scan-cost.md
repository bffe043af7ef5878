# Scans for deleted definitions slowed a large cluster

**Found by** an independent tester of the removal of definitions (first row) and the review that followed, before any release had the scans.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A deletion under load raised a node from 1.0 to 2.5 cores, and from 30 to 400 tables | Nearly each page took a snapshot, which flushes the write buffer | A snapshot serves all slots until the first slot boundary after 30 s |
| A scan that took over 6 minutes ran for more than a tenth of the time, as long as a deleted version had an instance | The delay was limited to an hour | The delay is at least 10 times the duration, and doubles up to 100 times |
| After an undecodable record, a snapshot stayed open and retained disk space | The stopped scan did not close it | It does |

**Cost.** A snapshot retains overwritten records for 30 s. A large cluster removes a definition later: with scans of 10 minutes, up to 19 hours after its last instance (calculated).

**Tests.** `ReferenceScannerTest`, the scan tests in the control module's `DeploymentTest`, and `scripts/operator/definition-scan-flushes-each-page.py`.

## A new control leader scanned again

The delay was in the control leader's memory, so each new leader scanned after 2 s and restarted the backoff. The metadata now has the last scan's duration, the backoff, and the elapsed delay in steps of a minute.
Without those steps, leaders that change more often than the delay would never scan. A new leader also continues a scan in progress, whose results the partitions repeat. The stored move epoch still discards it after any move.

**Cost.** One metadata version per minute while a deleted version waits for a scan. The field is optional.

**Tests.** `DeploymentTest.aNewControlLeaderKeepsTheScanDelay` and `theScanDelayElapsesAcrossControlLeaders`.
