# What the fixes of 0.5.0 cost on the request path

**Question.** The fixes add work to each publication and each completion. `ShipmentBenchmark` on a busy machine showed 15.4 to 16.5 µs of engine time per message before them, 17.4 to 20.1 µs after them, and 12% more allocation. Does a client see that?

**Method.** 21c69a19 (0.4.0) and f20c573d ran alternately, three times each, on an otherwise idle machine with 32 cores. Both used the generator of 0.4.0. Two clusters of three nodes ran at once, each on 16 cores:

```sh
options="--warm-up 24s --duration 15s --verify-sample 3000"
bin/measure bench $options --scale 1 --population 100000
bin/measure bench $options --workload nested --rest --scale 0.4 --population 20000
```

| Load | Figure | 0.4.0 | With the fixes |
| --- | --- | --- | --- |
| gRPC, `shipment`, 30,000 messages/s | Server CPU per message, µs | 197, 188, 184 | 193, 188, 189 |
| | Publication p50, ms | 11, 10, 10 | 10, 10, 10 |
| | Publication p99, ms | 117, 42, 43 | 46, 42, 52 |
| REST, `nested`, 12,000 messages/s | Server CPU per message, µs | 471, 451, 439 | 448, 439, 428 |
| | Publication p50, ms | 11, 10, 11 | 11, 10, 11 |
| | Publication p99, ms | 56, 29, 56 | 39, 72, 80 |

No run had a violation or an election. In the first run of 0.4.0, the CPUs waited 15 s for their host, and at most 1.2 s in the others.

**Result.** CPU and the median show no change. The engine is under a tenth of a message's CPU, so 2 µs is within the spread.
The REST p99 is undecided: it follows the generator's own lag, which was 17, 2 and 15 ms against 9, 23 and 25 ms.

**Not timed.** Large messages, the synced audit log, searches, the index's checksums, an export's catch-up, deployments, and a standby's lag, whose control leader now reads the archive a second time.
