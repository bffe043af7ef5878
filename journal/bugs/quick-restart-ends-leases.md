# With `failed-node-lease`, a planned stop ran each long job twice

**Found by** an independent model tester of client histories.

**Symptom.** With the setting at 40 s, a node was ready 5 s after a SIGTERM had ended it. A job with a timeout of 10 minutes still went to a second worker after 40 to 50 s.

**Cause.** A lease names one run of a gateway, and that run stays silent. After a kill this is intended, because nobody knows which jobs reached a worker. A stopping gateway knows, but did not record it.

**Fix.** A stopping gateway already looks up each delivered job. That lookup now confirms the delivery, which removes the gateway from the lease and restores a shortened deadline. The stop waits until each was sent once, within its existing timeouts.
The only other use of that gateway id is to offer a lease again whose push may have been lost, which a delivered lease does not need. A return names the lease id, and still works.
A confirmation leaves the index key unchanged, so shortening reads the stored lease instead of trusting its scan.

**Rejected without building.** Letting the new process answer for the old one would keep the leases after a kill too. A timeout update would move the deadline by the gateway's clock error and by each retry.

**Cost.** One write per running job at a stop, also without the setting, and one read per shortened lease. No stored format changes. A lease whose partition is unavailable throughout the stop still ends early.

**Tests.** `DeliveryConfirmationTest`, `JobDispatchTest.switchKeepsAConfirmedLeaseUntilItsDeadline` and `scripts/history/quick-restart-ends-leases.py`.
