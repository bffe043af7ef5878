# A partition without a leader blocked large calls and queries to the others

**Found by** an independent model tester, from reading the code.

**Symptom.** After 40 calls of 3 MiB to a partition without a leader, the node refused all large calls. Queries of large instances waited for the timeouts of earlier ones whose partition had stopped.

**Cause.** Each kind had one queue for all partitions. A call without a leader occupied its turn for 500 ms, and a query until its timeout.

**Fix.** A large call whose partition does not serve at its turn moves to a second queue with the same limits. A running query does not count while its partition does not serve, and a waiting one becomes a small query again.
Starting such calls at once was rejected, because all of them would reach a new or slow leader together.

**Cost.** Up to 48 MiB more of waiting calls during an outage, and twice the rate of large calls just after it. Each recovering partition can have two more large queries in flight.

**Limit.** Partitions without a leader share the second queue, so a long outage of one can delay or refuse the large calls that meet another's election.

**Test.** `LargeCallIsolationTest`.
