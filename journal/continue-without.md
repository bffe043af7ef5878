# `continue-without` elects among all replicas

## Problem

A leads, B votes and C is demoted. After `continue-without` for B, A was the only voter. Run on both sides of a cut, the command made two leaders of one term,
and [no node can detect that cut](bugs/false-operator-statements.md#what-no-node-can-detect). Even a true statement left each new write on one disk, and the partition with one clock.

## Options

| Option | Verdict |
| --- | --- |
| A becomes the only voter, but starts its engine only once C has joined. C stores which survivor it has joined | A and B still both lead one term, and commit different entries at one index. The loser's replica would have to be erased |
| The election needs C's vote, and A is then the only voter | A commits while C's log is still old, so C votes for B in the next term |
| **A campaigns under the configuration in which all replicas vote, and appends that as its first entry** | Chosen. It stores nothing new for C: its vote and its log are the record of whom it has joined |

## Why it is safe

A demotion keeps every quorum a majority of all replicas: two of three, or three of five. So read every configuration as if its demoted replicas voted.
Demotions and promotions then change nothing, each real quorum is also a quorum of that reading, and what remains is plain Raft. That holds whatever the operator states,
as long as no disk loses data. A group of two or four replicas gains nothing: its demoted form has no such majority, or it has none.

- **A joint configuration stores the outgoing set's members.** Otherwise A, which has it, could complete that set with the new learner, while B, which lacks it, counts on C. Their quorums would be disjoint.
- **C may campaign too.** It can hold an entry that the survivor lacks, and would then refuse every vote.
- **Vote requests carry the statement**, because C is usually started after the command.
- **C is admitted once voters from every quorum have answered**, since the lost one never will. The first design dropped the named node from those that C awaits.
  That loses data if A's demotion of C is uncommitted, B and C have gone on, and C is then restored. So the rule covers all configurations that may be in force.
- **The new leader demotes a voter that has never answered it after one election timeout.** With the usual 20, a restart in the next 9 s would wait for the lost node again.

The demoted replica now also repairs a survivor whose store is unreadable, which was a known issue.

## Why it still needs an operator

A and C commit without B, which knows nothing of it. If A's disk is then restored, A asks only B, and both serve without those commits. Making each restart wait for C
would undo the purpose of the demotion. The statement is thus about disks: B stays away, or no disk is restored before B has caught up. The fault model lists this.

An erased C does not join either, because it may have forgotten that it joined B. That case, and a group of two, need `--accept-data-loss`, which keeps the former rule.
No system can make that one safe on both sides of a cut: each side has the inputs of a true statement, and must serve.

## Time

A survivor that serves alone trusts its own clock, as a one-node cluster does. The data age and its second source are deleted; see [verified downtime](verified-downtime.md).
One test changed its meaning: a jump of the only voter's clock source has the readings of its pause, and only one of the two can be right. The pause now counts, and the jump is tested with a second replica.

## Tests

`ContinueWithoutTest`, `RecoveryCommandTest.continueWithoutOnBothSidesOfACutLeavesOneLeader`, and the fault `FALSE_CONTINUATION`, which declares every node lost on every node.
The patches `continue-with-majority` and `demoted-admission` remove the rules.
