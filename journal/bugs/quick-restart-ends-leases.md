# With `failed-node-lease`, a planned stop ran each long job twice

**Found by** an independent model tester of client histories.

**Symptom.** With the setting at 40 s, a node was ready 5 s after a SIGTERM had ended it. A job with a timeout of 10 minutes still went to a second worker after 40 to 50 s.

**Cause.** A lease names one run of a gateway, and that run stays silent. After a kill this is intended, because nobody knows which jobs reached a worker. A stopping gateway knows, but did not record it.

**Fix.** A stopping gateway already looks up each delivered job. That lookup now confirms the delivery, which removes the gateway from the lease and restores a shortened deadline. The stop waits until each was sent once, within its existing timeouts.
The only other use of that gateway id is to offer a lease again whose push may have been lost, which a delivered lease does not need. A return names the lease id, and still works.
A confirmation leaves the index key unchanged, so shortening reads the stored lease instead of trusting its scan.

**Rejected without building.** Letting the new process answer for the old one would keep the leases after a kill too. A timeout update would move the deadline by the gateway's clock error and by each retry.

**Cost.** One write per running job at a stop, also without the setting, and one read per shortened lease. No stored format changes.

**Tests.** `DeliveryConfirmationTest`, `JobDispatchTest.switchKeepsAConfirmedLeaseUntilItsDeadline` and `scripts/history/quick-restart-ends-leases.py`.

## The same when all nodes stop together

**Found by** a model, from reading the code.

**Symptom.** All three nodes got SIGTERM while one had delivered 300 jobs. After the start, 125, 0 and 150 of them went to a second worker in three rounds.

**Cause.** The nodes without jobs exit within half a second, so the partitions lose their quorum before the confirmations are committed.

**Fix.** The stopping node writes its unconfirmed deliveries to a file, and its next process confirms them.

| Option | Why not |
| --- | --- |
| Stopping nodes wait for each other | It misses nodes that are stopped one after another |
| Shorten no lease after a full start | The setting would have no effect after a kill of all nodes, or of a sole one |

**Limit.** The leases still end if the node confirms them later than `failed-node-lease` after their partition has returned.

**Tests.** `DeliveryConfirmationTest.laterProcessConfirmsTheDeliveriesOfAStopWithoutLeader`, `PlannedStopTest` and `scripts/history/full-stop-ends-leases.py`.
