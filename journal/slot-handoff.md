# Slot handoff

## Freezing a slot for its whole copy, or copying it live

Freezing is simpler: release first, then copy a snapshot that cannot change. A live copy also streams the mutations that
commit meanwhile, and freezes only for the last few. Both were built. Commit `339ec9c` freezes, and the next one reverts it.

Three nodes on one 8-vCPU VM, 2 to 4 partitions, 150,000 instances, 1,500 messages/s, alternating runs:

```sh
tierflow chaos --dir D --scenario resize --faults 1 --partitions 4 --scale 0.05 --population 150000
```

| | Publish p99, ms | p99.9, ms | Longest wait, ms | Duration, s |
| --- | --- | --- | --- | --- |
| Live | 194, 95, 108 | 252, 127, 151 | 337, 139, 190 | 9.4, 5.2, 5.4 |
| Frozen | 175, 157, 118 | 246, 230, 179 | 324, 268, 248 | 6.6, 5.1, 4.7 |

The first live run was the first on a fresh VM. The gap is smaller than expected, and the ranges overlap, because a move here
is only 128 slots of about 10 KB. A freeze lasts as long as the copy, and cannot be rate-limited without lengthening it. Moves
of large state are 16 MB, which at the default rate per move would be 1.3 s for every request to those slots. That figure is
calculated, not measured. The live copy stays, since its freeze does not depend on the size and its rate can yield to clients.

## 16 to 64 partitions on 48 machines

48 VMs of 4 vCPUs (2 ms round trip; up to one vCPU each lost to steal time, and part of another to the network tunnel), 5.1
million instances, 30,000 messages/s, 2,000 workers. Each row is one run on a fresh cluster, so the code that a resize needs
was not compiled yet. The percentiles are those of the worst window of 30 to 70 s; the first row's window was 300 s. No run had a violation.

| Change | Duration, s | Moved, GB | Publish p99.9, ms | Longest wait, ms | Clients saw |
| --- | --- | --- | --- | --- | --- |
| First version | 50 | 5.7 | 10,300 | 34,800 | refusals and timeouts |
| Warm-up for nodes that lead nothing; receive window | 44 | 5.3 | 15,100 | 23,200 | refusals and timeouts |
| No resends to a slow leader (`request-retries.md`); repeated prefetch on busy keys | 38 | 5.0 | 830 | 1,240 | 1,700 refusals |
| Copy throttle | 63 | 5.1 | 590 | 890 | no error |
| The same with delayed index scans, `a2816ed` | 64 | 5.1 | 790 | 1,055 | at least 1,600 refusals |

Without a resize, p99.9 in the same runs was 80 to 210 ms. The target of 250 ms is missed. In the fourth run the longest wait
falls in the first two seconds, when 144 replicas are created and the JIT meets new code; afterwards it is at most 550 ms.

The last run closed and verified all 5,168,129 instances and 14,361,203 messages; the others verified a sample. Its refusals show
that the throttle is not enough: the longest wait stayed near 1 s for two stretches of about 5 s, which is when the gateways'
adaptive limit begins to refuse. Which node was behind was not recorded. The throttle watches only the source.

**Wrong guess 1: cold targets.** 32 of the 48 nodes had never run an engine, and the same resize on warm JVMs was harmless. But
a warm-up on those nodes changed nothing. The node that fell behind in the second run was a source, whose event loop was already
running or waiting for a CPU 90% of the time. The gateways' resends did the rest.

**Wrong guess 2: a resend loop in the handoff.** While shrinking back, one move stood still for 12.7 s and filled a 48 MiB send
queue. The socket's statistics showed 12,684 ms limited by the receive window, which is the sum of the kernel's probe backoffs.
With a 60 KB MTU, a connection that had carried only small messages offered less than one segment. The transport now grows the
receive buffer at connection time, and chunk resends back off. No such stall recurred in the later runs; it was not reproduced on purpose.

**The throttle** starts at 1/16 of the rate limit, reaches it in 10 s, and halves while the loop's ticks are late or commands
queue. It costs 25 s of duration.

Afterwards, each of the 64 partitions had exactly 256 slots. Messages per partition were not counted on the cluster;
`SlotsTest` shows that sequential keys spread over such ranges within 5%.

## Pacing by congestion

The refusals and the p99.9 above had several likely causes, found by reading the code. They were fixed together, so the gain of each alone is not known.

| Cause | Change |
| --- | --- |
| 144 replicas were created at once | 16 steps, 500 ms apart |
| Every gateway with workers probed each new partition until its first election, at first every 5 ms | Job demand alone causes no probe before the first leader is known |
| A node could receive four moves of 12 MiB/s, and the last moves of a resize ran faster still | 4 MiB/s per move for the whole resize. Targets whose nodes receive the least go first |
| The throttle saw only the source's ticks and queue | It also sees slow commits and the target's congestion. Control quarters a move's rate while a follower's node is congested |
| The target acknowledged a chunk at its commit, so the acquisition could wait for a backlog of unapplied chunks | It acknowledges after the store has the chunk |
| Gateways took a slowdown of 1 s for overload | See `request-retries.md` |

32 VMs of 4 vCPUs and two generators, otherwise as above. Each row is one run on a fresh cluster, and gives the worse generator. Neither run had a
violation in a verified sample of 110,000 and 240,000 instances.

| Live instances | Duration, s | Window, s | Publish p99 / p99.9, ms | Longest wait, ms | Refusals and errors |
| --- | --- | --- | --- | --- | --- |
| 5.1 million | 106 | 185 | 81 / 132 | 413 | 0 |
| 20 million | 322 | 465 | 72 / 147 | 459 | 0 |

The windows are longer than the resizes, which flatters p99.9 compared with the first table. Even if all slow requests fell within the
resize, these figures would be its p99.8. The old version was not run on these 32 machines.

Per-second samples of each thread show what remains. In most of the busiest seconds, a node's C2 compiler threads used 100 to 150% of a
vCPU, and its event loop ran 50% of the time and waited for a CPU another 35%. That lasted for about the first 40 s. The state writer stayed near 10% or
less there, so the copy itself is cheap at this rate. Fewer compiler threads and `-XX:PerMethodTrapLimit=0` were not tried.

## Moves that fell behind the load

The first run of `bin/full-size` with 48 nodes had not grown from 16 to 64 partitions after nine kills and about 200 s, with only 200,000 instances. Three reductions multiplied:

| Reduction | A move's rate |
| --- | --- |
| Up to twelve moves shared one node's `move-rate`, even on different nodes | 4 MiB/s |
| Control quartered it, because some follower's node was congested | 1 MiB/s |
| The source's throttle was at its minimum, for the same congestion | 128 KiB/s |

The run did not record the rates; these follow from the code for a machine that was 90% busy. Sixteen such moves copy 2 MiB/s, while the messages of scale 1 add 10 MB/s.

A move now gets a quarter of `move-rate`, as the four that may write to one node always did on small clusters. Control reduces that only if neither leader is congested, because the source otherwise throttles itself.
The lowest rate is then 1.5 MiB/s, and the highest 12. Moves of 24 MiB/s had raised p99 [from 140 to 196 ms](where-the-time-goes.md#resize).

## Hundreds of partitions on three nodes

Three nodes and `bench --scale 0.03` shared a VM of 8 vCPUs. Each row is one run from 4 partitions, with a window of 60 s.

| Code | Partitions | Publish p99, ms | Elections by timeout | CPU of the store threads at most, cores |
| --- | --- | --- | --- | --- |
| Before | 256 | 167 | 0 | 2.2 |
| Before | 1,024 | 1,279 | 656 | 2.9 |
| Paced, with larger batches | 256 | 47 | 0 | 0.6 |

There were three causes.

- Without a spare node, all partitions were created at once, so that the loss of a node could not strand the resize. A step now creates 8 replicas per node, once the
  previous ones have leaders. The first version also split small resizes into 16 steps, and the simulator found one that waited for a lost node; up to 8 new partitions are one step again.
- Each call that creates column families rewrites the options of all, at 0.5 ms each. The batching meant to prevent that made about 70 calls for 256: a thread whose request
  was done still queued for the lock, and newcomers overtook it with batches of one. Now only a batch's first thread takes the lock, and it waits as long as the last batch took.
- Idle replicas cost ticks and heartbeats, and every change of the metadata visits all partitions. At 1,024 replicas the main loops were 80% busy.
  Hence the limit of 256 per node.

The two changes to the code were not measured separately. On the final code, two runs gave 27 and 33 ms. In between, p99 had returned to 56 to 91 ms, because all new
partitions trained their compression dictionaries at once.
