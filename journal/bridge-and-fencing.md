# The bridge between the tiers, and fencing

## Problem

Two Raft tiers each have an opinion about who leads a partition. The partition's own group knows; the
control group holds a record of it. If the record decides where an engine runs, a late report starts
an engine on a deposed node, and two engines act for one partition. If the record is only updated on
change, one lost report leaves it wrong for ever.

## What other systems do

None of this was measured; it comes from their documentation, source and issue threads.

| System | Leader record | What fences a deposed leader |
| --- | --- | --- |
| TiKV | A cache in the placement driver, fed by heartbeats | The driver rejects lower terms; replicas check the region epoch when they apply |
| Redpanda | A table in memory, outside the controller log | Ordering by revision and term |
| YugabyteDB | Reports on change only, so a mishandled one has persisted | A new leader waits for the old lease to expire |
| CockroachDB | A lease in the range's own state | Every replica checks the lease sequence when it applies |
| Kafka | Authoritative, in the controller | Broker, leader and partition epochs on each change |
| Temporal | A database row | Writes are conditional on the row's range id |

An authoritative record puts the control tier on the failover path. Leases add a wait and depend on
clocks. Reports on change are cheap, but not self-healing.

## Decision

**The record routes and never starts anything.** An engine starts only from the local Raft role, is
bound to one term, and stops in the task that ends the term. Its responses, job pushes and commands
to other slots leave after their entry commits in that term; reads and rejections wait for a quorum
round. A deposed engine can compute, but nobody sees the result. No rule depends on a clock.

The record is then free to be late, and needs only these rules:

1. It moves forward by term (`LeaderRecord`). Marking a node down does not touch it.
2. A node repeats its reports every 200 ms until its own copy of the metadata shows them, and every
   second after that (`HeartbeatSender`). A new control leader needs no hand-over: its first entry
   records itself, and that delta makes every node report at once.
3. Control states intent with epochs. A change takes effect when the partition's log commits it.
4. Each node persists its copy before it acts on it, so partitions restart without a control quorum.

The control leader is fenced in the same way as an engine: it executes against memory, and sends
deltas and responses only after the commit. Nodes can therefore accept a deposed leader's updates.

## Delayed messages from an earlier process

Terms order leaders, but nothing orders two processes of one node. Three cases needed another rule.

| Case | First idea, and why it fails | Rule |
| --- | --- | --- |
| The creator is wiped before it has handed out the genesis, and creates another | Push the genesis: the delayed first one splits the nodes between two clusters | A node takes its first metadata only as the answer to its own nonce, and changes the nonce when it tells a new creator that it is uninitialized |
| A heartbeat with the old disk id arrives after the new one | Believe the last one: every replica of the node is rebuilt twice more | A change of identity must echo the leader's current challenge, which is then replaced |
| A request of the node's previous process arrives late | Remember request ids for a time: that is a dependency on clocks | One call log per node; a new incarnation must echo the challenge |

Refusals are stored in the call log too. Otherwise a delayed repeat could succeed after the caller
was told that it failed.

## The purge watermark

The first design took the minimum of the newest reports, and stood still while a move was between
release and acquisition. It has two faults. During a resize some move is nearly always in that state.
And reports are not a consistent cut: a delivery passes its match time from the message's slot to a
subscription open in the instance's slot, so if the instance's partition reports before the delivery
and the message's partition after it, neither report holds that time.

`PurgeWatermark` collects one bound per slot, in rounds of at least 5 s. A report counts only if it
was computed after its node had learned of the round, and the watermark is the minimum over two
consecutive rounds. It lags by 5 to 15 s, which costs only disk space, and advances during a resize.

## Metadata distribution

Sending the whole metadata on each change costs 423 KB times 1,000 nodes. Deltas carry the changed
rows only. Deployments are in neither deltas nor snapshots: these carry a count, and a node fetches
what it lacks in chunks of about 1 MB, from any peer, and writes each deployment once. A new control
leader takes deployments from its node's copy, so failover does not read them from the store again.

## Measurements

All in simulated time, with the production control plane and Raft and with fake partitions.

| Nodes | Partitions | Idle control messages/s | Bytes/s | Snapshot |
| --- | --- | --- | --- | --- |
| 48 | 64 | 103 | 9 KB | 13 KB |
| 250 | 512 | 547 | 64 KB | 104 KB |
| 1,000 | 2,048 | 1,998 | 254 KB | 423 KB |

The last window happened to contain no watermark delta, which adds one message per node every 5 s.

With 48 nodes and 64 partitions, killing the control leader together with the busiest node that
shares no partition with it left every node's record current after 40 to 50 ms (20 seeds, sampled
every 10 ms, no broadcast announcement). A kill resets connections; after a silent failure the
election timeout comes on top.

## Do the tests detect a missing rule?

Each of these was removed in turn, and a test failed: the record's term check, the nonce change, the
challenge, the stored call log, the exclusion of released slots, the round tag, and the second round.
The first test of the second round passed without the rule: it moved a bound between partitions at
random times and never hit the window. Its replacement feeds the reports in the critical order.
