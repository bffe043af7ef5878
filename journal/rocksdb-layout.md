# RocksDB layout

## Problem

Each message overwrites one random record of about 500 bytes among 20 to 200 million, on three
replicas, and reads it once on the leader. Compaction CPU is therefore counted three times in a
budget of 100 us. Memory must not grow with the population, and a snapshot must replace a group's
state atomically.

## Structure

One database per node, one column family per group and generation. A database per group would
multiply manifests and make the shared memtable budget depend on idle databases flushing. A single
column family would make replacing a group a range deletion that is not atomic with its new data.

The first design stored the current generation in a pointer record, which needed its own flush. It
is unnecessary: the lowest generation is current, so dropping it is the promotion.

## Measurements

`StateStoreBenchmark`: sequential load, then uniformly random overwrites in batches of 100 as fast as
possible; 20-byte keys, 500-byte values that LZ4 about halves; 512 MiB of memory unless stated. "Put"
is process CPU per overwrite, including flushes, compactions and generating the data. "Get" is the
elapsed time of a random read from the page cache directly afterwards, with compactions still running.

**Each row is one run, on a 32-core virtual machine with other load (load average 20 to 90).**
Variants ran concurrently. Differences under about 15% mean nothing, and the gets are inflated.

16 groups, 10 million records, 12 million measured overwrites:

| Variant | Put, us | Get, us | MiB on disk |
| --- | --- | --- | --- |
| Leveled, level-0 trigger 4 | 15.5 | 36 | 4,998 |
| The same with 2 GiB of memory (64 MiB memtables instead of about 21) | 15.3 | 34 | 5,554 |
| Leveled, trigger 8 | 13.5 | 45 | 5,796 |
| Leveled, trigger 16 | 11.6 | 44 | 6,298 |
| Leveled, trigger 4, LZ4 only in the last level | 11.6 | 46 | 6,667 |
| Universal, 8 runs, merge width 4, size ratio 20 | 11.9 | 43 | 5,921 |

4 groups, 20 million records, 18 million measured overwrites:

| Variant | Put, us | Get, us | MiB on disk |
| --- | --- | --- | --- |
| Leveled, trigger 4 | 15.0 | 78 | 14,054 |
| Leveled, trigger 8 | 16.2 | 66 | 13,364 |
| Universal | 15.1 | 46 | 11,737 |

**Universal won.** With small groups it is 23% cheaper per put than leveled compaction's defaults. With
large groups the put costs look equal, but the leveled runs ended with more data on disk and slower
reads, which indicates a compaction backlog that their figure omits. The price is space: up to twice
the live data, plus a copy of a group during its full compaction.

Larger memtables were expected to help and did not: uniformly random keys rarely repeat within one.
LZ4 only in the last level gained as much as universal compaction; the two were not measured together.

Peak resident memory with the 512 MiB setting was 690 to 820 MiB with 10 million records and 850 to
880 MiB with 20 million, including a JVM with a 128 MiB heap. Nothing was
measured at 200 million records or with state larger than the page cache.

## Thread priority

Flush and compaction threads both started at the lowest CPU priority. When the machine was
saturated, two runs had a single write that took 4.9 and 2.7 s, and the RocksDB logs of concurrent runs
showed stalls on unflushed memtables. With two cores shared with two busy loops for 70 s, a small run with flushes
at normal priority completed, with a slowest batch of 17 ms; the same run with low-priority flushes completed only
after the busy loops had ended. Flushes now have normal priority. Compactions keep the low one, and
can fall behind by 40 sorted runs before writes slow down.

## Avoided by reasoning, not measured

- The write buffer manager's stall mode blocks the writer, but only a write triggers the next flush.
  If the flush in progress frees too little, nothing would resume it. A write instead flushes its own
  store when memtables have displaced the whole cache.
- The Java `multiGetAsList` has no status per key, so a corrupt block could look like an absent record.
  `getAll` uses single gets on one snapshot.
- Operations on a closed database throw instead of finding nothing: "not found" would be a wrong answer.
