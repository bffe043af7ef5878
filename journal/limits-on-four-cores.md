# Disk, overload and return on four cores

One run each, of three nodes with six partitions and a `log-retention` of 256 MiB, on a loaded machine. Only large differences mean anything.

## Disks of the sizing rule

`shipment` at 1,500 messages/s, 100,000 instances, a TTL of 5 minutes and no index, on disks of 1,274 MiB with a `min-free-disk` of 256 MiB.
In 31 minutes with 20 kills there was no snapshot and no violation, and 60 refusals. Free space fell from 940 to about 800 MiB in 10 minutes, and by about 30 MiB in the next 20, while events of one hour accumulated. Its minimum was 707 MiB.

## Three times the capacity

The nodes shared two cores, and the generator had two. Clients retried for 300 s, and one node was killed for 10 s. It returned by snapshots. The capacities are from steps of 8 to 10 s.

| | Capacity | Result | Checker |
| --- | --- | --- | --- |
| `shipment` | 13,000 messages/s | A mean goodput of 12,100; 6,200 to 10,600 for 90 s after the kill | No violation |
| `relay`, TTL of 5 minutes | 4,000 messages/s, 2,100 to 2,500 jobs/s | 8,500 acknowledged messages and 1,540 jobs a second; jobs waited for up to 411 s | 17,750 `LOST_MESSAGE`, 193,739 `MISSING_JOB` |
| `relay`, TTL of 2 hours, beside builds | The same | 7,200 and 2,035; jobs waited for up to 418 s | No violation |

The violations are most likely messages that expired in the [backlog](held-calls-and-credit.md#remains): only the TTL differed between the two runs, and no single message was traced.
The first run's cluster was also stopped by mistake, after its checker had stood still for 45 s.
All elections after the kills were handovers. In the last run the returned node was degraded once, and gave two leaderships back for 11 s.

## Return at 60%

`dispatch` at 2,900 of about 4,800 messages/s with 150,000 instances, `--request-timeout 2s --retry-interval 0s`. After a kill and a restart there was no refusal, no error and no violation.
The longest wait was 1.6 s, and the lowest goodput in 4 s was 87% of the demand. The capacity was measured on cold nodes, so the load may have been below 60%.
