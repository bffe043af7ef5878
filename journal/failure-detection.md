# Failure detection and elections

## Problem

The stall at a leader's death should be about 100 ms after SIGKILL and at most 700 ms after a pause
or a cut, with no election in a loaded cluster without faults. Randomized timeouts trade one for the
other: libraries with timeouts of 150-300 ms took 220-870 ms to the next commit. Safety depends on
no clock, so a false suspicion costs only time, and detection can be aggressive.

## Design

- Heartbeats every 50 ms per node pair, and an election timeout of 450 ms.
- **Timeouts count ticks, not time.** The next tick is scheduled when the last one runs, so a stall
  of the local loop counts as one tick, and the queued heartbeats are read before the ninth.
- **A connection reset** from the leader's node ends stickiness and starts a pre-vote. The other
  follower refuses until it suspects the leader too, so one broken connection causes no election.
  The pre-vote repeats every 10 ms for half a timeout, then every 100 ms.
- **Rank order** spaces the followers 20 ms apart.
- **The pre-vote settles ties.** Of two pre-candidates with equal logs, the better rank refuses, and
  the one that grants defers its own campaign. Both reactions expire, because the favored replica
  may be able to send but not to receive. A follower with a longer log campaigns at once.
- **A leader without a quorum resigns**, and tells its followers.
- **A leader whose sync takes a whole timeout** (four for the state writer) transfers the leadership
  to a follower whose own storage has been pending for less than about half of that. When a shared
  disk stalls all replicas, there is no such follower and no election.
- **A transfer** stops proposals, waits for their commit, and tells the successor to campaign.

## Measurements

Virtual time from the fault to the start of the next leader session, as median / worst in ms over
300 seeds. Three simulated nodes, one request per 2 ms, 0.1-0.5 ms per message, 0.3-2 ms per disk
operation, and no CPU time. The figures compare mechanisms; they are not what a client sees on real
processes. Brackets count the seeds that needed more than one term.

| Variant | SIGKILL | Pause | Cut | Leader cannot receive |
| --- | --- | --- | --- | --- |
| **As built** | 6 / 17 | 429 / 456 | 428 / 455 | 481 / 509 |
| Resets ignored | 429 / 455 | same | same | same |
| No resignation | same | same | same | 859 / 905 |
| No rank order | 6 / 17 | 420 / 455 | 420 / 454 | 482 / 509 |
| No tie-break in the pre-vote | same | 429 / 542 [2] | 428 / 541 [2] | same |
| Neither rank order nor tie-break | 112 / 662 [264] | 422 / 562 [36] | 421 / 564 [33] | 586 / 1,139 [260] |
| A longer log waits for its turn | same | same | 429 / 476 | 481 / 526 |

As built, a stalled leader disk takes 431 / 457 ms and a planned handover 5 / 8 ms.

Rank order was expected to do most of the work. In fact the tie-break alone is as good with two
survivors, and rank order alone is not, since the ticks of two nodes are up to 50 ms out of phase.
Rank order stays: it costs 8 ms at the median of a pause, and it makes the successor predictable.

## What failed

- The leader queued its heartbeats before it checked its quorum, and they left after the
  resignation. The followers trusted it again for a whole timeout. The check now comes first.
- On disks with 500-700 ms per sync, no election finished. Each repeated vote request caused another
  sync, and the queue outgrew the candidate's timeout. A repeated request now costs no sync. That
  timeout doubles with each failed election.

## Preferred leader

The first replica of the target receives the leadership once it has been admitted, responsive and
within one timeout of the commit index, in applied entries, at every tick for 5 s. A failed transfer
doubles the wait before the next. A node that restarts every 3 s never gets the leadership back
(`ElectionTest.preferredReplicaLeadsAgainOnlyOnceItIsStable`).

On real processes this was not enough: a fresh JVM keeps up as a follower long before it can lead, and
the kernel delays the reset of a killed process. [The failover stall](failover-stall.md) has both.

## A stalled leader that cannot hand over

A transfer waits until the successor has the whole log. In seed 332075 (with `RESIZE,HANDOFF_FAILURE`), a leader's disk
stalled for good just after a restart, when its last entries were on that disk alone. Every transfer timed out, its
heartbeats prevented an election, and the partition never served again. Such a leader now resigns when the transfer times
out, provided that the other voters have a quorum with working disks. Without that condition, a merely slow leader
whose vote is needed would lose its term again and again.
