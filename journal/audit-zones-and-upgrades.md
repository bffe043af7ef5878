# Auditing zones, upgrades, batches and listeners

## Problem

The [audit](../docs/audit.md) had no zones and ran one release. Batches and listeners had met faults mostly in the simulator, and in scripts that kept no record.

## Design

| Subject | Options | Choice |
| --- | --- | --- |
| A zone's power loss | Network namespaces, as in `bin/zone-failures`, need root. SIGKILL resets the connections, which a machine without power does not | Half of the losses pause the zone first. It is killed, and loses its tokens, only when it returns |
| A wiped zone | A partition that was created during an earlier outage can have two replicas in one zone. Wiping those is outside the fault model | The fault first waits until each group has a majority outside the zone. That also checks that replicas spread again |
| The upgrade | As one fault, no other fault would meet a cluster of two releases | One step before each fault, with one step back. The finalization starts just before a fault, and is repeated until it succeeds |
| The next release | None exists | The classes of `NextLevelBuild`, ahead of the jars on the class path of a copy of `bin/tierflow`. They change all records and two requests |
| "Exactly once" of a batch | A second migration or cancellation leaves no trace | Most batches move a token back over a counter. The other types are compared field by field, and by their counts |
| The rate of batches | An open loop would exceed the limit of 32 batches in an outage | Three closed loops, each with at most one batch |
| A listener's decision | Two holders of one job could decide differently | It follows from the assignee |
| Concurrent assignments | A rejection as busy may be evaluated again, so a late repeat can win | One at a time. The exact sequence of jobs is then known |

The first run with zones reported a batch that never completed. That was the checker's error: the concurrent repeat of a poll had answered `ACTIVE` first, and the checker kept only that answer. Polls are no longer repeated concurrently.

## Runs

All shared their cores with other work, at load averages of 50 to 170, and ran without warm-up. None had a loss or a wrong answer.

| Commit | Nodes | Minutes | Faults and additions | Longest time for which a key was unusable |
| --- | --- | --- | --- | --- |
| `4d02be98` | 3 | 2 | A kill and a pause | 10.6 s |
| `4d02be98` | 6 | 9 | The three faults of a zone, an old disk, the upgrade. It had the checker's error | 3.5 s |
| `4d02be98` | 3 | 10 | Eight random ones, the upgrade, a restore from the log archive | **15.7 s**, after a restart of all nodes on three shared cores: 49 of 53,305 checks failed |
| `88e2a903` | 3 | 7 | Nine kinds | 3.5 s |
| `ea2c29e5` | 6 | 9 | Five faults of a zone, two takeovers with an old disk, the upgrade | 3.0 s |

The last three, on `9459e4ca`, are in [the guarantees](../docs/guarantees.md#independent-audit). Each passed at its first run, at load averages of up to 150.

In the last run with zones, each of five finalizations was rightly refused, because the command needed longer to start than the fault, and a node was down by then. The sixth had no fault.
So a fault during an accepted finalization is not shown. A next version should begin the fault when the command has connected.

## Checks outside the audit

Scripts drove real processes through REST and the command line.

| Comparison | Result |
| --- | --- |
| Random models with listeners, each run twice in lockstep with the same calls and modifications. The twin had its keys in another slot, and migrated between equivalent versions. 718 pairs ran beside 13 kills or pauses, resizes and a planned switch, and 316 without faults | [The first called instance queued last](bugs/first-called-instance-queues-last.md). Ten more pairs differed only in the order of their keys after the switch, which is unspecified |
| Polls with a job timeout of 500 ms, while the other nodes paused | 12 of 644 jobs arrived about 2 s after their deadline, [a regression](bugs/job-event-lacks-worker.md) at the level `elements`. After the fix, 0 of 725 |
| A batch over 3,000 instances, a waiting listener call and messages to other slots, through a failover to a standby, a planned switch to the next, and a restore | Each applied once. The batch had ended before the backup's cut, so only the two promotions interrupted one |
| The keys of the same calls on an original and on two restores | 84 keys of ten kinds each, and none shared |
| An export across four restores of the disk and two restarts | Exactly the four gaps, and no missing or undone instance |
| About seven times the capacity, with calls that count their effects | 14,000 refused calls had no effect. 5% of the creations and 17% of the messages were accepted. With steps of over 5 ms, creations had no such disadvantage, and accepted messages waited 6.6 s in the median |
| 20,000 random and mutated JSON bodies, against another parser | Equal, except for names with an unpaired surrogate, which are refused |
| The engine against the index, PostgreSQL and JSON Lines, across a kill, a gap, a move of the index and a restore | Equal |
| A kill or a wipe of the leader while a follower had skipped entries during its snapshot | No loss in two runs. They missed the case for which [that design was reverted](bugs/commits-wait-for-a-snapshot.md), in which both followers skip. A third run stopped, because a snapshot drops the records of tokens. That is now a known issue |

The lockstep comparison needs no model of BPMN, and found in minutes what the directed tests of 16 edge cases did not. Reading a fresh commit for the promise that it touches found the other bug.
