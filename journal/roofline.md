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

Microseconds per message over all three nodes, on 3 x 4 cores, from the threads' CPU times as `bin/measure` prints
them. The baseline column is the median of three runs; the others are single runs. The baseline ran on another VM, whose CPU
generation was not recorded, so `baseline.md` has the fair comparison. `docs/performance.md` has the commands.

| Thread | Baseline, 30,000/s, 300,000 live, 12 s | One event loop, 30,000/s, 3 million live, 5 minutes | **`b16ee32`, 45,000/s, 1 million live, 5 minutes** | From the unit costs |
| --- | --- | --- | --- | --- |
| Event loops: routing, Raft, engine | 91 | 72 | **59** | 37 |
| gRPC | 44 | 41 | **36** | 43 |
| Reads | 34 | 33 | **26** | 29 |
| Compaction | 0 | 20 | **9** | 65 with the next two rows |
| Flush | 12 | 14 | **13** | |
| State writer | 46 | 8 | **8** | |
| Log writer | 10 | 11 | **9** | 14 |
| Collector, compiler, background | 9 | 7 | **3** | |
| **Whole processes** | 243 | 208 | **162** | 188 |

The last two measured columns differ in load and population too, so they do not isolate the changes; `event-loops.md`, `engine-cost.md`,
`gateway-wake-ups.md` and `rocksdb-layout.md` do. `shipment` is now below the estimate from its unit costs, and 60% above the ideal message.
`simple`, which is close to the ideal message, takes 106 us. The [JIT options](jit-and-failover.md) that shorten a failover came later and add to both.

## What remains, largest first

1. **The event loops, 59 us.** The engine takes about 15 us a message. The rest is routing, Raft, serialization and wake-ups.
2. **gRPC, 36 us.** At the library's unit cost, and mostly for the jobs, which the batch call does not cover.
3. **State writes, 30 us.** Half of the unit cost of plain RocksDB puts. Compaction grows with the population, to 33 us at
   20 million instances, and rewrites records that never change (`rocksdb-layout.md`).
4. **Reads, 26 us.** 41 us at 20 million instances, and 80 us with a state of three times the memory.
5. **The log, 9 us.** Fixed per batch.

On 48 nodes the marginal cost is the same 160 us, but each node adds 0.9 cores that do not depend on the load (`large-cluster.md`).

## The tail

With one event loop, no 5-minute window met the p99 of 50 ms. The slow episodes were [compactions that coincided](rocksdb-layout.md#slow-episodes).

A wrong guess was that two clusters on separate cores of one VM would not disturb each other. Scale 0.75 beside a second
cluster had a p99 of 94 ms, against 63 ms for scale 1 alone, and that second cluster had 200 ms, against 35 ms in a short
window. The runs also differ in commit and VM, so the shared disk is only the likely cause.
