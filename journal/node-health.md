# Leadership follows health

## Problem

A leader with 200 ms of delay, 10% packet loss, repeated pauses or a capped disk was never replaced, because its heartbeats
still arrived. A node that did lose an election got its leaderships back after 5 s, once eight times in four minutes. A stopping
node handed over to a preferred leader that was still warming up, and a cold node won elections by a longer log.

## Who decides

| Option | Verdict |
| --- | --- |
| Each group's leader times its followers | A leader with a slow link sees two slow followers, as it does when all are slow. It needs the link between the followers |
| The control group collects delays and reorders the assignment | Needs the control quorum, whose leader may be the slow node |
| Gateways time responses | Includes the queue of a busy key and waits for other partitions, which move with the leadership |
| **Nodes that share a group exchange probes, and each compares its own delay with its peers'** | Chosen. One owner for the backoff, `status` and readiness. A node that is too slow to decide loses an election |

A node's delay is the lower median of its links' round trips, plus the lag of its loops or the age of its oldest sync. Each link
counts with the lower of its two ends' averages; otherwise a restart makes either the restarted node or its peers look slow.
The average is over time, so one stall of length P adds P²/2 divided by 2 s: it reaches 50 ms at the election timeout. One rule thus
covers lasting slowness and the backoff after a lost election.

A node is degraded only beside a majority of ready peers that are four times as fast. That is also the bound: at most one of three,
and never the fastest, so some node stays ready.

## What failed on real machines

The first version passed all simulated kinds of slowness. Three VMs of 3 vCPUs at 6,000 messages/s showed three faults.

- **10% loss raised the average only from 9 to 15-25 ms**, while the longest wait per second rose from 120 to 300-1,100 ms. Most losses are repaired
  in a round trip; about one a second waits for a timeout of 200 ms. No statistic of ten probes a second separates that from one hiccup
  within 5 s. The kernel counts retransmissions, so they now count as delay: 10% gives 90 ms.
- **With 200 ms of delay, the node was degraded after 1 s and led four partitions for 15 s more.** Its congestion windows were full, so responses came in bursts,
  and no follower counted as responsive for a whole transfer. A degraded leader now accepts any follower that answered within an election timeout, and
  resigns if the transfer times out.
- **A new cluster degraded its nodes in turn** when the first load met uncompiled code, with delays of 52 to 188 ms. A new cluster had skipped the warm-up.
  Cold nodes are not compared now, and a new cluster warms up too.

## One ranking

`LeaderRank` orders healthy, recovering, cold, degraded and catching up. Handovers take the best, a return needs a rank as good as the leader's, and
each step delays a campaign by a tick. Raft still elects the longest log, so a cold or degraded winner hands over before its session starts.

A cold leader that already serves stays. After a restart of all nodes, the first one to finish would otherwise get every group. For the
same reason a node stays cold for a while when real work cuts its warm-up short.

## Results

Four clusters side by side, each on three VMs of 3 vCPUs (AMD EPYC, 1 to 7% steal time on average), with 16 partitions, 20,000 instances and 4,500 messages/s.
Times are from the injection until the node's log shows no leadership. The checker verified 15.2 million messages without a violation.

| Slowness | Faults | Leads nothing after, s | Changes of leader in 10 minutes of it | Longest wait per second meanwhile, median, ms |
| --- | --- | --- | --- | --- |
| 200 ms of delay | 5 | 1.7 to 1.9 | 0 | 502 |
| 10% loss | 5 | 2.2 to 2.5 | 1: the control group returned to another node, whose backoff had ended | 689 |
| Disk at 50 operations/s | 5 | 1.7 to 3.1 | 0 | 93 |
| 12 busy loops on its 3 vCPUs | 5 | 1.6 to 2.8 | 0 | 359 |
| Stopped for 300 of every 350 ms | 8 | 2.5 to 2.9 | 0 after the first 6 s (`chaos`, one machine) | Not evaluated |

- The last column stays high because the generator keeps a third of its clients on the slow node's gateway. It does not check readiness, as a load balancer would.
- The starved node was only borderline as a follower. It went between degraded and recovering four times in the first two minutes, and so did its readiness. The backoff held.
- Four more pauses began while the averages of all nodes still reflected two other faults. Those nodes were degraded only after 3.9 to 6.0 s; one led a group until 5.4 s.
- With one node delayed and a second losing packets, the third has no fast link, so the first counts as recovering. It got no leadership back.
- At 9,000 and at 21,000 messages/s offered (16,400 to 20,300 served), 90 s each, no node was degraded and no leadership moved. Overloaded nodes had delays of 10 to 40 ms.

Not built: an end of the backoff when the other nodes are overloaded. It would restore capacity after a false suspicion, but a node that is slow only under load would then flap.

## The warm-up

The cause of the 30 to 50 s is compilation: 40 s of C2 and 7 s of C1, of which the engine has 11 s and no method 1 s. The load makes almost no call in
its first 6 s, while classes load. More compiler threads, less inlining and an earlier switch to unprofiled code changed the total by less than 7%, one run each. So the warm-up was split instead:
clients return at `warm-up`, and leaderships when the compilers are idle or at twice that.

One node of each cluster was restarted by SIGTERM, with the variants in rotation, four restarts each, at 3,600 messages/s. The longest wait before a fault was 60 to 214 ms.

| Variant | Ready after, s | Longest wait from then until all leaderships are back, ms |
| --- | --- | --- |
| Clients and leaderships after 40 s, as before | 44 to 45 | 192, 314, 436, 533 |
| Both after 20 s, one leadership a second | 24 to 25 | 260, 314, 318, 328 |
| **Clients after 20 s, leaderships after 40 s** | 24 to 25 | 228, 231, 233, 248 |
| The same with one leadership a second | 24 to 25 | 251, 286, 376, 387 |

At 7,500 messages/s, about what two of these nodes can carry, every variant of an earlier build stalled for 0.5 to 11 s, and a limit of 10 s was the worst. That build also leaked memory.
Readiness after 10 s thus needs less code to compile, not a lower limit.

A new cluster that got 9,000 messages/s from the moment of its readiness refused 0, 0, 0 and 34 of them. The price is that `local start` takes about 20 s longer.

With the adopted variant at 6,000 messages/s, 16 restarts were ready after 22.6 to 25.5 s. Their SIGTERM handovers stalled for 341 ms in the median and 749 ms at worst,
where the longest wait before the signal was 89 to 392 ms. Four handovers and three of eight returns were above 500 ms.

## A restart while another voter is dead

One node was dead for at least a minute. Times are from the start of the second node's process until `status` showed an engine for every partition, on VMs of 3 vCPUs
without an AOT cache, at 1,500 messages/s on three nodes and 6,000 on twelve. The checker found no violation in any run.

| Nodes | Restart | Count | Median, s | Worst, s |
| --- | --- | --- | --- | --- |
| 3 | SIGKILL | 20 | 5.3 | 9.0 |
| 3 | Power loss | 16 | 7.0 | 9.0 |
| 3 | Old disk; empty disk | 4; 4 | 9.4; 9.3 | 10.2; 11.6 |
| 12 | SIGKILL, with the later start of the load | 8 | 5.1 | 6.2 |
| 12 | Power loss, with the later start of the load | 5 | 5.7 | 7.9 |
| 12 | Old disk; empty disk | 1; 1 | 7.2; 9.0 | |
| 12 | SIGKILL of two nodes at once | 10 | 7.0 | 11.0 |
| 12 | Power loss of four nodes at once; with the later start of the load | 3; 1 | 12.2; 11.5 | 13.5 |

The JVM needs 4 to 7 s until it listens, and admission about 1 s. The restarted node of three never started an engine. Before the ranking it did, which took it up to 4.5 s.
That earlier run had two nodes on each VM, and took 6 to 60 s, so it shows only that no data was lost.

If both voters of a group restart, a cold one must apply its log, and the synthetic load competed with that for 4 to 5 s. The load now starts once the node's groups have
other leaders. One run after that change (11.5 s) does not show a gain.

## Removed workarounds

| Mechanism | Without it | Verdict |
| --- | --- | --- |
| SIGTERM handed over one group per loop every 400 ms | Stalls of 150 to 360 ms in 6 stops, against 123 to 682 ms in 10 | Deleted |
| Returns slowed to one in 3 s by sampled CPU use | The rows above have none | Deleted: it measured thread time, which no longer shows a loop's load |
| Returns one group per loop every 200 ms | At 6,000 messages/s, 8 restarts each: a longest wait of 611 ms in the median (356 to 928) against 409 (221 to 758) | Kept |
| A separate campaign delay for the warm-up | | Replaced by the ranking |
| A transfer after a sync of one election timeout | Not measured | Kept: it also covers the state writer, and needs no second peer |
