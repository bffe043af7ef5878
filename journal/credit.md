# Credit, and telling overload from a stall

## Problem

Gateways inferred a leader's capacity from latency, with a window, an adaptive limit, a pause and a detector: 15 constants. Up to 4,096 calls
per gateway queued at a leader, where priorities and deadlines no longer applied. Overload was refused only after seconds, and then
the whole backlog was dropped at once, so goodput fell to less than half of the capacity.

[load-shedding.md](load-shedding.md) has the later changes: the least credit, the base commit time, and refusals before gRPC.

## Design

`CreditGrants` runs on the leader and needs no timestamps. A gateway's credit is 32 plus its responses of the last 100 ms and one commit time. By
Little's law, recent responses divided by queued commands is the target delay over the queue delay, and credit is multiplied by that ratio, up to 4.

| Option | Verdict |
| --- | --- |
| The gateway sizes its window by its own throughput | Collapses on a slow link or disk, which it cannot tell from a queue |
| Unlimited credit while the leader's queue is short | Each time the queue empties, the whole backlog floods in |
| One credit for all gateways, by additive increase | Needs a period, and oscillates with the commit time |
| **Recent responses, times a bounded factor** | No state but two counters. The constant 32 equalizes busy gateways |

Credit says how much may be sent, not what to refuse. A stall, a burst and an overload all leave a backlog at the gateway. `OverloadDetector` counts demand
as an excess only beyond the highest rate that the partition served in the last 3 s, so a slowdown is no excess until it has lasted that long.

## Wrong guesses

- A cap per slot from the cluster's size. A slot that is never answered used all the credit before it reached that cap. A slot now gets half of the credit.
- A burst of 20,000 calls was refused twice: as a backlog of more than 3 s, and as unable to meet its deadline. Both used the capacity of the
  first window, in which the credit was still growing.
- A backlog of 3 s as the fallback for a small excess. On real machines the highest recent rate is about a quarter above the mean, which hid an excess of a quarter. Each
  channel left the overload after one quiet second and built up 3 s again. A backlog that still grows after 3 s now counts, and an overload lasts 3 s after its last refusal.

## Measurements

Three VMs, each node on 4 cores, 20 million live, `shipment` raised from scale 0.5 to 1.5. One run each, so small differences mean nothing: the VMs lost up to
1.3 cores to steal time, and the builds differ in more than this change.

| Build | Compaction, cores | Served per second | Lowest during the onset | Publish p99 under overload, ms | Longest wait at the onset, s |
| --- | --- | --- | --- | --- | --- |
| 3867a14 | not measured | 38,600 | 16,000 | 543 | 4.4 |
| Before credit | 1.1 to 1.4 | 26,400 | 20,000 | 1,623 | 7.1 |
| Credit, first fallback | 0 | 35,500 | 32,000 | 2,525 | 4.3 |
| **Credit** | about 0.8 | 35,800 | 27,000 | 758 | 4.1 |

The onset still takes seconds when the load rises gradually. In `OverloadTest`, a step to twice the capacity is refused within 500 ms, on arrival, and goodput
stays above 95% after a pause of 10 s with clients that retry every 2 s. Those two cases have not been run on real machines.
