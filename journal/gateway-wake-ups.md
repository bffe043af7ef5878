# Wake-ups on the unary path

The pauses and batch intervals below were later replaced by [loops that share threads](movable-loops.md).

The budget for a `PublishMessage` call in the gateway is about 20 us of CPU. grpc-java alone needs 13 to
15 us at saturation and 37 to 40 us at 30,000 calls/s, so wake-ups decide the cost at real rates.

Measured: thread CPU time per call, one I/O thread, 8 connections, 150 bytes of variables, evenly spaced
calls from a client in the same process, 5-second windows on a shared 32-core VM. The core's figure
includes fake partitions that answer at once. The 30,000/s rows span three windows of one run each; the
10,000/s rows are one window.

| Hand-off to the core | Calls/s | I/O thread, us | Core, us | Mean latency, ms |
| --- | --- | --- | --- | --- |
| Wake the loop whenever it is idle | 30,000 | 32 | 6.0-6.3 | 0.6-3.9 |
| **Drain once per 1 ms while calls arrive** | 30,000 | 24-26 | 2.7-2.9 | 1.2-1.4 |
| Wake the loop whenever it is idle | 10,000 | 70 | 23 | 0.35 |
| **Drain once per 1 ms while calls arrive** | 10,000 | 50 | 6.5 | 1.0 |

Draining at intervals saves 10 us per call at 30,000/s and 37 us at 10,000/s, for about 0.7 ms. Replies
return to each I/O thread as one task per batch. The budget is still missed: 27 to 29 us and 56 us.

## Tried without a result

The I/O thread still wakes for each arriving call. A Netty `SelectStrategy` that parked a busy thread for
0.5 or 1 ms between polls gave 44 to 57 us at 10,000/s, against 46 to 51 us without it. The machine was
oversubscribed threefold during those runs, which batches wake-ups by itself, so this shows nothing either
way. The change was dropped, and is worth repeating on a quiet machine.

## What the I/O thread spends under `shipment`

One node at 9,900 messages/s with 666 workers, on a shared VM. The thread took 27 to 38 us per message, depending on the
other load. With the messages sent through the Feed service it still took 22 to 27 us (one run, by samples and by thread time).
So **most of the cost is not `PublishMessage`**, but the 0.147 jobs per message: each has a push, a completion and often a new
poll, alone on a connection with cold caches. The wrong guess was that validation, interceptors and timers matter.

| Share of the thread's samples | % |
| --- | --- |
| System calls; of which socket writes | 30; 21 |
| gRPC's and Netty's write path above the socket | 30 |
| HTTP/2 decoding and gRPC's call setup | 18 |
| Building and framing responses | 10 |
| Our request handling; of which UTF-8 and JSON validation | 5; 1.3 |
| Pacing | 3.5 |
| Deadline timers, included above | About 3 |

Routing on the main loop took about 6 us per message, and its metrics 0.1 us. The receive limiter was below 1% of the thread.

Runs of the whole node could not resolve a tenth, because other load changes the batch sizes. A client in lockstep can: each
round sends 10 calls on each of 8 connections and one on each of 24 out of 592, and waits for all answers. The variants
ran at the same time, with four windows of 60,000 calls each after five of warm-up.

| Change, cumulative | I/O thread, us per call | Kept |
| --- | --- | --- |
| None | 27.3 to 28.8 | |
| Copy a flush's small writes into one buffer (`WriteCoalescer`) | 26.3 to 28.8 | Yes; the next row needs it, because epoll copies each heap buffer separately |
| Allocate small buffers on the heap, without a pool | **25.1 to 25.7** | Yes |
| Also copy received bytes to the heap | 24.7 to 26.6 | No |
| Instead turn off Netty's object recycler (a later run, against 21.5 to 24.1) | 19.0 to 23.7 | No: the ranges overlap, and it affects the transport too |

The remaining profile is flat and lies in the libraries. A gRPC server written on Netty's HTTP/2 codec would save about 9 us per
call by the unit costs, and was not built: it would replace a well-kept library with protocol code of our own.

## Overload of the I/O thread

Single runs with windows of 10 s on a busy shared VM, so the latencies include the generator's lag.

| Setup | Offered, messages/s | Served | Excess | Completion p50 |
| --- | --- | --- | --- | --- |
| 3 nodes x 2 cores, which served 15,000/s | 39,000 | 13,900 | Refused after p50 146 ms, p99 1.1 s (generator lag p99 113 ms) | 334 ms |
| 1 node x 4 cores, which served 39,000/s; 16 reads per connection and iteration | 72,000 | 22,000 to 30,000 | **Not refused** | 441 ms |
| The same with **2 reads** | 72,000 | 30,500 | **Not refused** | 128 ms |

With one node, the I/O thread is the likely limit: the partitions answered too quickly to count as overloaded, and the excess waited in TCP
and in the client, for seconds. Refusing cannot help much there, because a refusal needs most of a call's work on that thread. It takes
more gateways, or more cores and so more I/O threads. Reading less per iteration keeps workers' connections served, and cut the collector
from 66% of a core to about 45%. Its price is a cap of about 120 MB/s per connection while the thread is paced (derived).

## The other paths

`bench --scale 0.01 --case paths --size 2000,2000` on three unpinned nodes, second pass, 8 calls in flight, before the change to 2 reads.
No path has a gap that lies in the gateway, apart from 2 ms for REST, which includes another client.

| p50 / p99, ms | 150 B | 250 KB |
| --- | --- | --- |
| Publish by gRPC | 7.5 / 12 | 16 / 30 |
| Publish by REST | 9.6 / 16 | 19 / 37 |
| Creation | 11 / 20 | 16 / 173 |
| Creation with result | 9.4 / 15 | 20 / 48 |
| Creation to job, long polling | 12 / 18 | 18 / 28 |
| Creation to job, streaming | 12 / 18 | 21 / 32 |
| Message to job, same slot | 15 / 28 | 30 / 51 |
| Message to job, another slot | 17 / 24 | 35 / 54 |

A deployment took 57 ms with one task and 114 ms with 1,000; it was not profiled.
