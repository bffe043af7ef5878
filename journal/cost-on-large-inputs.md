# What 0.5.0 costs on small and large inputs

**Question.** The earlier comparisons ([first](cost-of-the-0.5.0-fixes.md), [second](cost-of-the-later-fixes.md)) sent only small messages at a high rate. Do the fixes slow single calls, large variables or deployments?

**Method.** 21c69a19 (0.4.0) and 376dbc2ed ran alternately, three times each, on a quiet machine of 32 cores, each with its own generator. Three nodes of 4 cores, 8 calls in flight:

```sh
bin/measure bench --case paths --size 1500,3000 --scale 0.05 --population 2000 --warm-up 5s
```

The table has the p50 in ms of each path's second pass, which runs compiled code. No run had a refusal, an election or a violation.

| Path | Input | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- |
| Publication, gRPC | 150 B | 2.1, 1.8, 1.5 | 1.6, 1.7, 1.8 |
| | 250 KB | 16.6, 14.5, 11.6 | 15.2, 12.8, 15.4 |
| Publication, REST | 150 B | 2.7, 2.5, 2.5 | 2.8, 2.9, 3.1 |
| | 250 KB | 14.3, 13.8, 12.2 | 15.8, 14.8, 15.5 |
| Message to job, same slot | 150 B | 3.0, 2.8, 2.9 | 3.1, 2.6, 2.9 |
| | 250 KB | 19.8, 18.7, 19.1 | 21.8, 18.2, 19.6 |
| Message to job, another slot | 150 B | 5.1, 5.3, 5.1 | 4.9, 4.9, 5.5 |
| | 250 KB | 32.2, 29.2, 27.0 | 32.1, 25.4, 32.0 |
| Deployment | 1 task | 43, 40, 42 | 42, 41, 41 |
| | 1,000 tasks | 127, 134, 132 | 127, 114, 131 |

**Result.** Publications over REST are slower in every run: their median by 0.4 ms (16%) with small variables, and by 1.7 ms (12%) with large ones. The cause is not known. The other paths are within the spread.
The paths of creations, results, polls and streams ran too, but I did not keep their figures.

## The last fixes

Stored token times and key records for waiting elements are on a message's path. 5422941e4 and 48ac34544 ran alternately in the same way, with two clusters at once on 16 cores each:

```sh
options="--warm-up 20s --duration 15s --verify-sample 2000"
TIERFLOW_HISTORY_LEVEL=elements bin/measure bench $options --scale 0.5 --population 50000
bin/measure bench $options --workload relay --rest --scale 0.3 --population 20000
```

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| gRPC, `shipment` at the level `elements`, 15,000 messages/s | CPU per message, µs | 402, 410, 400 | 406, 398, 416 |
| | Publication p99, ms | 46, 50, 33 | 45, 38, 40 |
| REST, `relay`, 9,000 messages/s | CPU per message, µs | 680, 652, 604 | 616, 594, 591 |
| | Publication p99, ms | 72, 75, 61 | 52, 46, 90 |

No cost shows beyond the spread. The first two runs of the older build waited 97 and 27 s for their virtual CPUs, and the others at most 6 s, so `relay` has not become faster. Large inputs were not timed again.
