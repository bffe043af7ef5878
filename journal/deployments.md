# Deployments on disk, installed in steps

## Problem

Both faults were reproduced on release 0.1.0 with three nodes.

- 1,000 small processes with one start message (397 KB) were never installed, and blocked all later deployments. The
  installer rewrote the name's subscription record once per process, and the transaction counted every overwritten put.
- Version 310 of a 3 MB model ended two nodes with `OutOfMemoryError`, and the third after a restart.

## Memory

The contents were in five places: the metadata, the control leader's registry, the compiler cache's keys, each partition's
record cache, and the graphs that two per-partition caches pinned.

| Decision | Alternative, and why not |
| --- | --- |
| The metadata has summaries; contents are read from the existing per-deployment files | Reading them from the control group would put it on the path of creations |
| One node-wide cache with a byte budget; per-partition caches hold weak references | A budget per partition counts a shared graph once per partition, and gives each of 256 partitions too little |
| A parked command pins what it waited for | Otherwise a step that needs more than the budget never finishes |
| The compiler thread reads a resource from the store itself | Through the record cache, 300 requests for 300 versions pin 900 MB |
| The partitions of a loop share 4 MiB for installations | 85 leaders on a node would each hold a copy of the same 4 MB |

The size of the XML does not bound a graph: one 60 KB correlation key that 1,000 processes refer to is compiled 1,000
times. `CompiledSize` estimates from the document before compiling. Measured heap against the estimate:

| Model | XML | Heap | Estimate |
| --- | --- | --- | --- |
| `shipment` | 4.5 KB | 5.8 KB | 11 KB |
| 3,000 script tasks | 385 KB | 1.6 MB | 5.0 MB |
| Lists of references, contexts or calls | 61 to 73 KB | 2.2 to 2.7 MB | 7.9 to 9.5 MB |

The directories of the crashed cluster opened with the new code. After it was filled to the 1 GiB limit and an instance
of each version was created, the nodes used 44 to 50 MB of heap after a collection.

100 versions whose graphs need about 1.2 GB together all ran at once, with the right results, on a node with a 1 GiB heap.
Filling three nodes to the limit beside 300 `shipment` messages/s caused no election. The publication p99 was 113 ms over
the whole run, on a machine whose load average was 116 to 165 on 32 cores, so it is no measure of the product. An earlier
run on that machine, with 128 MiB of log retention, had 17 election starts; its logs were not kept, and the cause is unknown.

## Steps

Publishing each resource in its own step would let a new parent call an old child. So resources are stored first, where
nothing refers to them, and one last step publishes all definitions. Limits at the gateway and in the control group
bound that step before the commit. A limit per start name alone was not enough: one process can share hundreds of names
with other processes, so the bound is on all subscriptions together.

A first version refused deployments for good while a disk was nearly full. The simulator's workload failed on it in 2 of
48 seeds, rightly: the condition is temporary, so the answer is now retryable.

Once the 1,000 processes were installed, their message took 7 to 9.5 s on a cold partition and 0.5 to 0.7 s on a warm one,
on a heavily loaded machine. Each missing definition restarted the transaction after all earlier starts. The definitions
are now loaded before the first start, which makes a restart cheap. They still load one after another, and the cold
latency on that machine did not improve. All starts remain one transaction, and such a message costs 0.2 to 1.4 s of
CPU in total, hence the limit of 1,000.

## Deletion

A deletion is an entry in the sequence of deployments, so it inherits their order, acknowledgement and handoff rule. It
removes the records by which an instance starts, and keeps the definition. Version 1 still places idempotent creations.

The contents are [reclaimed](bugs/deleted-deployments.md) once two scans have found no reference in any slot. That can take as long as the last
instance, so the 1 GiB limit counts only undeleted resources, and a nearly full disk stops further deployments.
