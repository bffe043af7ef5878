# Wake-ups on the unary path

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
