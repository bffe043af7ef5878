# The log archive

## Problem

A backup an hour old loses an hour. The archive must make every second restorable, through failovers, moves and retirements, and cost a cluster
nothing while it is off. [A backup's upload](backup.md#for-the-log-archive-and-the-standby) belongs to one leader's term, and a failover repeats its snapshot. An archive cannot.

## Where the log comes from

| Option | Verdict |
| --- | --- |
| The commit listener, as for a backup | Rejected. It holds a backlog on the heap, compresses each value a second time, and a new leader needs the Raft log anyway |
| Records in the slots, as for events | Rejected. Every mutation would be written twice |
| **Only the Raft log, read after the commit** | Chosen. One path for the usual case, an outage and a failover. Values have their stored form, the commit path has no code for it, and the log's own limits bound the disk |

Raft got two calls: read committed entries, and retain from an index. The retained index already travelled in heartbeats, so followers keep what a new leader will need.

## Where the position is

The design let each leader upload segments and list the store after a failover. A reader then has to find the newest cut that all partitions have passed, from
thousands of names, and a standby has to do so four times a second.

Instead the control leader asks for one cut at a time, and writes one numbered record with a conditional write. That record has each partition's next index and that entry's checksum.
A partition keeps no state between cuts: it reads the last record, which also proves that its node shares the location. Two control leaders cannot fork the chain, and a standby polls one name.

The price is that nothing is uploaded before its cut is requested, and that one partition without a leader stops all. An outage becomes one record, without points inside it.
Reporting all closed cuts instead would have grown each report by 150 bytes a second for as long as any partition was down.

With the simulator's smallest Raft logs, one interval's entries exceeded the log's hard limit, and seed 11 of the first 12 got a gap every 2 s. An eager upload would have
narrowed that window and not closed it. The product's limit is 10 GiB, so the random test now gives the primary at least 256 KiB, with which faults still cause gaps.

## Following a slot

A backup takes each slot from one partition, staged chunks included. That works for one cut, and would have served a restore to a time. A standby must follow a slot from
owner to owner, so the archive has only the mutations of slots that were owned before each entry, and both use the same loader. A resize therefore adds nothing to the archive.

| Order of the owners' logs in one record | Verdict |
| --- | --- |
| By epoch | Each range has its own epoch after a resize, so an object would be read hundreds of times |
| By the highest epoch in a partition's directory | Wrong: moves end in any order |
| A Lamport clock of acquisitions in the header | Right, but a new field for every cluster |
| **In rounds: each takes the next epoch of every slot** | Chosen. One round without moves, and usually two with them |

A backup's cut need not be one of the archive's. Mutations are blind, so a replay may begin before it, if it ends after it.

## Rules

| Rule | Patch |
| --- | --- |
| A record ends before the first entry of a later checkpoint | `archive-cut-end` |
| A mutation counts if its slot was owned before its entry; owners' logs apply in the order of epochs | `archive-owner-before-entry`, `archive-epoch-order` |
| A record waits for each partition that has had slots since the last one, and for the target of each released copy. Waiting for all would deadlock with a new partition that never gets a quorum | `archive-move-target` |
| An empty partition retires after its last record, and a definition is reclaimed after its first | `archive-retirement`, `archive-reclamation` |
| All replicas keep the log from the last record on | `archive-log-retention` |
| A log that differs from the archived one, or that has applied a move which it lacked, is a gap | `archive-checksum`, `archive-discontinuity` |
| A removal of definitions is a gap once a partition [retains them](bugs/restored-disks.md), since only a backup holds those | `archive-retained-definitions` |
| Nothing is replayed across a gap | `archive-gap` |

A chain's first record is no cut: each partition takes its position from its own store, at its own time. A slot that moves between two of those times
has its earlier owner's mutations in the second record and not its later owner's, so a backup is continued only from the third. `BackupRepositoryTest` covers that.

The removal of the retirement rule first gave a wrong restore and no gap: all slots had an owner at the cut, and nothing noticed the missing log. A record now also needs every partition that had slots in the one before.

A log that is forked after the archived position, within the second in which one of its slots is released, [is a gap too](bugs/fork-behind-archived-position.md).

## Tests

`RandomArchiveTest` replays every record over every backup into a plain store, and compares each point with copies of the source's stores. That costs no cluster, so one seed checks all its points and not one.
Its only other failure in the first 58 seeds was its own: it compared a promoted standby 10 ms late, after the standby had extended four leases.
Seeds 59 to 400 found two faults of the product, [a standby's report](bugs/standby-progress-after-a-gap.md) and [times out of order](bugs/archive-times-out-of-order.md), and two more of the test:
it took a record before a new base's cut for restorable, and its oracle had not yet seen an entry that was uploaded before it was applied. Seeds 401 to 600 then passed.

The first removal of "owned before the entry" counted the slots that are owned after it, and survived four versions of its test. It was nearly right: the mutations that the source lost came again
in the target's entry with the last chunk. The patch now drops only the source's.
