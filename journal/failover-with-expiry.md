# A failover while messages expire

**Problem.** With 5 million instances at scale 0.66, a kill stalled clients for 438 ms in the median while messages expired, and for 182 ms before that. [Nobody had traced it](node-return.md#result).

## The trace

Three nodes and the generator shared five cores of a busy machine, with 300,000 instances at scale 0.25. A patched generator gave messages a TTL of one minute, so that expiry was steady after three.
That shows what a new leader does, but not what it costs at the real size. A patch logged each scan of a term's first 700 ms, and the JVM its deoptimizations.

| In one kill, for each of five new leaders | Slots | CPU, ms | Calls wait for it |
| --- | --- | --- | --- |
| The inherited outbox | 0 to 2 | Under 1 | Yes, those to other slots |
| Leases | 12 to 24 | 1 to 3 | Only jobs whose push was lost |
| **Due tasks** | **2, 2, 3, 79 and 452** of 1,024 | Up to 43 | No, but it takes a core, and the store's monitor for each 128 slots |

In the outage itself, about 14 slots of the whole cluster became due. Nothing else in the profile depends on expiry. `shipment` has no instance whose inputs wait for the scan of its timers.

## Causes and changes

**1. The followers' index bounds fell behind the expiry.** Deletions are aligned to a period of 120 s by slot, so they pass over 136 consecutive slots a second, all in one group. A loop refreshed 80 [bounds](index-bounds.md) a second, and its groups took turns.
At 5 million instances a seek costs about 0.2 ms, by the [earlier profile](tail-at-five-million.md#not-adopted). That agrees with the 0.2 to 0.5 cores for a second that a survivor's background pool used only with expiry.

| Option | Verdict |
| --- | --- |
| 32 seeks per step instead of 8 | Written, and dropped unmeasured. Cancelled timers and busy lease indexes use up any budget, and the 8 already took 3 to 5% of a node's CPU at 250,000 messages/s |
| Delay a new leader's scans | Timers would fire late, which is why that delay was removed |
| **Up to 16 seeks per step for due tasks whose bound is in the past, and 2 for all other bounds** | Chosen. Each slot still costs one seek per period |

With the same load, ten new leaders in two kills then scanned **2 to 5 slots each**, in at most 1 ms.
`IndexBoundsTest.boundsKeepUpWithExpiryBesideCancelledTimers` leaves no overdue bound with 1.15 seeks per expired slot. Without expiry, the refresh takes at most a quarter of its former seeks.
The cost: with timers that fire in most slots all the time, it takes up to 18 seeks per step instead of 8. After a burst, the bounds of leases and outboxes are exact again four times later.

**2. The outbox's scan ignored its bound**, and began at the slot's first tombstone. It now starts at the bound. At this size no gain was measurable.

**3. C2 discarded hot methods at the first use of a class.** Trap limits of 0 do not cover that. It happened to `Retention.prepareForSave` at the first expiry task, and to `Replica.executeEffect`, `Replica.onMessage`, `PeerReplicator.sendEntries` and `Peer.flushQueue` on the leaders when a node returned.
The warm-up now first initializes the 4,300 classes of the request path, in 2 s without the AOT cache.

| Deoptimizations of Tierflow's C2 code on each of two survivors, after the warm-up | Uninitialized | Unloaded |
| --- | --- | --- |
| Before, in 16 minutes, with three returns | 9, 11 | 12, 17 |
| After, in 12 minutes with three returns | 3, 2 | 5, 4 |

**I had expected both columns to be 0.** A program of five lines showed why not: C2 calls a class unloaded until the *caller's* constant pool has resolved it. Resolving all entries through `jdk.internal.reflect.ConstantPool` removed that trap.
It was not adopted, because it needs the JDK's internals, and makes C2 compile yet more cold branches.

## What remains

None of these changes was timed by itself from end to end: kills differ by more than any of them can gain. In the 22 s in which a returning node warmed up, its compilers, its synthetic load and its first pass over the index bounds took 2 to 2.6 cores.
The sampled calls above 50 ms then waited for commits and for other slots, and never in an engine's queue. On five shared cores, that says little about separate machines.
