# Goodput does not recover after a node's return

**Found by** an independent test of 0.4.0: `dispatch` at 20,000 messages/s, with clients that retry and have a deadline of 2 s, served 10,000 a second after a restart.

**Reproduced** on three nodes of one core with 6 partitions, at 7,200 of about 12,000 messages/s. The kill and the start cost nothing. The loss began 50 s later, when the leaderships returned.

## The loop

| Part | Measured on the restarted node |
| --- | --- |
| The warm-up ends at its time limit | 6,500 to 24,000 synthetic calls, against 65,000 on an idle node |
| The compilers still work | 45 to 52% of the core, for 25 to 30 s. The event loop gets 37% |
| All leaderships return within 0.3 s | Its partitions serve three quarters of their demand |
| Their clients retry at every gateway | 20,000 refusals a second per node, about a tenth of a core |
| Batches grow, and leases are returned | 5 to 40% of the jobs, each of which is then leased again from the backlog |
| On the index's node, the writer catches up | 38% of the core, and 10% for its garbage |

I had expected the refusals to be the loop, and planned to delay them. They cost about 6 µs each, so that would have gained a tenth and broken "refused on arrival".
Calls whose clients have left are already skipped.

## Fix

While its compilers are busy after the warm-up, a node takes half of its leaderships, for at most twice `warm-up`. Those train the engine's code. [Fewer leases are returned](returned-leases-under-load.md).

| One run each, without the index | Refusals | Longest wait, s | Below or catching up with the demand for, s |
| --- | --- | --- | --- |
| Before | 1,597,509 | 32 | Over 32, when the run ended |
| Half, counted at each tick | 2,268,782 | 44 | Over 44 |
| **The same half at each tick, and fewer returns** | 218,538 | 15 | About 16, at 91% or more |

**Failed first.** The throttle counted the replicas that still followed. It selected the second before the first transfer had ended, so all returned.

| Not built | Why |
| --- | --- |
| No leadership until the compilers are idle | The engine's code is compiled only when it runs, and the throttled warm-up hardly runs it |
| No further leadership while the node is congested | In an overload the node would never lead again |
| A lower priority for the compilers | A saturated node would stay in profiled code |

**Cost.** The other nodes carry half of the returning node's leaderships for 2 to 40 s longer. The half is per event loop and rounded up, so a node with one leadership per loop takes all.

**Test.** `LeaderRankTest.halfOfTheLeadershipsReturnWhileTheNodeCompiles`, `LeadershipRampTest`.
