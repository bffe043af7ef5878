# The tail with 5 million instances

## Problem

Three nodes of 4 cores with 5 million live instances sustained no load: p99 was 112 to 608 ms at scale 1, against 45 ms with 200,000. The suspects were write amplification, bursts of dirty pages, the index, the scans of the expiry and young collections.

## Method

A quiet machine with one virtual disk, and one population for three runs. Every 2 s, a sampler read the nodes' metrics, `/proc/diskstats`, and each thread's `io` and `schedstat`. A file that the nodes polled paused the index or the merges, and changed the loops' pacing,
so that one process ran all variants. Each row below is one window of 12 to 23 s, on `4d02be98`.

## Who writes

MB/s of all three nodes:

| Writer | Scale 1 | Scale 2 |
| --- | --- | --- |
| The index, catching up with the population | 157 | 106 |
| Log | 105 | 202, and 32 of zeros for new segments |
| Flushes | 75 | 152 |
| Merges | 73 | 106 |

I had expected the merges to be the largest. They write about as much as the flushes, not 2.5 times as much: that figure was from [a merge without its rate limit](bugs/unpaced-merges.md). A model of the pacer agrees. It lets a store gather about 19 runs
of 35 MB before it rewrites 500, which is 0.8 times the flushes. Waiting for 24 runs would save 6% of all writes, and slow each lookup and scan.

## What sets p99

| Scale 1 | Publish p50 / p99, ms | Job p99 | Fsyncs over 50 ms, all nodes | Seconds within 50 ms | us per message |
| --- | --- | --- | --- | --- | --- |
| The index catches up | 17 / 125 | 122 | 30 | 1 of 22 | 212 |
| Just after pausing it | 15 / 201 | 204 | 19 | 14 of 23 | 183 |
| 16 s after pausing it, in the next run | 14 / 44 | 32 | | 12 of 12 | 181 |
| Also without holding entries | 11 / 40 | 33 | | 10 of 11 | 205 |
| Instead, a period of at most 0.4 ms | 8 / 31 | 25 | | 12 of 12 | 233 |
| Instead, a new thread at 60% | 13 / 37 | 28 | | 12 of 12 | 196 |
| The last two together | 8 / 27 | 23 | | 11 of 11 | 244 |
| The same with the merges paused | 8 / 26 | 21 | 0 | 12 of 12 | 243 |
| The same with merges, without holding | 9 / 374 | 369 | 9 | 9 of 12 | 268 |
| No period, a new thread at 50% | 6 / 21 | 18 | | 11 of 11 | 286 |

**In these short windows, the size of the state is not the cause.** Without the index, 5 million instances have the latency of 200,000, and the merges add 1 ms. Three things remain:

1. **The disk throttles.** An fsync takes 0.4 ms, or about 100, and the slow ones hit all nodes at once. They came in every window with the index, and in three of ten at scale 1 without it, at 260 to 320 MB/s. One window of 409 MB/s had none, and neither deletions nor the length of a burst
   predict them: 512 MB at 2 GB/s delayed a log by at most 14 ms. The likeliest cause is the host's limit on dirty pages, which the guest cannot see. The only remedy is to write less, and [the index now does](history-cost.md).
2. **Thread hand-offs.** A commit takes 5.5 ms, of which the fsync is 0.5, and a message to another slot takes three commits. Its job takes two, and has a p99 that is 27% lower. That is the gain of [early answers](early-answers.md), which had not been measured.
3. **From scale 1.5, one event loop.** Of two partition loops, one leads three groups. It is busy for 83% of the time at scale 1.5 and 88% at scale 2, as a mean over the nodes. At 1.5, with no slow fsync, 7% of the requests waited 86 ms in its queue.

The [elections](bugs/busy-disk-moves-leaders.md) and the [full collections](collector.md#full-collections-after-a-burst) followed from the first, and from overload.

## The final run

With the cheaper index, [the shorter period](loop-period.md) and both fixes, I expected scale 1 to be sustained. **It was not: p99 was 1,820 ms over 5 minutes, and 1% of the messages were not served.** [Performance](../docs/performance.md#capacity) has the windows.

| In the window of 5 minutes | |
| --- | --- |
| Fsyncs over 50 ms; over 250 ms | 1,909; 78. The mean was 2.0 ms, against 0.5 on the quiet host |
| vCPUs that the host withheld | 1.0, against at most 0.1 |
| MB/s: log; flushes; merges; index | 121; 91; 85; 63 |
| Requests over 100 ms, and their mean commit | 31%; 206 ms |
| Elections; full collections, also at scales 1.5 and 2 | 0; 0 |

The run cannot separate the busy host from the load, and there was no second one. But 372 MB/s is above the rate at which the quiet host already throttled now and then, so a better host may not suffice.
**What stands in the way is 12 KB of writes per message to one disk**, for 1 KB of mutations: three replicas write each byte to the log, to a flush and about once to a merge. The next steps are a run with a disk per node,
and records that append a message instead of rewriting their mailbox, which would shrink all three. A p99 of 25 ms needs loops without a period, at 286 us per message, or fewer commits per message.

## Not adopted

| Idea | Evidence |
| --- | --- |
| Pacing a flush to a quarter of its speed, since it takes a whole core for 130 ms | One node at scale 0.7, 16 alternating windows each on a busy machine: a median p99 of 93 ms, against 87 without. Any gain is below that noise |
| Scans without RocksDB | With expiry, scans take 12 us per message, on threads that no request waits for. Two thirds of that is one seek per sorted run, and 40% serves the followers' [index bounds](index-bounds.md). By estimate, an own reader would halve it: 3% of the CPU, for a second implementation of range deletions. Not built |
| More than one spare log segment | It would save the zeros above: 5% of the writes, and only in overload. Not built |
| Moving long-lived arrays off the heap | [About 1 ms of a pause](collector.md#what-survives), by estimate |
