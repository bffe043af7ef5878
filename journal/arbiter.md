# The control group as an arbiter

## Problem

C is demoted, B is lost, and C returns. A and C are a majority, and A has every commit, but the group waited for [`continue-without`](continue-without.md). That command lets A campaign among all members.
Doing so automatically is unsafe: A and C commit, A is rolled back, and A and the returning B admit each other under the old configuration. Someone must remember that the campaign was permitted.

## Design

Elections among all members are plain Raft as long as no disk loses data, so any number of candidates may hold them. Only admission has to know that they were possible.
The record of a partition therefore has one number, `takeover_term`, which only grows. **Up to that term, a candidate may count demoted replicas. A replica that starts without its token asks them too, unless it knows a commit of that term or a later one.**
The read costs nothing: each process already confirms its metadata once with a control quorum, and it can have forgotten only what preceded its start.

| Rule | Patch (`arbiter-...`) | Without it | Model |
| --- | --- | --- | --- |
| A takeover needs a grant for its term | `grant` | A restored survivor and the lost voter form a second group | As the next |
| Admission asks all members unless the record excludes a takeover | `admission` | Two leaders in one term | 12 steps |
| That record is confirmed after the start | `current-record` | The old disk has an old record | By construction |
| Only a *committed* entry of the granted term excludes it | `commit-term` | C holds the takeover's configuration, B leads a later term without a commit, and C then wins with A and overwrites it | 14 steps, exhaustive |
| A demoted replica is admitted by witnesses: voters in every quorum | `witness-quorums` | The other voters have promoted it | Not found in 500,000 walks with the token; argued |
| A witness is admitted and has caught up | `current-witness` | Of five, the witness is the second old disk | The same |
| Witnesses count only if the record excludes a takeover | `witness-record` | C votes in A's takeover, is rolled back, and votes in B's | 6 steps |
| They do not count once a promotion's joint configuration is known | `unfinished-promotion` | The final one commits on the leader and C alone | 12 steps |
| Voters drop the token of a demoted replica | `token-revocation` | C moves, is admitted by A alone, and returns to its old token, for which B vouches | 15 steps |
| The first demotion decides whether a configuration is arbitrated | `inherited` | A takeover starts from an uncommitted second demotion, which the restored voter and one more old disk forget | Not found in 500,000 walks; argued |

These rules concern only availability:

| Rule | Patch | Without it |
| --- | --- | --- |
| A demoted replica campaigns too | `demoted-campaigns` | No leader, if the lost leader's last entry reached only that replica |
| A grant is requested only with new pre-votes of a majority | `pre-votes` | B reboots while C is down, A requests a grant, and B then waits for C: the outage that demotion exists to remove |
| A leader below the granted term enters it, and campaigns again | `unused-grant` | An unused grant makes every later reboot wait for C |
| A leader resigns if only a stalled voter keeps it in its role, and that voter refuses pre-votes | `stalled-voter`, `stalled-pre-vote` | No promotion commits, and no takeover starts |

## Options

| Option | Verdict |
| --- | --- |
| A grant for a configuration, with one holder, by compare-and-set | The first design; safe in a model without the token. It covered only committed, simple configurations, but a returning zone usually meets a leader that appends an announcement which never commits. It needed a rule by which C ignores its longer log, and had an open wait |
| The same with a set of holders, or none | Without holders it is a watermark over configurations. An uncommitted one of a later epoch then stays above all that commit |
| **A grant for a term** | Chosen. Terms are already totally ordered, any election passes an unused grant, and joint or uncommitted configurations need no case |
| Every partition is arbitrated, with no flag | On three or four nodes, reboots would depend on the control group for no gain |

A configuration is arbitrated if the cluster has five members and the demoted node is *recorded as down*. That shows that the control group has outlived the failure, and it needs no new timeout:
the demotion follows the record, after 1.25 s (a reset) or 3 s (silence), instead of 9 s. A planned stop keeps the 9 s, so that a cluster that is stopped node by node starts with any majority.

**The price.** While such a demotion lasts, a reboot needs a control quorum or the demoted replica. And between the early demotion and the ninth second, "C fails, B is lost, A and C restart with their tokens" now needs a confirmation:
a demoted replica vouches for no token. Before, that window had the opposite wait, "C fails and B reboots", which takes one fault less.
Recording each token in the control group would close it, at the cost of a write before each admission. That was not modelled.

## The control group cannot have both

`zone-loss-after-cut` still needs a command. Zones a, b and c hold two, two and one of the control replicas, and a is demoted.

| History | Required |
| --- | --- |
| 1. Zone a stays down, and all machines of b and c reboot | They serve: that is the purpose of demotion, and a promise |
| 2. Zone b is lost and a returns. Zones a and c take over and commit. Then a fails, c is restored from snapshots, and b boots | They wait: one replica of five has an old disk, and only a has the commits |

In both, b and c have the same disks, no tokens, and the same messages. So a system that serves in 1 must not take over in 2. The argument holds for any record that is kept in those zones, and so for each partition too:
the control group's choice is the cluster's. It also covers "two of five demoted, a third lost" where the five are the control group's.

| Choice | `zone-loss-after-cut` | A reboot during a zone's outage | Its command |
| --- | --- | --- | --- |
| **The control group demotes** | A command, if the cut has lasted 9 s | Serves | `continue-without`, which is safe even if it is false |
| It never demotes | Serves | A command, if the machine has a control replica. Its partitions wait too | `cluster confirm --disks`, which loses data if it is false |
| It demotes, and a node outside it witnesses takeovers in memory | Serves | A command, if that node is down or has rebooted too | The same |

The first was kept. A zone's outage lasts hours, and a pod that is rescheduled in it has no token. The others break a promise to save the safer command in the rarer case. Neither was built.

Nor does the arbiter help "C is demoted, B is wiped, A restarts" [on three nodes](freshness-token.md#a-wiped-partner): it is the control group that waits.
Its twin survives any rule about replacing B, since C can be replaced first and then return unchanged.

## The models

Both have the rules as the option `arbiter`. [`models/freshness-token.cpp`](models/freshness-token.cpp) adds tokens, moves and replacements; [`models/demotion.cpp`](models/demotion.cpp) has delayed messages, wipes and availability.
`freshness-token.sh arbiter arbiter-removals` and `demotion.sh arbiter arbiter-removals` run the cases.

| Search | Result |
| --- | --- |
| Exhaustive, three replicas, delayed messages: 3 terms and 1 rollback; 2 terms, 1 rollback and 1 write; 1 term, 2 rollbacks and 1 change | Safe: 3,175,569; 1,622,900; 1,083,203 states |
| The same with availability: 1 term, 1 rollback, 1 restart | Safe and available: 13,512,791 states |
| Exhaustive with the token, three replicas: 2 elections, 1 restore | Safe: 2,611,491 states |
| Walks with the token, moves and replacements: three replicas, five with one and two demoted, three with two spare nodes; 3 million each | Safe in 6.2 million takeovers, 5.7 million admissions by witnesses and 4.9 million by token |
| The same where only some demotions are arbitrated: 1 million walks | Safe, in only 8,809 takeovers |
| Walks with delayed messages and wipes: three replicas, and five with one and two demoted; 200,000 each, and 20,000 or more with availability | Safe and available |

Three exhaustive cases with a move, and one with five replicas (43 million states), had not ended after 400 to 500 s on a busy machine. For moves and for five replicas, the evidence is the walks.

Not modelled: the stalled voter, the leader's reaction to an unused grant, snapshots, and `continue-without` in an arbitrated configuration.
The availability check excludes a replica whose admission reported a longer log of the lost voter. That wait follows any admission, and ends when a survivor has the entry.

### Wrong guesses

- I first let any entry of the granted term exclude a takeover, since a log with it has that leader's configuration. That ignores an *earlier* takeover's configuration, which can still win.
- I first reused the admission of `continue-without`, which accepts a replica that is demoted in either set of a joint configuration. That is safe only with the operator's statement about disks.
- No test failed without `stalled-pre-vote`, because the demoted replica's own campaign obtained the grant, so I deleted that rule. With a stalled *leader*, that replica is behind and cannot campaign, and the other voter holds ordinary elections for ever. The rule is back, with that test.
- The earlier design made the grant exclusive because a demoted replica is admitted without the lost voter. It is enough that no grant precedes that replica's start.

## Tests

`ArbiterTest` fails under each patch. `TakeoverTest` runs five processes. Independent faults led to 5 grants in 300 seeds, so `TakeoverSimulationTest` injects the sequence, and then rolls a survivor back. The simulator's operator no longer runs `continue-without` for an arbitrated group, so each random run requires the takeover.
