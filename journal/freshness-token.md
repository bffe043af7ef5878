# The freshness token

## Problem

After every start, a replica needed the answers of all other voters ([admission](admission.md)), because nothing on a disk shows that it is no old copy.
[Demotion](demotion.md) limits that wait to the first 9 s of an outage. With a zone down, 9 of 39 failure scenarios on real processes still needed an operator, most of them after one
ordinary restart. Plain Raft serves in those cases, and loses data on a restored disk. A one-node cluster had no voter to ask at all.

## Design

Evidence about a disk must be outside it. Memory outlives a process and is part of no backup, so a mapped file in tmpfs holds the token's id, the last process's id and the log's synced position.
The log writer stores the position after each fsync and before any callback: one volatile store per batch. Terms and votes are in the same log, so the position covers them.

The token is **valid** if the boot id, the process id on the disk and the identity of that file match, and the recovered log reaches the position. Otherwise the process starts a token with a new id.
The comparison precedes the log's first write: that empty batch would otherwise carry an old log past the position.

A valid token shows only that nothing was lost *on this machine*. The disk may have run elsewhere, and have been restored to the state in which it left. So each voter records, in its hard state, the token id of each peer.
A process elsewhere has another id and needs all voters, and each of them revokes the record before it answers. **A replica is admitted once a quorum has a record of its token's id.**

| Rule | Patch (`token-...`) | Without it | Steps in the model |
| --- | --- | --- | --- |
| The position covers terms and votes | `position` | A second vote in one term | 6 |
| The disk names its last process | `stamp` | An old copy grows past the position elsewhere, unseen by any peer | Not modelled |
| A query with another id revokes the record | `revocation` | A disk returns to its old token | 6 |
| The answer waits until the revocation is synced | `revocation-synced` | A kill of the voter brings the record back | 7 |
| A token is recorded only after admission, catch-up and a sync | `after-catch-up` | A restart forgets the log position that the admission required | 10 |
| A demotion, or a snapshot that [may skip one](bugs/snapshot-drops-token-records.md), drops all records | `demotion`, `snapshot` | The peer was admitted without asking this replica | 21 |
| A voucher's log must have the newest committed configuration | `voucher-configuration` | It has missed its own demotion and promotion | 20 |
| The vouchers are a quorum of every configuration that may follow too | `configurations` | A replaced voter knows only the joint configuration | 13 |
| An admission without the token drops all records | `unverified-records` | A restored voter catches up, and keeps a revoked record | 16 |
| A starting replica drops the records that a voucher lacks | `adopted-revocations` | It made the revocation on another machine, where it was never admitted | 12 |
| A voucher counts only if it is admitted, or a quorum vouches for it | `corroboration` | Old disks of a group of five admit each other | 15 |
| A quorum is more than half of all replicas, demoted ones included | Part of [demotion](demotion.md) | The same, with two demoted | 25 |

A record is written only from the response to the voter's own request, whose nonce changes with each event that would have revoked it. A learner is recorded only once its promotion has committed,
since a promotion admits it without a query. As after any admission, the replica does not vote in the term in which it starts.

## Options

| Option | Verdict |
| --- | --- |
| The token alone, with a list of the groups that have caught up | Loses a write in 6 steps: a rescheduled pod with a volume snapshot |
| The transport's `known-processes` as the evidence | It names the *last* process. One start on the old machine that crashes before its admission replaces the name of the process elsewhere. The simulator does not run it either |
| A query writes the record | A delayed query of the old process writes it back. A query now only revokes |
| The token's id in the replicated log | It would have to commit before the replica votes, which no full restart can do |
| The records in tmpfs too | No fsync, but a variable layout for thousands of groups, and no simulation of lost writes |
| **Records in the hard state, on request** | Chosen. The record itself says "admitted and caught up", so the token needs no list of groups |

The cost is one fsync at each start, one more on each voter for a start without a token, and two messages and a hard state for each pair of replicas after such a start.

## The model

[`models/freshness-token.cpp`](models/freshness-token.cpp) has terms, votes, joint configurations, announcements, demotion, replacement, kills, reboots, restored and empty disks, moves and returns.
Besides lost entries and two leaders, it reports any admission by a token after a process with another token was admitted. `freshness-token.sh` runs the cases.

| Search | Bounds | Result |
| --- | --- | --- |
| Exhaustive, 3 replicas | 7 cases of up to 2 elections, 2 changes, 2 moves and 2 restores | No violation in 1.1 to 36 million states each. Two larger cases did not end within 7 minutes |
| Exhaustive, 5 replicas | 1 move and 1 restore | No violation in 1.8 million states |
| Random walks: 3 and 5 replicas, and 3 with 1 or 2 spare nodes | 3 million each, with up to 8 elections, 6 changes, 5 kills, 5 moves and 5 restores | No violation in 8.3 million admissions by token |

It omits delayed messages, snapshots, `continue-without` and the refresh of answers. For five replicas its evidence is the walks, not a proof.

### Wrong guesses

- My first rules lacked `adopted-revocations`. I had assumed that a process which is never admitted leaves no trace that matters. It answers queries, and so makes revocations. The first run of the model found it in 2 s.
- I expected that a voter without a token must ignore its records. The model showed that corroboration already covers it, so that rule was never built.
- Uniform random steps missed several removals, such as `demotion`. Walks that run whole admissions and changes, and omit a few of their steps, find all in the table. They find the removal of the start term only with some weights.
- A voter first dropped the query whose revocation was not yet synced, and the asker repeated it 50 ms later. That changed the outcome of a scripted election, so the voter now answers after the sync.
- Records were first requested on ticks only, which took up to three. A test that killed a node 115 ms after the cluster's creation found none.

## A wiped partner

C is demoted, B is wiped, and A restarts. No voter can vouch for A, and B's empty answer does not count, because B might have been replaced long ago. The control group then waits for `cluster confirm --disks`.

I built a rule for it (commit fd2eb976): A counts the empty answer if the absent voters exhaust the limit of damaged disks, and every other replica, here C, has a record of A's token. It ended that wait on real processes, in 47 s for the whole scenario.
It also has a twin within the fault model, with no statement of an operator: C is demoted and hears nothing, A moves, and D replaces B. B is wiped, A returns to its old disk and token, and D is cut off. A, B and C have the same disks, tokens and messages in both.
I first listed that history as outside the fault model, because it is so unlikely. That weakened a promise to save a command, so the rule was removed.
`FreshnessTokenTest.diskThatReturnsToItsOldTokenIsNotTrustedBesideAReplacedAndWipedPartner` fails with it.

## One-node clusters

A snapshot from before a cluster's growth equals that node before its growth. The only member therefore needs a token whose process has seen current metadata. A process that only waited must not leave such a token.
After a reboot it waits for an operator. `standalone` removes the wait by removing the growth. It is recorded in the metadata, so an earlier snapshot lacks it and still waits, which makes it safe to set later too.

The token replaces the marker file that recognised copies by their creation time. Where a file system has no such time, the JDK returns the modification time, which `cp -a` keeps. The token compares the inode number as well.

## Evidence against a disk

A token that is invalid for the same disk counts as evidence that the disk is old, [whatever token id that has](bugs/confirm-accepts-copy-from-before-a-reboot.md). The next token keeps that finding until the disk has caught up or the later state is restored, and the node refuses a confirmation.

## What no node can detect

Each history has a twin in which the disk is intact, and in which the running nodes have the same disks and tokens and receive the same messages. Refusing the one refuses the other.

| History | Twin |
| --- | --- |
| A and B commit without C. B is restored and reboots, A is down, and an operator confirms B | The same without that commit. This is the only case for which the command exists |
| B moves while C is cut off, is confirmed there, and commits with A. It returns to its old disk and token, A is down, and C vouches | B is killed, and A fails |
| The only member moves, is confirmed, grows and returns to its old disk and token, while the others are silent | It is killed |

The last two need a confirmation, a volume snapshot of exactly the moment of the move, and a first machine that has not rebooted since. The second is new with the token: without one, B waited for A in both twins.
Its confirmation is truthful, but leaves a record that no node can revoke. The commands first only told the operator to delete the token on the first machine. [Now they refuse a moved disk](bugs/confirmed-move-returns-to-old-token.md) without that statement.

## Tests

`FreshnessTokenTest` replays the model's counterexamples, and fails under each patch. The faults `RETURN_TO_TOKEN`, `KILL` and `POWER_LOSS` are in the random runs.
`LogTokenTest` kills a log at every file operation, and restores copies from those moments on two machines. `TokenRestartTest` runs real processes.
`TokenKillPointTest`, with `-Dtierflow.killPoints=true`, kills one at 5 steps of the batch of a write, a vote and a catch-up, each with and without a restore. All 30 cases passed on the first run.
The systemd unit's settings were not run under systemd.
