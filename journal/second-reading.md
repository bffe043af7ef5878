# A second reading of the waits and losses that have no fix

**Problem.** Each argument below came from the author of the rule that it defends. A second model read each against the code and its test, and looked for an input that tells the two histories apart, or a rule that the argument had skipped. The replicas are A, B and C.

## Losses

| Case | Result | Reading |
| --- | --- | --- |
| [Erased members form a second cluster](bugs/second-cluster.md) | Holds for the command, **fails for the chart** | The proof needs an operator's false statement, and the chart made that statement by default. [Fixed](bugs/chart-repeats-cluster-init.md) |
| [A change of replicas from 0.1.0](admission.md#a-promotion-is-announced-first) | **Fails** | It looked only at what the restored voter can know. The candidate knows that it was not announced. [Fixed](bugs/unannounced-replica-becomes-second-leader.md) |
| [A restored disk is confirmed](freshness-token.md#what-no-node-can-detect) | Holds | After a reboot, the later state is only on nodes that are down. Refusing every such disk would remove the command |
| [A node returns to a machine with an equal identity](bugs/confirmed-move-returns-to-old-token.md) | Holds at the return, and for cloned machines | See below |

The return cannot be refused, so all depends on whether the confirmation tells a move from a reboot. The argument omits two inputs that sometimes do:

| Input | Why it is not used |
| --- | --- |
| The second machine booted before the disk's last write on the first | A clone that is started for the move passes. It compares two machines' wall clocks |
| Hardware: the DMI UUID, a MAC address or a disk's serial number | Only root can read the first, a container gets a new MAC address at each start, and the disk moves with the node |

Either would also refuse each rescheduled pod, whose first token has ended with its `emptyDir`. Equal identities are not rare: a container usually has no machine id, and a fixed host name.
The manual therefore now tells users who keep a container's token on its host to mount that host's `/etc/machine-id`.

## Waits

| Case | Result | Reading |
| --- | --- | --- |
| [B reboots before C's demotion](bugs/restarts-beside-a-failed-voter.md#not-removable) | Holds | A sees B fall silent in both histories. The leader record cannot decide, since it follows an election and does not precede it |
| [The control group has no takeover](arbiter.md#the-control-group-cannot-have-both) | Holds | The second history has one old disk of five, so it is within the fault model |
| A voter is lost beside a demoted replica, on three nodes | Holds | The control group has the same three nodes, so the previous row proves what the first entry only calls a choice |
| The same on four nodes | A choice, not a proof | For half of the pairs of nodes, the control group lacks one and could arbitrate. But a reboot beside a demoted replica would then need a control quorum, which four nodes promise not to, and the other half would still wait. Not changed |
| [C is demoted, B is wiped, and A restarts](freshness-token.md#a-wiped-partner) | Holds | B's machine could keep its last configuration in the token, which outlasts a wipe. The twin then only needs a move of B too |
| [Two damaged stores](disk-damage.md#why-three-waits-remain) | Holds | Two of three exceed the fault model, and the third has the only intact copy |
| A repair outlasts the log | Holds for the stated reason | A replica that applies nothing must pause at some size, or drop entries. Dropping them has the flaw of [the reverted skip](bugs/commits-wait-for-a-snapshot.md): C could no longer catch up without A |
| The only survivor's store is unreadable | Holds | No running node has the state |
| [A later disk lacks the control leader](bugs/later-disk-does-not-exit.md) | Holds | `node add` is no further input: a backup from during the node's first addition has the same pending member |
| [All restart, one with an abandoned history](bugs/restores-without-a-remedy.md#why-the-third-wait-remains) | Holds, with another twin | Its twin has two old disks of three, beyond the fault model. One suffices if B lags from before both histories: B takes the metadata of whichever node it hears first, and then counts as that node's majority. A rule that compares the control logs instead might be safe, and was not built |
| [A crash directly after the catch-up](bugs/restored-disks.md#a-refusal-for-a-disk-that-has-caught-up) | Holds, for another reason | The replica does know the last entry, from its admission, and could store that first. But a disk has caught up only if it also has every replica that the control group lists, and that answer must be stored too. `status` names the disk until then |

## The last changes of tests

Each reader had not written the change.

| Change | Verdict |
| --- | --- |
| `RepairSimulationTest.continuesAfterAPromotion`: the log's floor is 1 MiB instead of 256 KiB | The set-up was wrong: its own comment requires one interval of writes, which is 600 KB for this workload. The checks are the same. It meets fewer overflows of the log, which only `RandomArchiveTest` still has at 256 KiB |
| `DefaultStateFilesTest`: the expected failure of a drill at one address became five refusals | As strict. The old test and a passing one required opposite results for equal inputs, and the refusal loses no event |
| `StandbyDamageTest.plannedSwitchPassesALogThatExpiresAfterItsCheck` deletes the records itself | Stricter: it also requires the reload and the value |
| `HistorySearchTest` with `allowPartialResults` | It was weaker, since no real node got the SDK's own requests any more. Restored |
| `RandomStoreFaultTest`'s narrower exception | Stricter. Over 2,000 seeds it showed a bug of the fenced primary, which is fixed |
| `FullDiskTest` with a `min-free-disk` of 1 B | Kept. With 16 MiB the node exited in 2 of 4 runs, and the assertion is the same |
| `FiniteDiskTest`: the refused update has 1,200 bytes instead of one digit | It follows a changed rule, under which small results pass. What they can still do has an expected failure |
| The two tests of a backlog of trials use a timer of 0.2 s instead of 10 s | Narrower: the trials' entries become due after 1 s, and no test has a timer behind those. Both testers' scripts do, and pass with 0.4 and 1.1 s |

Nobody else read two changes. The keyed poll that passes beside no refused result left `FiniteDiskTest`'s passing test for an expected failure, when [that rule was undone](bugs/keyed-polls-fill-an-exhausted-disk.md).
And two helpers of `IndexContract` now send `allowPartialResults`, while two new tests cover the default.
