# Admission of a restarted replica

## Problem

Raft assumes that a disk keeps what was synced. A disk restored from a backup or a virtual machine
snapshot breaks that, and nothing on the disk shows it. Commit an entry on A and B, restore B, stop
A: B and C elect a leader without the entry. `VoterRecoveryTest.plainRestartOfAnOldDiskLosesWrites`
reproduces this. B may also vote twice in one term.

The fault model: in each configuration, fewer than half of the voters have a damaged (old or empty)
disk that has not caught up yet. Any number may crash.

## Options

| Option | Old disk | All nodes restart | One voter down, another restarts |
| --- | --- | --- | --- |
| Plain restart (`plainRestarts`, off by default) | Loses acknowledged writes: 21 of 500 fault seeds fail without admission | Needs a majority | Serves at once |
| Recover from a current leader after each restart | Safe | Never returns, since nobody can become that leader | Waits |
| The control tier vouches for a disk by a generation counter | Lost an acknowledged write in a model; a copy from the current run has the current generation | Depends on the control tier | Serves |
| **Ask all other voters** | Safe | Returns when all nodes answer | Waits for the absent voter or `node confirm-disk` |

Only the first and the last were built. Robustness comes first, so the last is the default. Without
faults it costs two round trips per start and nothing afterwards. Its real price is the last column,
and which [demotion](demotion.md) limits to the first 9 s of an outage, and
the same wait applies to a new group one of whose initial nodes is down. After 2 s the log names
the missing nodes and the command. `confirm-disk` has the risk of a plain restart, for one start.

The [freshness token](freshness-token.md) later removed that wait for every restart without a reboot.

## The rule

Until all other voters have answered a query of this incarnation, a replica neither votes nor counts
toward a commit or a read. It does accept entries. It adopts the highest reported term and votes
only in later ones. Until its own log is as up to date as the best reported one, it supports no
candidate behind that log, itself included.

Why it is safe: a forgotten vote mattered only if some candidate reached that term, and a forgotten
acknowledgement only if some leader held that entry. Both are among the other voters.

These details were added by reasoning about races; none was first seen in a failing seed.

- **A commit needs the leader's own sync.** Otherwise: A acknowledges an entry and is rolled back;
  C answers A without the entry and then receives it; the leader commits on A and C, and loses its
  unsynced copy in a crash before it answers. No answer shows the entry.
- **A query resets the leader's progress for the asker**, and responses count again only after a
  fresh probe, so a delayed acknowledgement of the old incarnation is ignored.
- **Votes name the candidate's incarnation.** A candidate sends its requests before its own term is
  synced, so after a crash it could collect a vote meant for its earlier run.
- **Two rounds.** With five voters and two damaged disks, C can answer, then vote for B, and B can
  lead and lose its disk before it answers. The second round asks C again after B's first answer.
- **The same incarnations in both rounds**, and a new admission if a restarted voter reports less. [A model found the loss](bugs/entry-escapes-admission-rounds.md) without them.
- **Answers are refreshed while no candidate reaches the best one.** That log may have lost an
  unsynced tail since. Every answer given after the start is valid, so the newest replaces the others.
- **A learner reports no log position**, since it could not campaign with it.

## Whom to ask

The voters of the newest configuration that anyone reports as committed, and of all later ones.
Voters of older configurations are not asked, or a replaced dead node would block every restart. A
removed replica's tombstone keeps the configuration that excluded it, and so refers an old disk to
the current voters. A learner whose running incarnation is named by its promotion is admitted
without a query, so a dead voter can be replaced.

## A promotion is announced first

Asking the voters was not enough during a replacement. A appends the joint configuration ABC to ACD, which reaches
only D. A votes for D, is rolled back, and asks B and C, who know nothing of D. B then elects A, and C, on a delayed
request, elects D in the same term. A model found this; 4,500 random seeds had not. `ReplacementTest` reproduced it on the
first run, with two leaders in term 3.

| Option | Verdict |
| --- | --- |
| Ask the replicas of the target assignment too | The rolled-back node's metadata is as old as its log, and partitions must restart without the control group |
| A learner votes or campaigns only once its promotion has committed | The joint configuration can commit without D's knowing it. With B and A then gone, C needs D's vote |
| **Commit a configuration that names the learner, then the joint one** | Chosen: one more commit and tick per change |

The announcement is an ordinary configuration entry with the same voters and the next `step`, so histories, snapshots
and tombstones carry it unchanged. A restarted voter waits for announced replicas, which costs availability, so:

- The leader announces only learners that are ready for their promotion, and withdraws one that is silent for an election timeout.
- The commit of a configuration syncs the commit index. Otherwise a power loss after a withdrawal leaves all voters waiting for the dead learner.
- A waiting replica keeps querying those that have answered, and uses only the latest report of each. The first
  version of admission remembered every uncommitted configuration for ever, also one that a later leader had overwritten.

A joint configuration that the first release appended without an announcement completes as before
(`AnnouncementTest`). Until it commits, its new replicas [need the votes of all outgoing voters](bugs/unannounced-replica-becomes-second-leader.md).

## A replica that does not exist answers "empty"

A node with a new disk, or one that has removed or not yet created the replica, answers for that
identity with an empty log. Otherwise one wiped voter would block the restart of the other two for
ever, although they are a majority with intact disks.

This is as safe as the rest. An empty answer is what the oldest possible copy of that disk would
give, and the protocol already has to accept answers from old copies, since it cannot recognise
them. If the asker's disk is intact, it has forgotten nothing and needs no answer. If it is damaged
too, the two are a minority only among five or more voters, where every quorum also contains an
intact voter, who answers. The absent replica never votes or acknowledges. A replica that exists but
is still opening must not answer at all, because it would count as a further damaged disk; its host
drops messages until it is open (`openingReplicaDoesNotAnswerAsEmpty`).

## Except for a retired group

That argument assumes that a damaged disk stays damaged until it has caught up. A replica of a retired
partition never catches up. Random seed 102442 (with `RESIZE`) restored one node from a copy made before
a shrink, let it catch up in all live groups, and then restored a second. The tombstones answered
"empty", both old replicas were admitted, and they elected a leader for slots that had moved away. The
run stopped when their stores diverged from the earlier history. A gateway with the old metadata could
have read stale values there, and had writes acknowledged and lost. It took 1 of 4,500 seeds.

An answer now says that the group is retired, and the asker deletes its replica. Silence would also have
kept it unadmitted, but only until a `confirm-disk` for another group's sake.
`RecoveryTest.restoredDisksDoNotReviveARetiredPartition` fails without the change.

## Limits

- A rollback of a majority cannot be detected. An only replica is [checked against the record](bugs/restored-disks.md), which does not restore its writes.
- A disk restored to a configuration all of whose other voters have since been removed and wiped is
  protected only if its node's metadata names the newer assignment.
- A virtual machine resumed with its memory is not a restart, and skips admission.
