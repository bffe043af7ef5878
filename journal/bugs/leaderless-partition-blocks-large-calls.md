# A partition without a leader blocked large calls and queries to the others

**Found by** an independent model tester, from reading the code.

**Symptom.** After 40 calls of 3 MiB to a partition without a leader, the node refused all large calls. Queries of large instances waited for the timeouts of earlier ones whose partition had stopped.

**Cause.** Each kind had one queue for all partitions. A call without a leader occupied its turn for 500 ms, and a query until its timeout.

**Fix.** A large call whose partition does not serve at its turn moves to a second queue with the same limits. A running query does not count while its partition does not serve, and a waiting one becomes a small query again.
Starting such calls at once was rejected, because all of them would reach a new or slow leader together.

**Cost.** Up to 48 MiB more of waiting calls during an outage, and twice the rate of large calls just after it. Each recovering partition can have two more large queries in flight.

**Second fix.** Partitions without a leader share the second queue. A large call that met a short election therefore waited behind all calls of a stopped partition, for up to 8 s.
In that queue, the calls whose partition serves again now go first, so they wait for at most one turn of 500 ms. A model found this by reading the code; it was shown with a fake cluster, not on real processes.

**Third fix.** While 48 MiB waited for a stopped partition, a large call that met another's election was refused. A queue per partition would need a memory limit that does not grow with their number.
The full queue now refuses the newest calls of the partition with the most waiting bytes instead, until the shares are equal. Those calls were never sent, but their refusal comes after a wait.

**Test.** `LargeCallIsolationTest`.
