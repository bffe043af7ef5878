# Writes to many peers

## Problem

On 48 VMs the median publication took 42 ms at 100,000 messages/s, where three round trips and a sync are about 10. I had three guesses:

1. The loops stay on one thread until it is 95% busy.
2. The threads wait for cores, so [the pacer](node-cost.md) raises the period to 4 ms, and a call has twenty hops. Three starved nodes on one machine showed the same stages.
3. Each request and each response is a packet of its own, because a gateway has 47 peers.

## Method

One cluster of 48 VMs with 20 million instances ran `shipment` for 2 minutes at each load. All nodes switched the variant by the wall clock every 6 s, and the last 4.5 s of each window count. A cell sums two or three windows.
Latencies are the gateways' p50 / p90 in ms, and "writes" are those of the mean node to its peers, per second. A round delays requests, responses and slot commands, but no Raft message, until the next multiple of its length.
The commit "Switch the loops' pacing and the writes to peers in a running cluster" has the code.

| New thread at | Period by the wait for a core | Round | 100,000/s | Writes | 300,000/s | Writes | Refused there, % per window |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 95% | Yes | None, as before | 36 / 87 | 5,300 | 116 / 460 | 5,300 | 3.1, 5.5 |
| 55% | Yes | None | 36 / 90 | 5,400 | 111 / 471 | 5,300 | 3.5, 4.6 |
| 95% | No | None | 34 / 93 | 5,600 | 119 / 474 | 5,800 | 2.0, 2.5, 6.5 |
| 55% | No | None | 32 / 92 | 5,700 | 117 / 500 | 6,000 | 1.4, 3.3 |
| 55% | At least 2 ms | None | 43 / 111 | 5,000 | 109 / 516 | 5,300 | 3.0, 3.8 |
| 55% | No | 4 ms | 35 / 110 | 4,500 | 102 / 423 | 4,600 | 2.9, 1.9 |
| 55% | No | 8 ms | 34 / 89 | 4,000 | 98 / 385 | 3,900 | 2.1, 2.3, 4.4 |
| 55% | No | 16 ms | 42 / 108 | 2,900 | 87 / 360 | 2,800 | 0.4, 3.1 |
| **95%** | **Yes** | **8 ms** | **37 / 94** | **3,900** | **105 / 366** | **3,700** | **1.6, 2.4** |
| 55% | Fixed 1 ms; commits 10 ms apart | 8 ms | 39 / 98 | 3,800 | 96 / 354 | 3,900 | 1.7, 3.9 |

Three rows at 100,000/s (2 ms, and rounds of 4 and 16 ms) include a window in which restarted nodes still compiled. After that, p99 was 168 to 244 ms in 19 of 20 windows, whatever the variant.

**The first two guesses were wrong.** Neither more threads nor a shorter period changed anything: the time is in the network's tunnel and in the hosts' queues. TCP had about one timeout per node and second or fewer, so loss is no cause either.
Rounds cost a few milliseconds at 100,000/s. At 300,000/s they took 10 to 25% off the median and a fifth off p90. The JVM's CPU stayed the same.

## Decision

`FlushPacer` derives the round from the loops' period: after a flush to n peers, it skips one iteration per 16 peers beyond the first 16. At a period of 4 ms, that is a round of 8 to 12 ms, near the marked row.
A node that is not paced, a cluster of up to 17 nodes, and a load at which an iteration has few peers get no delay. A fixed round would cost each of those its length per call, and gain nothing.

The rule itself was not in the trial. Its gain on a real network card, where a packet is much cheaper than in this tunnel, is probably smaller.
