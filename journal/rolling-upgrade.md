# Rolling upgrades

## Problem

Every release up to 0.3.0 needed a full stop, and a rollback lost all later writes. Levels, a range of wire versions and a control request to raise
the level existed, but no writer read the level: a build with a newer record version wrote it at once, and its predecessor then failed those commands.

## One number

Release 0.3.0 had four constants to raise together. Now wire versions are the supported levels, the directory's version is the highest level at which
the node has run, and a record's version is the lower of its transaction's level and the newest layout. A release changes `FeatureLevels`, and `RecordWriter` if a layout changes.

The step from 0.3.0 could have rolled too. Every format of level 4 would then have needed a gate and a second writer, for one release. So the minimum is 4.

## Where the level comes from

| Option | Result |
| --- | --- |
| The connection's wire version | Rejected: a relay separates the sender from the receiver's connection, and a rollback can follow any connection |
| Each node's metadata alone | A gateway can learn the level before a partition does, and a source before its target. The receiver would store a new field under an old header |
| **The metadata, and every envelope between partitions and gateways** | Chosen. It shares `CausalContext` with the [checkpoint](checkpoint-number.md) |

A node drops an envelope above its build's levels instead of stopping. The metadata stops it soon enough, and no peer's message should end a process.
Any node may send requests, also one of another history of the cluster, so only a member's envelope can raise a level.

The directory's version rises after the metadata with the new level is on disk. A crash between the two leaves a directory that the old release opens, and then
leaves at the metadata. That is safe because formats of the log and the store must wait for the directory's version, not for the metadata.

## The compiler

| Option | Result |
| --- | --- |
| The compiler takes the level | The level joins the cache's key, and each resource must store it, or two nodes compile it differently. `deploy --dry-run` has no cluster to ask |
| **The compiler reports the level of each new feature** | Chosen. A result depends on the content alone, for BPMN and DMN alike, and the gateway compares |

The price: the compiler cannot give an accepted model a new meaning at a level. The engine can, by its transaction's level.

## Finalizing

It is manual, since it ends the way back. A member that is down blocks it, because it may have been rolled back since its last report. The record shows a stop
only after 1.25 to 3 s, so the command also asks every node. An operator who rolls a node back in the same moment can still win that race. The node then exits with
the level in its message, and runs again with the new release.

## The test build

| Option | Result |
| --- | --- |
| Hooks in the product | Rejected: they would ship |
| A patch, as for the rule removals | It breaks whenever a neighbouring line changes |
| The previous release's package | The real thing, but 0.3.0 cannot connect. Worth adding once 0.4.0 is released |
| **Edits by class and member name, compiled in the test** | Seven classes, in a few seconds. The new code is an ordinary test class |

The build adds a field before all others to every record, moves the variables of messages and completions to a new field of the request, and adds an element that the BPMN
schema lacks. This build fails on the first and the last, and would silently lose the variables.

The simulator cannot run two builds. Its machines differ only in the levels that they report and accept, and `FeatureLevelInvariant` checks what they write.
`record-version-follows-level` and `level-follows-cluster` each failed 3 of 3 seeds and the scripted rollback.

## Results

`RollingUpgradeTest` took 219 s on 3 cores of a busy machine, most of it in nine starts of a node. The audit found no violation in 16,747 messages and 5,228 racing calls.
With the request's gate removed, and the test's own checks of it too, the audit alone failed: 276 of 560 instances did not end.
A first version had twelve starts. Its check of the refusal used this build's `tierflow deploy`, which prints its own compiler's problems in place of the cluster's reason.

On three processes, 1,964 live shipments of release 0.3.0 continued after a full stop, and `bench` verified all their messages. That release refused a converted directory
without changing it, and both sides closed their connections with the two ranges in a warning.

`bin/rehearse-upgrade` then ran the documented steps from the builds of formats 1, 2 and 3, on three processes each. The earlier release's own `bench` verified about 3,000 shipments and 10,000 to 11,000 messages after the upgrade,
and again after the way back to the copies, without a violation. Each release refused the converted directory and left it unchanged.

## Stalls

One roll each way at 5 million instances and scale 0.5, on a quiet machine, had no failed call and stalls of [469 and 337 ms](../docs/upgrade.md#measured). The target is 500 ms, and the aim 250.
The longest waits of each second were 40 to 110 ms, except about every 27 s, which is one node's turn: 215, 469 and 442 ms forward, and 233, 337 and 313 ms back.
The first node's turn was the shortest both times. The later ones stop just after their predecessor has ended its warm-up, and give it half of their partitions, so its code is the likely cause. That was not traced.

I had sized the window at 70 s from a restart of 17 s, and each took 27 s. The last node's return is therefore outside it, and the script's default is now 100 s.
The measured build differs from this one only in its version and its levels. `NextLevelBuild` would behave the same before the finalization, which was not part of the window.
