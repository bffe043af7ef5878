# Gateways return most leases during a backlog

**Found by** an independent test of 0.4.0: 64 workers got 2,000 jobs/s from 80 partitions, and one gateway returned 199,000 leases for 228,000 deliveries.

**Cause.** A poll for 32 jobs adds 32 to the credit, which is spread over the partitions, and ends with its first delivery. Only a lone poll waited for more. The other 31 jobs found no worker.
Without a backlog, a batch of new jobs was spread over all waiting polls, one job each, and the next partition's batch found none. Batches grow with the load.

**Fix.** During a backlog every poll waits up to 50 ms to fill. For 1 s after a job has found no worker, a poll takes as many new jobs as it can.

| `ReturnedJobsTest`, in virtual time | Before | After |
| --- | --- | --- |
| A backlog of 32 partitions and 8 workers: returns for 5,000 jobs; time | 17,057; 4.6 s | 975; 1.0 s |
| Batches of 8 new jobs and 40 workers: returns for 10,240 jobs | 8,640 | 1,200 |

Three real nodes at 7,200 `dispatch` messages/s returned 200 to 900 leases a second each, and now 5 to 180.

**Not built.** Waiting to fill also after a return: an occasional return would add 50 ms to the jobs of the next second.

**Cost.** While any partition has a backlog, a job can wait 50 ms at its gateway, and for its timeout if that node is killed then.
