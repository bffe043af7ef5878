# Overload that sustains itself

## Problem

Credit had passed a simulated pause, but had never met retrying clients on real processes. `bench` and `chaos` got `--request-timeout`, `--retry-interval`,
`--hot-key`, the `dispatch` workload and `pause-all`. All figures are from three VMs of 4 cores and a generator VM of 8, one run per row unless stated. The hosts were shared:
the same cluster carried between 18,000 and 48,000 messages/s within one hour, so only large differences mean anything.

After a pause of 10 s at 25,500 messages/s, with one attempt every 2 s and 5% on one key, the cluster never recovered. The arithmetic explains why: a backlog of
7 s of capacity that retries every 2 s is 4.2 times the capacity in attempts. For 90% goodput, a refusal may cost about 3% of a message. A refusal by the gateway's core cost a whole gRPC call.

## Causes, in the order found

| Build | Goodput after the pause, per second | What was wrong |
| --- | --- | --- |
| Credit only | 3,000 to 8,000 for 90 s, falling | Open gRPC streams filled the heap: 34 full collections, then elections. The generator was saturated too |
| Refusal on the first frame | Not measurable | The generator's threads wrote retries and no longer read answers. `AttemptPacer` fixed that |
| The same, paced generator | 3,000 to 22,000, no recovery | Credit admitted 1 s of work, because it counted a commit time that the load had inflated. Calls outlived young collections. One read admitted thousands of calls before the core could close the gate |
| Base commit time, permits | 36,000 from the third second; backlog gone after 31 s | `Topology` still waited over 1 s: a loop gave its tasks 1 ms per iteration, however long its reads had taken |
| **Tasks get as long as reads** | 36,000 and 37,000 (two pauses) from the second second; backlog gone after 23 and 26 s | |

The last two rows ran at 24,000 messages/s, and refusals began at 35,000 to 36,000. In the last seconds of a backlog only the slowest node's partitions and the hot key's have one, and goodput
falls towards the offered rate. At twice the capacity the same cluster served 43,000, because the faster nodes' partitions then serve more than their share.

## Refusing before gRPC

| Option | Verdict |
| --- | --- |
| A low `MAX_CONCURRENT_STREAMS` | Moves a FIFO queue into the client, whose head is always about to expire. Not built |
| GOAWAY as a bulk refusal | Free per call, but balancers take it for a failure, and clients retry at once. Not built |
| Dropping HEADERS frames below Netty | Desynchronizes HPACK. Not built |
| One probability for the whole gateway | One overloaded partition would refuse the calls of all others. Not built |
| **A frame listener in front of gRPC's** | Reads the correlation key from the first DATA frame and takes a permit from that partition's gate. HPACK decoding is most of the remaining cost |

A queue in the socket is invisible to the core: arrivals equal answers, and each request carries a fresh timeout. `ConnectionDelay` measures it with PINGs. A fixed limit of 2 s
let the generator's health checks fail first. A fixed limit of 400 ms would refuse a burst of 20,000 calls. The calls of a burst were sent together, so only a delay that
grows while the send times advance counts. A node whose load comes from thousands of slow connections gets no PINGs, and relies on the gates alone.

## Twice the capacity

A step from 24,000 to 72,000 messages/s, two runs: refusals start in the first second, and 43,000 and 48,000 are served. They take 38 and 35 ms in the median, but 0.7 and 0.9 s at p99. The tail has three parts:
calls that waited in a socket until the delay was known to grow, calls from before the onset that are dropped after 2 s, and the generator's own lag (p99 36 and 622 ms).

## Periodic bursts

Bursts of 250 ms in every second, at a sustainable mean, were refused: 20,085 of 55,000 calls in `OverloadTest`. The backlog was sampled once a second, always within a burst, and each refused burst prolonged
the overload by 3 s. Any window without a backlog now resets that count, and an overload ends after 0.5 s without a refusal.

## Kills with one job per message

`dispatch`, 1 million live, attempts of 2 s, refused calls repeated within 200 ms. Three VMs carried 20,000 messages/s, so two cannot: that, and the cost of the retries, explains the earlier collapse.
A kill every 53 s at 13,500 messages/s is at the limit of two VMs, because the restarted node leads nothing for about 45 s.

| 18 kills | Median | Worst | Kills with refusals |
| --- | --- | --- | --- |
| Longest wait in the 3 s after the kill | 0.53 s | 10.7 s | 5 |
| Longest wait until the next kill | 1.4 s | 16.5 s | 12 |

Goodput never fell below 12,400 in any 5 s. The long waits are calls that the slowest VM's partitions refused many times. A VM was lost after the 19th kill, while the killed node was cold. Goodput
then fell to 4,200 for 15 s and recovered to the offered rate or more, with up to 183,000 calls retrying. That run's final check did not finish; it had no violation until then.

An earlier schedule killed a node every 39 s, before the last one had warmed up. With two cold nodes and 100,000 callers, refusals took most of the CPU time, and goodput fell to a third for 5 s.

## The audit's progress limit

After all nodes were killed, cold JVMs on shared cores served 200 to 300 calls a second for 25 s. The history showed three faults on top of that:

- The least credit, 32 per gateway and partition, was 2 to 3 s of work, so a probe with a timeout of 3 s could not succeed. It is now 8, and slow commits no longer multiply it.
- An overload refused every new call until its old backlog had drained, for up to 10 s. That backlog is now dropped after 2 s.
- Searches were refused above a quarter of the credit, and each refusal prolonged the overload.

After these changes one audit still had a key refused for 13 s. Free capacity goes to the next arrival, which is nearly always a client that retries at once. A slot that has been refused for 3 s
now gets a reserve above the credit (`StarvedSlots`). The reserve needs permits too: with little capacity every slot is starved, and the gate would pass everything.

With all of this, nine full restarts during resizes on a VM of 8 cores left a key unusable for at most 12.0 s; six on an earlier build, for 6.0 s. The first build, on a contended machine, had 28.6 s. At four times
the audit's default rate the limit is still missed, with up to 28.8 s: the cold cluster is then far below the offered load.

The run of nine restarts failed another check twice. The status of a node with a rolled-back disk showed its old leader record as if the control group had confirmed it: `StatusCollector` takes the
metadata before it waits for that group's answer. This is not fixed.

A link that was silent for 250 ms also sent about 18 probes to each replica within the next 300 ms. It now starts at a quarter of the silence.

## Large calls

4,000 creations of 3 MB at 100 a second, beside `shipment` on one VM of 8 cores: p99 47 ms and no refusal, from 1,194 ms and 94. One large call at a time was not
enough (p99 1.1 s, on a busier machine): the next one was parsed at once, and the client loop stayed full. The pause after each call, and the refusal before parsing, free it.

## Commands between slots

Their resend timeout is capped at 500 ms, and each copy was executed and answered, so a longer queue fed itself. The receiver now drops copies of queued commands. Raising the cap to four round trips was wrong:
a sample includes lost copies, so under loss the timeout grew to 4 s and `FailoverTest` stopped finishing. Neither change was measured by itself on real machines.

## Background work

Engines keep 16 tasks outstanding. In arrival order behind a queue of 100 ms, that is 160 timers a second per partition. `StartQueue` lets tasks overtake until they have a quarter of the work. This is shown only by its test.

## Each rule, removed

In `OverloadTest` (virtual time) unless stated.

| Rule | Without it | Kept |
| --- | --- | --- |
| Skip a call near its deadline | 534 of 20,000 calls end as unknown | Yes |
| Refuse on arrival by the expected wait | The refusal comes only near the deadline | Yes |
| Twice the threshold after a failover | 2,718 refusals. It replaces a rule that turned detection off after every handover | Yes |
| Half of the credit per slot | 5 of 100 calls to other slots are admitted | Yes |
| Drop the old backlog after 2 s | Waits of 7.9 s | Yes |
| A backlog that still grows after 3 s | No test fails. [credit.md](credit.md) has the real run that needed it | Yes |
| The leader's queue shares by command | On the VMs, a node's queues held at most 13,000 commands in all, and the first share was 20,000 per partition. `EngineFencingTest` requires them as the bound for many gateways | Removed, then restored |
| Ending an overload at a new leader | Not measured. It reopened the gate to the whole retry storm | No |
