# A partition leader's work per message

## Problem

Three nodes spent 206 to 262 us and allocated 59 KB per `shipment` message, and both were to be halved. On one node at 15,000 messages/s, the leader's part
(engine, overlay, compression and effects) was 57 of 124 us and 34.5 of 50 KB. No method had more than 3% of it.

`LeaderBenchmark` runs that part alone, with the real `PartitionHost` and stand-ins for Raft and the store. It allocates within 3% of the node.

**Times here are weak evidence.** All machines were shared virtual ones: the same benchmark took 31 to 71 us, depending on the host's other load. Only variants
that ran at the same time are compared. Allocation and the shares within one profile repeat well.

## Roofline

Three nodes of 4 cores, 30,000 messages/s, 4 million live, after the changes to allocation. One profile of 14 s, in us per message over all nodes, of 270 in all.
The limits are estimates for this design: its bytes, system calls and cache misses, at about 100 ns per miss.

| Stage | Measured | Limit | What sets the limit |
| --- | --- | --- | --- |
| Decoding and encoding records | 15 | 2 | 1.5 mailboxes of 650 bytes, each way |
| Steps, FEEL, correlation, jobs | 44 | 8 | 1.5 transactions, about 8 steps and 5 expressions |
| Commit to the overlay; outbox, holds and due indexes | 7 | 2 | 2.9 mutations |
| Compression | 7 | 2.5 | LZ4 at 2.2 ns per byte |
| Table reads | 23 | 7 | 1.5 reads with two system calls, 4 KiB copied, and a miss per run's filter and per index level |
| State writer | 9 | 3 | 8.7 mutations over three replicas, three misses each |
| Flush; compaction | 13; 17 | 5; 8 | 3.3 KB written once, and merged about twice |
| Collector | 3 | 1 | Survivors |
| **Sum** | **138** | **39** | |

**The gap is in no one place, and it was not closed.** A third less allocation gained only 4 to 10% of the leader's time. The guess that allocation evicts the
caches, and so causes most of the time, was wrong: a young generation of 32 MiB, which fits the last cache, changed nothing either. What is left behaves like
the cost of running much code once: each option that shrinks the code gains, and a busy host doubles the time. Without hardware counters, that is an inference.

## Allocation

Bytes per message, from `LeaderBenchmark 150 40` and, within a commit, from its allocation profile. They fell from 33,800 to 22,700.
Records and mutations are unchanged, byte for byte.

| Change | Saved bytes |
| --- | --- |
| Values are decoded from their own array, and compressed into a reused one | 3,000 |
| An instance, its variables and the channels are written directly to the mailbox's array | About 1,400 |
| `DetailsSummary`: an element's details are parsed only if they have the field that a step tests | About 1,500 |
| Two legacy protobuf maps became repeated fields. An empty map field allocates on each access | About 900 |
| No variable table for a scope without variables | About 600 |
| `SmallMap`, collections that are created on first use, and loops by index | About 3,300 |
| No streams in deliveries, and records instead of the hottest capturing lambdas. Most of those are lambdas again, since the packaging compiles them | 400 |

With [trap limits of 0](jit-and-failover.md), C2 keeps the slow path of each call through an interface, so an iterator escapes. It creates a typed array
in `Arrays.copyOf` by reflection. Code that every message runs therefore loops by index.

What remains is 3.4 KB of record and entry bytes, and about 150 sites of under 500 bytes each.

## Capturing lambdas

The same limits make `Unsafe.allocateInstance` a JNI call of about 130 ns, and the JVM creates each capturing lambda with it.

| Option | Result |
| --- | --- |
| Records in place of the ten hottest lambdas | 4.9% of the leader's samples became 2.7%. The rest was spread over dozens of sites, and the gateway and Scala code have their own |
| A library that desugars lambdas | R8 is not on Maven Central. Byte Buddy's strategy needs an agent. Neither was tried |
| **`LambdaCompiler`, a step of the packaging, on the JDK's class file API** | Removes the frames, which were about 3% of three nodes. It covers Tierflow's jars, feel-engine, dmn-engine and Scala's library |

The gain is largest in FEEL's interpreter. `DecisionBenchmark` with the node's options, both variants at once, us per decision in three rounds:

| Rules | Lambdas | Classes |
| --- | --- | --- |
| 10 | 37.6, 32.6, 27.1 | 17.1, 12.8, 10.9 |
| 100 | 105, 82, 94 | 35, 29, 39 |

The price: tests run on Maven's jars, and only `bin/tierflow` and the tarball on the rewritten ones. The step verifies each class that it writes, and CI runs the
demo from the tarball. The tests of `bpmn` also passed on the rewritten jars, in one run.

## Table reads

A read searched a table's index in binary steps, with a cache miss for most of them. `PrefixDirectory` narrows the range by the key's slot first.
`StateStoreBenchmark` with 256 MiB, 4 groups and a million instances, both variants at once, two runs: 5.01 and 4.86 us of reads per message became 3.91 and 4.22.

## JVM options

`LeaderBenchmark`, all variants at once on 32 cores, in two passes. The host was far busier in the second. No option was changed.

| Option | us | Decision |
| --- | --- | --- |
| The node's options, twice | 43.6, 50.3; 67.7, 70.9 | |
| The JVM's trap limits | 36.0; 58.5 | **15% faster**, but a failover deoptimizes the survivors |
| Trap limits of 1 | 37.8; 61.7 | The same |
| The JVM's limits with `-XX:-UseInterpreter`, which also keeps cold branches | 48.6; 81.3 | Slower |
| The parallel collector | 38.8; 62.8 | 10% faster through its smaller barriers, but a full collection would stall a leader. It gained 2% on whole nodes |
| The JVM's inlining limits; half of ours | 43.5; 66.2 and 45.8; 74.5 | No gain |
| No compact headers; type speculation; a wider type profile; `MaxInlineSize=70`; AVX2; longer prefetch; 32 MiB young | 41 to 47; 68 to 73 | Within the noise |

With 4 million live, young collections took 9.0 ms in the median and 26.9 at most before, and 8.9 and 22.7 after. A larger heap would make them rarer, but
not shorter, and 48 local nodes must still fit one machine. It stays at 1 GiB.

## Not adopted

**Faster or no compression.** Without a dictionary, LZ4 saves 11% of a `shipment` value, for about 7 us per message. By estimate, those bytes cost 2.5 us on three
replicas. Skipping it would gain 2% of the CPU and cost 12% of disk and page cache, and more for variables that are not random. 30,000 values of the benchmark:

| Search | Bytes, of 624 | ns |
| --- | --- | --- |
| **As it is** | 556 | 1,410 |
| Half the hash table, matches compared by words | 558 | 1,370 |
| Skips twice as early | 592 | 890 |
| Skips four times as early | 616 | 510 |

**A timer bound in every instance's record** would have saved parsing the details of a scope with a timer, but 8 more bytes on three replicas cost about as much.
`DetailsSummary` reads the due times instead.

**Reading without `cachestat` while no read misses** could save 3 us at most, and would let a full disk queue block the loop.

**Longer resend timeouts for many opens.** 20,000 waits for one key seemed to take 17,800 messages in 90 s instead of 4,900, but the first run had shared
its cores with a build. The [window](bugs/many-waits.md) already bounds resends, and the time is that of two commits in sequence per wait.

**Not built or measured:** dropping the put and the delete of a key that lives within one batch, building a mailbox's key and a response once instead of twice,
and a log of changes per mailbox in place of rewriting it.

## Other workloads

One profile each on one node, at 6,000 messages/s with history on, on a busy machine: `rules` 310 us per message, `dispatch` 330, `nested` 342, `order` 349 and `relay` 363.
Only `rules` has a large item: about 90 us in FEEL's interpreter, for expressions on dates.

## With history

Three nodes on 4 busy cores at 4,500 messages/s, where batches are small, allocated 65 and 60 KB per message in two profiles of 5 s. The index writer had 18 and 13 KB of that,
and a quarter of the CPU time, mostly in SQLite. Between the two, it began to reuse its digest and to count ASCII text without a copy, which explains 2 KB.

## Second pass

The aim was twice the limit, so about half of the leader's time. **It fell by 10 to 15%, and its allocation by 19%.**

Each row adds its change to the row above, on one base without other changes. `LeaderBenchmark` with history, the mean of the last 15 of 40 rounds in each of three runs, with all ten variants at once on 32 cores.
Alone, the first row took about 21 us. The gap is the time between two messages of a shipment.

| Change | Gap 8 s: us | Allocated | Log bytes | Gap 2,000 s: us | Allocated | Log bytes |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 44.7, 47.8, 46.2 | 23,900 | 1,345 | 40.5, 42.8, 43.4 | 22,400 | 911 |
| Attributes are serialized only if edited; runs of zeros take one byte | 47.5, 49.2, 43.7 | 23,600 | 1,317 | 39.2, 45.0, 44.4 | 21,600 | 879 |
| [Early answers](early-answers.md); completion records are copied unparsed | 46.3, 50.3, 45.5 | 22,900 | 1,315 | 38.9, 41.7, 43.1 | 21,600 | 882 |
| LZ4 only for kinds that shrink by an eighth | 40.1, 46.6, 44.1 | 22,100 | 1,412 | 38.4, 37.1, 38.0 | 21,000 | 925 |
| One key and one response per publication, shared names, behaviors and constant timers built once, no table for an empty scope, no protobuf maps, exact record sizes | 40.4, 41.8, 42.0 | 19,300 | 1,412 | 33.1, 38.6, 35.8 | 18,100 | 925 |

The first two changes gained no measurable time. Sampling LZ4 costs 5 to 7% more bytes. A store with 5 million instances spends about 9 ns per byte and 2.5 us per mutation on three replicas, so those bytes cost under 1 us.

Three nodes of 4 cores at scale 1 with 200,000 instances, windows of 15 s, two clusters side by side on one disk. Rows 1 and 2 ran together, alternating with rows 3 and 5:

| Row | us per message | Publication p99, ms |
| --- | --- | --- |
| 1 | 215, 191, 206 | 307, 62, 1,934 with refusals |
| 2 | 207, 189, 191 | 295, 62, 700 |
| 3 | 195, 222, 187 | 430, 721, 357 |
| 5 | 188, 218, 176 | 504, 1,997 with refusals, 423 |

Each pair that ran together differs by 2 to 7% in favour of the later row. The runs differ by more than that, and both clusters stalled together, so the latencies say nothing about the changes.

### What stands in the way

The profile is as flat as before. Shares of the leader's samples before this pass:

| Stage | Share | Now |
| --- | --- | --- |
| Compression and decompression | 12% | 2% |
| BPMN steps, of which FEEL is a quarter | 13% | Unchanged in structure |
| Decoding; encoding | 9%; 9% | The same |
| Bookkeeping after a transaction: outbox, holds, due indexes | 7% | The same |
| Overlay lookups and eviction | 6% | The same |
| Parsing protobuf: commands between slots, details | 3% | The same |

No method of the engine has more than 3%, and no allocation site more than 600 bytes, apart from the record and the log entry. A message with the main key takes one transaction and about 11 KB. The other half of the cost is jobs, other slots and creations, each with code of its own.
On 48 machines, where a loop runs two commands per wake-up, the same code took 230 us. So the time follows the amount of distinct code and objects, and no redesign of one stage can gain more than its share.

### Designs that were not built

| Design | Why |
| --- | --- |
| Expressions compiled against the stored variables | They are direct trees on raw JSON already, and take 3% |
| Updating the encoded instance in place | A step changes the links of all four elements of a shipment. The most to gain is the 8% of the instance's coding, for a second implementation of elements |
| Decoded state for hot keys | 95% of the messages go to a key that no recent one used |
| Reused transaction objects | They are about 6% of the allocation. Old objects that point to young ones cost G1 a card each. Not measured |
| A tail of two messages instead of four | By count it saves 240 bytes and adds 0.6 mutations: 2.2 us against 1.5 |
| Changes instead of whole values in the log | Each follower would read the old value, at about 7 us, and the log archive needs blind writes |

## Found on the way

- The gateway kept its workers' 64 name bits as `Long` keys of a hash map, where they collide: 2.2 us per message with 2,000 workers.
- With 20,000 unsettled instances, computing the purge bound for `status` took a sixth of the loop.
