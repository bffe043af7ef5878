# The oldest job starved while its instance kept receiving messages

**Found by** an independent model tester of client histories.

**Symptom.** An instance had a job, and took about 50 messages a second for a key in another partition. A worker got 300 younger jobs, and not this one.

**Cause.** A lease needs credit and a settled instance at once. Such an instance is settled only between two held inputs, and a backlog spends all credit on arrival.
The held job found no credit at its turn, returned to the backlog, and was held again with the next credit.

**Fix.** A held job that was requeued before keeps the credit that selected it, for up to 250 ms, and goes before the instance's other held inputs. It is leased at its turn.
A lease does not unsettle an instance, so the other inputs lose one transaction. Due timers still come first. In the script, 11, 19 and 11 jobs overtook it, against all 300 without the fix.

**Rejected without building.**

- Leasing from an unsettled instance would show its variables before its waits exist.
- Reserving credit at the first hold, or without a timeout, would let an unavailable partition delay the jobs of healthy instances.
- Holding the instance's inputs until credit arrives would make messages wait for workers.

**Cost.** A free worker waits for one step of the instance, at most 250 ms. A job can still be passed over repeatedly if its instance's steps follow each other without a gap and last much longer than that.

**Tests.** `BusyInstanceJobTest` and `scripts/history/busy-instance-starves-its-job.py`.
