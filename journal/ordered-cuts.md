# Cuts in the order of clients' writes

## Problem

A [checkpoint](checkpoint-number.md) orders what travels between nodes, and clients carry none. With a link that was 0.2 s late, [a point had a client's later write without its earlier one](bugs/point-has-later-write-without-earlier.md).
A cut needs one instant T: nothing that arrives after T is in it, and nothing outside it is answered before T.

## Options

| Option | Verdict |
| --- | --- |
| Hold the answers from after the cut until all partitions have ended it, with a timeout | Not built. Each second all answers wait for the slowest node, or beside a slow link the archive has no points |
| Check afterwards whether any two writes can be out of order | Not built. Under load they always can |
| Each partition raises its own number at T | Not built. It saves the wait for the control group's commit, but the lease and the events' lineage assume that no number precedes its metadata |
| Announce T, and hold proposals from then until the next number arrives | Built first. Commands still ran in the pause, so their events had the cut's checkpoint and their entry the next one. After a restore, a consumer would have kept events of lost work |
| **Announce T, and hold commands** | Chosen. The pending batch is proposed before the number rises, so it stays in the cut with its events |

## Rules

1. Each heartbeat has its node's monotonic time. That time has passed when the heartbeat arrives, so the control leader has a lower bound of each node's clock. It keeps the best one, less 0.1% of its age.
2. A notice gives each node that bound for T, one tick ahead. The control leader raises the checkpoint no earlier than T, and defers its routine raises meanwhile.
3. A partition runs no command from the bound until it has the next number, or until a timeout. A slow node thus pauses earlier and longer, and no other waits for it.
4. A partition confirms the cut if it has run none after the bound, and has led since before it. A cut without all confirmations is replaced, and unless a leader has changed, the lead and the timeout double.
5. Cuts are at least five pauses apart. In the first version, a control group that needed 0.9 s per commit would have paused all partitions for 90% of the time.

A lost notice or a timeout therefore costs a point, and never its order. Only the rate of the clocks is assumed. The routine raises are no points, and stay unannounced.

## Cost

Each heartbeat grows by 20 bytes, and each cut sends one notice per node. A run of commands reads one volatile field. Each partition pauses once per cut, for about one commit of the control group.

Three nodes and one client shared three cores. The client made 300 creations a second over REST for 30 s, with a point each second. The builds alternated, before rule 5:

| Build | p50, ms | p99, ms | Longest, ms |
| --- | --- | --- | --- |
| Without the pause | 4.5, 9.3, 6.0 | 21, 38, 39 | 124, 184, 102 |
| With it | 5.8, 5.6, 5.2 | 26, 40, 28 | 72, 103, 136 |

The difference is below that machine's noise. Each run wrote 39 records, and no cut was replaced. It is not measured at full load, where a control commit takes longer.
If the control leader fails between a notice and its cut, all partitions pause for the whole timeout, once.

## Evidence

With one node's link delayed by 0.2 s, a client's sequential creations were out of order at 63 checkpoints of a one-minute run before the change. A run of 24 s after it had three such checkpoints, 5 s apart like the routine raises, which are no points.
Without the confirmation, or without the record of a partition's last run, `OrderedCutTest` restores a later write without the earlier one.
