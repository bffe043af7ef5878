# Damage on a disk

## Problem

Any corruption stopped the node, and the next start quarantined the whole disk. So a single node came back as a new, empty
cluster; one flipped bit cost all replicas of a node; and damage that no read met stayed unknown until a second disk failed.
A bad sector was not recognised at all, and the node failed at every start.

## Replacing one store

| Option | Why not, or why |
| --- | --- |
| Delete the replica and create it again | It forgets its vote and its acknowledged entries, and needs admission by all other voters |
| Drop the store, keep the log | The first plan. It destroys a nearly intact copy before a better one is known to exist |
| **Keep everything, and ask for a snapshot** | The promotion of the staging store is already atomic. The replica stays admitted |

The snapshot may be behind the follower's commit index, which the receiver used to ignore. It must not be behind the store,
because the log may be compacted up to there. So a damaged follower stops applying, and the leader starts once it has applied as much.

The first idea was that a damaged replica never campaigns. That deadlocks when it has the longest log and the third voter is
dead: it refuses its vote to the only intact replica. It now may win, and leads only to replicate and transfer.

A read that fails must not return "absent" to an engine. Blocking the reader until the replica has reacted could exhaust the
read pool. Instead the store calls a listener, which posts to the replica's loop, and then returns nothing. The loop's order
ends the session before the read's continuation runs.

RocksDB's `paranoid_checks` make one corrupt compaction input stop all column families, and one missing table fail the open.
They are off, and each call's own error is attributed to its store. The check of a sole replica opens the database read-only
with them on.

## The log

The log is shared, and a start cannot know whose votes a corrupt batch held, so that still quarantines. A running node has
all hard states in memory, and the deletion of a segment already writes them again. The repair is therefore an early deletion
of the damaged segment, after a flush. It works for a sole replica too.

## Telling damage from other errors

Matching the text of `EIO` depends on the locale. An error that names a live file now makes the node read that file itself;
a positional read of an open file that fails three times is damage, whatever the errno.

## Limits

- Verification reads through the page cache. Direct I/O would see the device, but not every file system has it.
- Some flipped bits in RocksDB's manifest look like a torn write. The store then opens older than the log's start, and is replaced;
  a sole replica [refuses to start](bugs/manifest-damage-deletes-tables.md).
- If the leader and a follower are both damaged and no intact replica can lead, commits stop once the follower's backlog is full.

## Why three waits remain

Each has two faults beside a damaged store, and each way to end it gives up the last intact copy of the state.

| Wait | The way out, and why it was not taken |
| --- | --- |
| Two stores are damaged, and the third replica is down | The damaged follower could apply entries, as the damaged leader does. Both logs would then be trimmed beyond the only intact store, which could neither catch up nor repair them |
| A repair outlasts the follower's log, and the third replica is down | The follower could apply entries again. That puts its store ahead of the snapshot, so the repair would restart for as long as the load lasts, with one intact copy. The pause lets it finish |
| The survivor's store is unreadable, one voter is lost, and the demoted replica is down or beyond the log | No running node has the state. If the demoted one runs within the log, it repairs the survivor after `continue-without` or a [takeover](arbiter.md) |
