# The roofline for one message

## The limit

The unit costs were measured in isolation on an AMD EPYC VM. The ideal message is one unary call, one read and one write, well
batched, at 30,000 messages/s over three nodes.

| Step | Unit cost, us | Ideal message, us |
| --- | --- | --- |
| Unary gRPC call | 13 to 15 saturated; 37 to 40 at 30,000/s per server; 59 to 63 at 10,000/s | 37 |
| Forwarding, both ends, batched | 8 to 10 | 8 |
| Commit on three disks, 60 entries per batch | 14 to 15 | 14 |
| Read | 4.6 from a memtable, 9 from the block cache, 16 from the page cache, 80 from disk | 9 |
| Random write with compaction, per replica | 9 to 16 | 27 |
| FEEL and JSON | 4 | 4 |
| **Total** | | **99** |

A `shipment` message is more than that. With its share of jobs, creations and cross-slot steps it has about 1.15 calls, 1.8 reads and
2.4 mutations, and the engine takes about 28 us (`state-layout.md`). With reads from the page cache, the same unit costs give
43 + 9 + 14 + 29 + 65 + 28 = **188 us**. So 100 us needs less work per message, not only faster code.

## Measured

Microseconds per message over all three nodes, at scale 1 on 3 x 4 cores, from the threads' CPU times as `bin/measure` prints
them. The baseline column is the median of three runs; the others are single runs. The baseline ran on another VM, whose CPU
generation was not recorded, so `baseline.md` has the fair comparison. `docs/performance.md` has the commands.

| Thread | Baseline, 300,000 live, 12 s | 1 million live, 13 s | **3 million live, 5 minutes** | From the unit costs |
| --- | --- | --- | --- | --- |
| Event loop: routing, Raft, engine | 91 | 65 | **72** | 37 |
| gRPC | 44 | 34 | **41** | 43 |
| Reads | 34 | 23 | **33** | 29 |
| Compaction | 0 | 0 | **20** | 65 with the next two rows |
| Flush | 12 | 11 | **14** | |
| State writer | 46 | 8 | **8** | |
| Log writer | 10 | 10 | **11** | 14 |
| Collector, compiler, background | 9 | 8 | **7** | |
| **Whole processes** | 243 | 158 | **208** | 188 |

Short windows flatter the result by a quarter: compaction has not started, and fewer reads miss the cache. From 7,500 to 37,500
messages/s, the short windows fit 1.6 cores of fixed cost plus 113 us per message.

## What remains, largest first

1. **The event loop, 72 us.** It is about twice its estimate, and it limits throughput: the three loops are 85% busy at 37,500
   messages/s while half of the cores are idle. Spreading partitions over several loops would raise the limit without lowering
   the cost. Less parsing and allocation in the engine would lower it. Neither was tried here.
2. **State writes, 42 us.** Already below the unit cost of plain RocksDB puts. Compaction grows with the population and rewrites
   records that never change (`rocksdb-layout.md`).
3. **gRPC, 41 us.** At the library's unit cost. Only batched publishing avoids it.
4. **Reads, 33 us.** At the cost of the page cache. A state larger than memory would pay about 80 us per read instead of 16.
5. **The log, 11 us.** Fixed per batch: about a quarter of a core over all nodes, at any load.

## The tail

No 5-minute window met the p99 of 50 ms. At scale 1, 199 of 300 seconds did; the longest waits came in episodes of 20 to 30 s. Compaction
is the suspect, but the episodes were not matched with its times.

A wrong guess was that two clusters on separate cores of one VM would not disturb each other. Scale 0.75 beside a second
cluster had a p99 of 94 ms, against 63 ms for scale 1 alone, and that second cluster had 200 ms, against 35 ms in a short
window. The runs also differ in commit and VM, so the shared disk is only the likely cause. Repeat scale 0.75 alone first.
