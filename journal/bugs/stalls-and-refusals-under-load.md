# Late refusals, and three reports of stalls (open)

**Found by** the project's own load and fault runs. Each was tried once more, with three nodes and the generator on 4 shared vCPUs, which served about 7,500 `shipment` messages/s.
A fourth node with its own generator shared them in the first two trials. The last three trials had `log-retention=128MiB`.

| Report | Trial | Result |
| --- | --- | --- |
| Refusals are late | `bench --scale 0.1,0.2,0.3,0.45,0.6,0.1,0.9 --duration 10s` | Reproduced. Their p99 was 0.1 to 3.6 s, and above 2 s in three of the six overloaded steps. The generator's own lag was up to 0.9 s |
| 20 planned stops at a quarter of the reference load: a stall of 11.7 s and 126,000 refusals | `chaos --scenario rolling-restart --scale 0.08`, only 3 stops | In part: stalls of 1.9 to 2.6 s, up to 4.8 s after the return, and 219 refusals. The cause is not confirmed |
| 18 kills with retrying clients: refusals in 12, waits of 16.5 s, no final check | `chaos --scenario kill-leader --workload dispatch --scale 0.07 --request-timeout 2s --retry-interval 0s`, only 3 kills | Not reproduced: no refusal, the longest wait 0.63 s, and the final check finished. Unlike in the report, two nodes could carry this load |
| 17 elections while deployments filled a log of 128 MiB | 307 deployments of 3 MB in 100 s beside 300 messages/s | Not reproduced: three elections, all planned transfers to a node that had just restarted |

The checker found no violation in any trial. After the last one, `local stop` reported that a node had not stopped within 30 s. It ended by itself, and its log was not kept.

## Late refusals

**Cause.** A loss of capacity begins like a stall, whose calls must be queued. Once it has lasted long enough to be an overload, the gateway refuses the calls that have waited for 2 s.

**Why it stays.** When such a call arrives, the gateway cannot know whether the capacity will return. Refusing it then breaks the promise that a stall of 3 s refuses nothing
(`OverloadTest.aTransientSlowdownRefusesNothing`). Serving it later [kept all new calls out](../load-shedding.md#each-rule-removed), with waits of 7.9 s. No new design was tried.

**Test.** `OverloadTest.aLastingLossOfCapacityIsRefusedOnArrival`, an expected failure.

**Checked again.** The argument holds for a large loss. At a tenth of the capacity, the calls of the first 2 s are 14 s of work, so some must be refused late. At a fifth, as in the test, all could be served in 9 s, and refusing them is a choice that keeps new calls served.

## Planned stops

A restarted node warmed up for 41 s, on the same cores as the two that carried the load. That would explain this trial, but not the report, whose nodes had their own machines.
`chaos` does not ask `/health/ready` before its next fault. The simulator models neither compilation nor shared CPUs, so no deterministic test reproduces these three reports.

**Test.** `OverloadTest.aHandoverToALeaderThatIsSlowForEightSecondsRefusesNothing` is an expected failure. It shows the likely mechanism, not a confirmed cause: at a quarter of the usual capacity,
a new leader that is too slow for over 3 s counts as overloaded, although it would serve every call within its timeout. As with late refusals, the gateway cannot know that the capacity will return.
The long waits of retrying clients match the [starvation of slots](overload-after-full-restart.md#starvation), which is fixed. The reports' runs were not repeated with that fix.

## Refusals during a resize on disks that are 70% full

Not tried on real processes again. The report saw them while free space was below `min-free-disk`.
A simulated growth from 2 to 4 partitions on such disks refused no publication, so there is no test.
