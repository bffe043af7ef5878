# Catching up after a long absence

## Problem

- A follower's commit index never exceeds its own log, so a node that still needed all its snapshots was ready, with a clean `status`.
- A snapshot was a fixed version of the store, and the leader kept up to 4 GiB of log for it, whatever `log-retention` said.
  A transfer that outlasted those 4 GiB was obsolete on arrival, and was repeated for ever.
- 1 GiB of log lasts about 40 s at scale 1, so a reboot copied every replica again.
- All groups staged their snapshots at once, and filled a disk that was 63% full.

All times below are from a machine with a load average of three times its cores.

## A snapshot that ends

| Option | Verdict |
| --- | --- |
| Keep more log | Moves the limit, and fills the leader's disk |
| The follower logs new entries while it receives the snapshot | Fills the follower's disk instead, and needs a log with a gap |
| A store snapshot for each chunk, with the entries in between | The simplest invariant, but each store snapshot flushes the write buffer |
| Scan the live store, and forward later changes of the keys already sent | Chosen first, and [replaced](#shipping-table-files) |

Mutations do not depend on old values, so repeating some is harmless, and the receiver is almost unchanged: it applies batches in order.
The sender needs only the entries since its last step. Forwarded changes bypass `snapshot-rate`, or a load above that rate
would never let the copy end. At 20 MB/s of writes, 128 KiB/s and a 64 MiB log, one transfer of 246 s ended while 5 GB were appended.

The log then peaked at 104 MiB: the setting did not count preallocated and recycled segments, nor those that wait for a flush. It now leaves six of sixteen segments for them.
The same run then peaked at 70 MiB: a flush that is slow enough still exceeds the setting.

## Shipping table files

With 20 million instances, the scan copied about 30 MB/s in all and took 697 s. Each of some 150 million records was decompressed, merged,
copied through JNI and encoded on a sender that had no CPU to spare, and decoded, buffered, sorted and compressed again on the receiver. The roofline is
a file copy: about 2 ns per stored byte.

| Option | Verdict |
| --- | --- |
| The sender merges key ranges into sorted files, which the receiver ingests | Keeps the algorithm, but costs the sender a full compaction, an estimated 250 core-seconds. Not built |
| Ingest the sender's files with `allow_db_generated_files` | Flushed files have their sequence number only in the manifest, and can lie between compacted ones. Not built |
| Build the import's metadata through the C API | It has no setter for internal key bounds, which truncate range deletions. Not built |
| **Export the column family into a small database, send its files, and export it again** | Exact, and only public Java API |

A fixed set of files brings back the first problem: the log may move on before it has arrived. So the store also links each table that it flushes
into the export, and the receiver ingests those in order. The sender reads no log entry at all, and the changes arrive compressed and coalesced.
When it has sent all, it flushes once more and ends. The links would keep the inputs of a full compaction on disk, so that waits for the export.

A node sends two snapshots at a time. All at once would pin every store, and no replica would be of use before the end.

Both sides verify each table. Without the sender's check, a corrupt block would be sent again and again until the background verification
found it. RocksDB accepts a manifest whose end is missing, so the receiver also counts the tables.

Three 4-vCPU VMs, 20 million instances in 12 GB, 12,000 messages/s, an empty disk, still at the old fixed rate of 64 MiB/s per sender: ready after 116 s.
Reading and verifying took 0.07 cores of a sender, and its main loop about 0.03 more.

That run showed that the leader's log grew throughout the copy. It kept entries for the replica of the lost disk and for its successor, and neither could use them.

## One throttle

Snapshots had a fixed rate and the replay of missed entries had none: its reads ran back to back on the pool that clients' reads need. Both now take the share that
slot moves already used, which halves while the loop is congested. A limit below the write rate would never let a replay end, so it applies to
how fast the lag shrinks: entries that were appended meanwhile are free, as are a snapshot's later flushes. A replay also ignores it while a commit
has waited for an election timeout, because that commit may need this peer.

## Queueing before requests

The throttle sees only the sender. Twice the bottleneck was the returning node's link, whose connection also carries the calls of that node's clients.

| Run | Publish p99 with two nodes, ms | During the catch-up, ms |
| --- | --- | --- |
| Snapshots with a window of 8 MB each, scale 0.3 | 240 | 470 to 630 |
| The chunks in flight follow their round trip; other VMs, scale 0.4 | 105 to 124 | 87 to 170, and 270 in the first window |
| Replay of 10 minutes with a window of 4 MiB per group, scale 0.2 | 72 to 128 | 760 to 3,090 |

The wrong guess was that the copy's CPU caused the first row, and I had just doubled the window to raise the rate. A replay now has one read of 256 KiB in flight per group.
That is not enough on a slow link: at 200 Mbit/s, the windows of a replay of 1 GB had a p99 of 2,030, 460 and 370 ms, against 80 before it. The first of them includes the start of a cold gateway.
The groups of a node pair should share one limit that follows the round trip, or a node should take no clients until it has caught up. The 10-minute replay was not run again.

The price is time. A sender whose loops are saturated has round trips of 25 ms or more, keeps one chunk in flight, and sent only 7 MB/s per snapshot. That can be less
than a partition flushes, so a transfer whose later flushes exceed a fifth of its bytes takes the whole window again.

Chunks first crossed between the loop and a pool one at a time. Batching them changed little, since the VMs' network tunnel limits a receiver to 100 to 200 MB/s.

An hour after a population is created, the records of its idempotency keys expire as fast as they were written. That took a core of each node and spoiled two runs.

## Not copying what the node has

Measured on three nodes with 150,000 shipments, over about 60 s at scale 0.1, by comparing a store before and after:

| Way to catch up | MiB to send | Other cost |
| --- | --- | --- |
| Whole snapshot | 177 | Rewrites the store, and needs space for both copies |
| Ranges whose hashes differ, of 64 KiB, 4 KiB or 1 KiB | 177, 173, 130 | Both sides read their whole store |
| Exactly the changed records | 87 | A version in every record, and tombstones for deletions |
| **Replay the log** | 192 at most (the growth of its files, with padding) | Disk space on the other nodes while one is away |

Messages are spread over all keys, so nearly every range changes within a minute, and range hashes save nothing. Exact changes would
halve the traffic, at a cost on every write. The log's cost follows the absence and not the state, which is what matters at
millions of instances, and it needs no new protocol. A node that was down for 120 s at scale 0.1 caught up under load with no snapshot.

The log does not simply stay large, because a start reads all of it. The leader tells its followers which index is still
needed, so that a successor has those entries too, and the log grows past 1 GiB only for them. The limits are
`log-retention`, half of the spare disk space, and 4 million entries (48 MB of index).

Not built: choosing a snapshot when the state is much smaller than the missed log.

## Disk space

The offer carries the size of the leader's store, and the receiver answers only with its reservation. The first version reserved exactly that size; the store grew during the
transfer, and a nearly complete copy was discarded. It now reserves an eighth more. A store that leaves no room for its successor is deleted first, and
the replica continues as one with a damaged store. With 591 of 900 MiB used, a returning node peaked at 812 MiB, and no publish was refused.

A receiver waited while anything was reserved. On a disk that was 73% full, it spent 50 of 70 s compacting the stores that it was about to
replace, and under load compactions never pause. It now waits only for other snapshots before it deletes the outdated store.

## Commits during a snapshot

A group of three that [loses a voter while another receives a snapshot](bugs/commits-wait-for-a-snapshot.md) cannot commit until that has arrived. It is still so.

| Option | Stall with 6 GB | Verdict |
| --- | --- | --- |
| Keep the received tables under a new leader | The rest of the transfer: up to 55 s | Not built. Replicas have different tables, so it needs a transfer by key range |
| Exempt the awaited snapshot from all limits | An estimated 40 s | Not built |
| The receiver closes, resets its log and opens again | About 1 s | Unsafe: it would forget the answers of its admission, which bound its votes |
| The receiver skips to the leader's commit index while commits wait for it | About 1 s | Built as `5b4e718f1`, and **reverted, because it can lose data** |

The skip turned the receiver into a replica with a damaged store, which acknowledges entries during its repair. On three processes, the next engine started 1.3 s after the leader was paused; without it, none did in 22 s.
It passed all existing tests, and about 800 skips in 2,500 seeds of `RandomizedFaultTest` with slow snapshots.

My argument was that a quorum without the receiver has committed the entry to which it skips, and so holds all earlier ones. That is false if the quorum has a member that has itself skipped. I had seen that case for a damaged store, counted it as a third fault, and missed that the skip produces it without any damage.
Two transient absences then leave the only store on the leader, and the loss of that one machine loses the partition. `RandomizedFaultTest` could not show it, since it repairs every node after each round. The [seed campaign](seed-campaign.md) did within 20 minutes, and found four groups that stopped for good.

A commit that counts a replica without a store does not put the state on a majority. A sound design must keep the outdated store and its log usable until the snapshot is installed, and so needs a log with a gap.

## Suspicions

- Each start deleted the log of a removed replica and then wrote its tombstone again. A crash in between lost it, and outdated metadata
  created the replica anew (`MembershipTest.tombstoneSurvivesCrashAtEveryStepOfARestart` failed). The log is now reset, which keeps the hard state.
- By reading: a receiver was silent during an installation, so the sender's timeout of 30 s started another transfer. It now responds, and
  the timeout applies to silence only (`CatchUpTest.slowInstallationStartsNoSecondTransfer`).
- Outbox scans had no byte limit; they have one now (`HeldEffectTest.newTermScansLargeDeliveriesInBoundedSteps`).
- Retired groups do stay in the metadata, and each flush of a gateway visits them. After a shrink from 256 to 4 partitions at 900 messages/s, the loops of three nodes took 1.1 cores,
  against 0.9 to 1.1 without retired groups. The next resize [now drops them](bugs/retired-groups.md); thousands of retired groups were not measured.
