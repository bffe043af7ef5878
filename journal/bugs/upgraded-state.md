# State of 0.1.0 gave wrong answers after the upgrade

**Found by** an independent model tester of operators' tools. Each cause is a field that 0.1.0 did not store.

| Symptom | Missing field | Fix |
| --- | --- | --- |
| A query omitted variables of 2 KB beside ones of 3 MB, and took over 9 s for 3,900 variables of 1 KB | A large variable's size | Another thread measures all such records in one pass, and keeps only the sizes. The usual selection and prefetch follow |
| Timers fired 58 minutes early after 0.1.0 had once run with a clock that was ahead | A timer's wait, and whether it names dates | Both are derived from the timer's definition, if its slot time comes before its calendar time. The review of date timers derives the latter too |
| Buffered messages expired without being counted | A channel's first unconsumed position | It is the highest cursor of the channel's groups. With that alone the tester's script still failed, because the channel's only task was due when its request record expired, after 130 s. The first term therefore rewrites the channels whose cleanup is that near |

**Rejected.** Prefetching variables in small batches: each may have 4 MiB, so 3,900 of them would still restart the transaction 650 times.

**Cost.** Such variables are read twice, until a change of their scope stores the sizes.

**Limits.** A computed duration is evaluated with the current variables. If those have shortened it, a timer from before a clock error can still look like one from
the error. If the evaluation fails, the timer waits for its calendar time.

**Tests.** `StoredInstanceTest`, on a state that release 0.1.0 wrote.

## Large results in the request index

A model that read the code noticed that 0.1.0 stored whole results in the request index, whose scans were limited only by count: 256 results of 4 MiB would exhaust the heap
12 minutes after the upgrade. Those scans now end after 1 MiB. `StoredInstanceTest.largeResultsOfRequestsAreDeletedInSmallScans` shows it.

## A start lock without a holder

A search during a succession missed both instances, because a lock of 0.1.0 does not name its holder. It seemed that only reading all instances of the slot could find a holder outside the mailbox,
but 0.1.0 already indexed those by their placement key. The first search by the key now reads them, 32 per transaction, and stores the holder in the lock.
`StoredMailboxTest.searchDuringASuccessionFindsTheHolderOrItsSuccessor` shows it.

## What stays open

| Subject | Reason |
| --- | --- |
| Messages that 0.1.0 lost or reordered before the stop | The state no longer has them |
| A stored message with TTL 0 can be revived | Its record does not say whether an acknowledged wait was still on its way. Dropping it would lose messages |
| A search misses the main key of an instance that a signal or another key started | The key is a function of the start variables, which later steps overwrite. Registering the current value would need a pass over all instances, and could list an instance under a key that it never had. Not attempted |
| A restored version repeats its finished start cycle | Neither release stored the count or the time of a deployment. A version that was replaced before its first firing leaves the same state, and must fire |
| A joint configuration without an announcement | The announcement must precede the entry. The upgrade steps wait for the change to end. `ReplacementTest.forgottenVoteElectsNoSecondLeaderInAChangeWithoutAnAnnouncement` is expected to fail |
| The quota does not count the start events of 0.1.0's resources | Counting needs the control group to compile them. Only the limit is looser. Not attempted |

An independent model tester of operators' tools found the third and fourth, which affect 0.2.0's state too.
`StoredMailboxTest` has expected failures for the second to the fourth, on a state that release 0.1.0 wrote, and `DeploymentRegistryTest` has one for the last.

## On real processes

A script upgraded three nodes with 136 instances in 17 kinds of wait, start timers, start locks, buffered messages and idempotency keys, and then resized.
All continued from both releases, and each refused the converted directory.
