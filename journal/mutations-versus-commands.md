# Replicating mutations or commands

## Problem

A Raft entry can hold the client's command, which every replica then executes, or the state changes
that the leader computed from it. The choice fixes the CPU cost of a follower, what a failover has to
do, and what must be deterministic across releases.

## Options

The costs are sums of unit costs that were measured before the system existed: a cold RocksDB read
takes 17 us from the page cache and 80 us from disk, a random put 9 to 16 us including compaction,
and one FEEL expression 3 us. Entry sizes are estimates. Only mutations were built.

| | Commands | Mutations | Events that followers apply |
| --- | --- | --- | --- |
| Entry size per message | about 250 B | the changed records, 2 to 4 times that | about 400 B |
| Follower work per message | read, BPMN, FEEL, put: 45 to 120 us | put: 9 to 16 us | read, put: 26 to 96 us |
| Leader executes | after the commit | before it, on an overlay | before it |
| Must be identical on all replicas | engine, FEEL, JSON, time | the mutation format | the event appliers |
| A follower's cache and JIT at failover | warm | cold, unless the node leads another partition | half warm |
| Moving a slot | needs a separate export and import | is the same operation as replication | needs export and import |

## Decision

Mutations. With 200 million instances nearly every read is cold, and both other options pay that read
three times. That alone can exceed the budget of 100 us per message. There are further gains:

- The replica driver knows nothing about either tier. It applies puts and deletes to a key-value store,
  and a snapshot is a dump of that store. The control group uses the same driver.
- A slot handoff is a key range plus the committed mutations that touch it. It contains no workflow logic.
- An engine defect cannot make replicas diverge, and a rolling upgrade may change engine behaviour.

## What it costs

- Entries are larger, so the engine has to keep the records that a message touches small
  (`state-layout.md`).
- The leader runs ahead of its commits. The overlay must keep every record that the store does not hold
  yet, and must be discarded with the term. `EngineFencingTest` runs with a cache of size 0 to check this.
- The first sketch gave transactions range scans, which needs a sorted overlay that merges with
  asynchronous reads. Transactions have point reads only instead. A scan waits until the store has caught
  up, runs in the background, and returns hints that a transaction checks.
