# Small credit shares cost one demand per job

## Found by

`LoadTrafficTest.fewEnvelopesCarryOnlyJobDemand`, after an unrelated commit had shifted its simulated run.

## Symptom

784 envelopes carried only job demand, for 718 jobs. No answer was wrong.

## Cause

3dbd9bdb limits the stream of a polling worker to one job instead of four or more. In this workload, a partition's share of a gateway's capacity fell from 3 or 4 jobs to 2 or 3.
A share of 2 was topped up after every job: with seed 1, the top-ups rose from 171 to 291. The cause was read from counts by old and new credit, not bisected.

The other demands, 355 before and 375 after, revoked one job of credit from a partition above its share, whether or not the total exceeded the capacity.

## Fix

`CreditAllocator` tops up below half of a share, not at half, and revokes only while the total exceeds the capacity.

| Demand-only envelopes per job | Seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Release 0.2.0 | 0.78 | 0.64 | 0.71 | 0.59 | 0.57 |
| Before the fix | 0.96 | 1.05 | 0.92 | 1.11 | 0.94 |
| Only the later top-up | 0.78 | 0.93 | 0.78 | 0.70 | 0.69 |
| **Both changes** | 0.68 | 0.58 | 0.76 | 0.73 | 0.60 |
| Rejected: tolerate one job above each share | 0.39 | 0.40 | 0.42 | 0.41 | 0.41 |

The last option lets a burst lease half as many jobs again as the workers can take.

Wrong guess: that the remainder of the division moved between partitions. Keeping it in place changed no count.

## Cost

A share of 2 runs out before its top-up, so more jobs go to a gateway that must first answer a ping: 7% instead of 2%. The table includes those answers.

## Tests

`LoadTrafficTest`, unchanged, and `CreditRevocationTest`.
