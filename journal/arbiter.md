# The control group as an arbiter (designed, not built)

## Problem

C is demoted, B is lost, and C returns. A and C are a majority, and A has every commit, but the group waits for `continue-without`. That command lets A campaign among all members.
Doing so automatically is unsafe: A and C commit, A is rolled back, and A and the returning B admit each other under the old configuration. Someone must remember that the campaign was permitted.

## Rules

A grant is a row of the control group's record: the group, a version of its configuration, and one holder.

| Rule | Option of the model | Without it |
| --- | --- | --- |
| 1. A voter that may campaign, and whose latest configuration is committed, simple and has demoted members, requests the grant by compare-and-set. A version has one holder, and no older version gets one | `exclusive_grant` | Two leaders in one term |
| 2. The holder campaigns among all members, and appends that configuration first, as after `continue-without` | | |
| 3. A replica that starts without a token needs all members' answers, or a linearizable read of the record that shows no grant for its committed configuration or a later one. A grant is thus an announcement of all members | `restart_asks_arbiter` | Two leaders in one term |
| 4. A demoted replica is also admitted by that read and by witnesses: voters that may campaign, are at its committed configuration, and intersect every quorum | `current_witnesses`, `witnesses_block_quorum` | Not found, in 40,000 walks each; both follow from the argument, and stay |
| 5. If the configuration has a grant, its holder must be a witness | `holder_is_witness` | A lost entry: the holder commits with C, and C is rolled back and asks only the other voter |
| 6. A demoted replica in the holder's configuration votes for it even with a longer log | `demoted_log_ignored` | No leader, if the lost leader's last entry reached only the demoted replica |

My first draft had no rule 4, and so required the lost voter's answer to admit the returning replica, which is the usual case. Rule 4 is what makes the grant exclusive: without it, plain Raft would permit several holders.

## Results

[`models/demotion.cpp`](models/demotion.cpp) with `arbiter=1` has terms, joint configurations, rollbacks and wipes. `models/demotion.sh arbiter-removals arbiter` runs the cases.

| Search | Result |
| --- | --- |
| Three replicas, exhaustive: 2 terms, 2 rollbacks, 1 change; 2 terms, 1 rollback, 1 write (admission as one action) | Safe: 19,470,848; 886,650 states |
| Three replicas, exhaustive, with availability: 1 term, 1 rollback, 1 restart | Safe and available: 10,654,149 states |
| Three replicas, and five with one and two demoted: a million walks each | Safe |
| The same with availability | **An open wait**, after 1,705 to 6,094 walks |

In the two such waits that I read, the demoted replica was admitted while it was announced, received no entry, and holds a log position of the lost voter as its minimum. Rule 6 does not apply, because it knows an older configuration.
Letting a refreshed answer update the committed configuration should end that; it was not tried.

## Not modelled, and needed

- **The token.** A replica with a valid token skips rule 3. Check that against a grant that its disk's other process has used.
- **An unused grant.** If the lost voter returns first, the version keeps its holder. A leader that sees a grant for its configuration should append a new step.
- **Which groups.** Rule 3 makes a reboot beside a demoted replica depend on the control quorum. Store a flag in the demoting configuration, so that it applies only from five nodes. Only those groups may demote earlier.
- **The control group has no arbiter.** In `zone-loss-after-cut`, it has demoted the zone that returns, and stops with the partitions, so no grant can be recorded. The arbiter alone does not fix that scenario.
  A control group that never demotes would, now that the token covers restarts, but a survivor's reboot during a zone's outage would again stop it. That choice is open.
