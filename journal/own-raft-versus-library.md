# Own Raft versus a library

## Problem

A node runs several Raft groups. The CPU budget is 100 us per message over all three replicas, and
a failover should stall clients for about 100 ms. Three needs follow: one log and one fsync for all
groups of a node, a whole cluster that runs on one thread from a seed, and a rule that keeps a
replica with an old disk from voting ([admission.md](admission.md)).

## Options

The library figures were measured before this module was written: three processes with 4 cores
each, fsync on, 256-byte entries, an empty state machine, CPU summed over all three. The last three
columns come from APIs and documentation.

| Option | CPU per entry, 30,000/s, 16 groups | SIGKILL to next commit | Shared log | Own clock and threads | Old or empty disk |
| --- | --- | --- | --- | --- | --- |
| SOFAJRaft 1.4.1 | 324-336 us | 220-650 ms | Must be written | No | No guard found |
| Ratis 3.3.1, tuned | Saturates at 19,000-21,000/s | 350-870 ms | No | No | Partial |
| MicroRaft 0.9 | Not measured | Timeout in whole seconds | Must be written; flush blocks | Yes | Documented as unsafe |
| A bare replication loop, one stream | 14-15 us at 60 entries per batch | No elections | | | |

Each library lacks at least two of the three needs, and the fastest uses three times the whole
budget. The bare loop shows why: a replicated batch costs about 1 ms of CPU whatever it holds, so
the batching across groups decides the cost, and a library does not expose it. Raft is therefore
written here. The CPU cost of this module on real sockets and disks is not measured in this entry.

## What owning it bought

| Choice | Effect | Test |
| --- | --- | --- |
| Messages carry the newest quorum round, and responses echo it | A confirmed proposal is one append and one response per follower | `LeaderSessionTest` counts 4 messages |
| Heartbeats per node pair | 20 idle groups with one leading node send 80 messages/s; per group it would be 1,600 | `LeaderSessionTest` |
| One sync per loop iteration, one state-writer hand-off per 15 ms | Wake-ups do not grow with the group count | |
| Timeouts count ticks | A stalled loop suspects nobody | [failure-detection.md](failure-detection.md) |

## Departures from textbook Raft

- **An entry commits only when the leader has synced it too.** The leader's sync still runs in
  parallel with replication. Admission needs the rule, and it keeps the store from running ahead of
  the log. The cost: a slow leader disk delays commits even if both followers are fast.
- **A leader is always a voter.** An outgoing leader transfers the leadership while the joint
  configuration holds, and its successor appends the final one. A removed replica then never holds
  the entry that excludes it, and never needs to campaign as a non-voter.
- **Learners are not in the log.** Each leader derives them from the target assignment, so a
  superseded target needs no entry to undo it.
- **A conflict rewinds to the follower's commit index**, which always matches, instead of searching
  term by term. The uncommitted suffix is bounded, and the follower skips entries that it has.
- **The follower tracks how far its log matches.** The leader's match index may predate a rollback.
- **The log is retained for a follower that is catching up**, for up to 4 GiB of new entries.
  Otherwise compaction passes a long snapshot before it is installed, and the transfer never ends.

## Wrong guesses

`RandomizedFaultTest` runs 3 to 6 hosts with loss, reordering, duplication, cuts, pauses, crashes,
stalled, wiped and rolled-back disks, and membership changes. It found no safety violation, but
these ways in which a group stopped converging:

| Defect | Seeds that failed | Fix |
| --- | --- | --- |
| A node was removed and added again before the removal committed. Its old replica occupied the disk and waited for a committed assignment, which waited for the new replica. The first design committed an intermediate configuration under a skipped epoch, and ran out of epochs. | About 45 of 300 | Intermediate steps within an epoch remove one old voter at a time, and the leader's heartbeat orders the deletion |
| An initial voter was dropped from the target before its node had created it, and the group never had a quorum. A disk was rolled back to an older identity after the leader had seen the newer one. An intermediate step dropped voters that were only slow. | 4 of 500 | Committed voters are created too; the deletion order goes to any silent peer; only voters silent for 20 election timeouts are dropped |
| A learner restarted just before its promotion. Without a leader it never learned that it was a voter, so it never asked for admission. | 7 of 3,000 | Vote requests carry the candidate's configuration |
| Two voters were added again, and one had already lost its old replica. The leader counted it both as ready and as blocked, and took no step. | 1 of 20,000 | Only a learner that is not ready can be blocked |

With these fixes, 20,000 seeds pass. Before the last one, 1,500 also passed on the production
write-ahead log over simulated files.

Keeping a re-added replica's identity looked simpler than intermediate steps, and is unsafe: a late
report of the removal would make the node delete a replica that is a voter again.

An intermediate step can leave a group of three with two voters for a moment. A wiped disk is then
no minority, so the test does not wipe a disk and supersede a target in the same round. A sole voter
cannot be replaced by a new identity on its own disk; the group keeps serving, and any other target
resolves it.

## Do the tests notice a missing rule?

Each rule was removed in turn, and 500 seeds were run.

| Rule removed | Seeds that failed | Scripted test that fails |
| --- | --- | --- |
| Votes compare logs | 215 | |
| Admission: no vote for a log behind the best answer | 26 | |
| Admission altogether | 21 | |
| Reads wait for a quorum round | 12 | |
| Joint quorums | 2 | |
| One vote per term | 0 | `QuorumRuleTest` |
| Followers acknowledge only synced entries | 0 | `QuorumRuleTest` |
| The leader's own sync | 0 | `QuorumRuleTest` |
| Only an entry of the own term commits by counting | 0 | `QuorumRuleTest` |
| Unadmitted replicas do not count | 0 | `QuorumRuleTest` |
| Admission: votes only in later terms | 0 | `QuorumRuleTest` |
| Admission: second round | 0 | `QuorumRuleTest` (checks that it runs, not the race that it prevents) |

The guess that random faults would cover all rules was wrong: seven of twelve mutants survived.
Probably the rules mask each other: admission treats every restart as a possible rollback, which
also repairs an acknowledgement of unsynced data, and the pre-vote leaves few split votes.

To run more seeds: `bin/build -pl raft -am test -Dtest=RandomizedFaultTest -Draft.seedCount=5000`.
