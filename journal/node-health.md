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
