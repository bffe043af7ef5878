# Cursors across restores

## Problem

A cluster that is restored from copies of all disks keeps its id, and cannot tell that from a reboot. It repeated its checkpoints, so a consumer
[skipped new events](bugs/export-skips-events-after-disk-restore.md): by its cursor, or as repeats of ids that it had.

## Options

| Option | Outcome |
| --- | --- |
| Jump past a cursor that is ahead, with a margin | The first fix. It fails once the cluster has passed the cursor, and one invalid cursor gave every consumer a gap |
| A gap after every restart without freshness tokens | Exact, but each reboot of a cluster would snapshot all instances and refuse searches meanwhile |
| A random id per control leader in the cursor | It detects every late cursor. Alone it leaves the ids repeated, which is what an export without a cursor of its own suffers from |
| Checkpoints from the clock, and a list of the skipped ranges | Unique ids, but detection would depend on clocks, and a promoted standby shares its numbers with a primary that still runs |
| **Both: the id decides, and the clock keeps ids unique** | Chosen |

The metadata already listed its last 64 timelines, to keep nodes of two histories apart. Each now has the checkpoint that it inherited. A cursor is valid if its timeline is listed and
its checkpoint had closed by that timeline's end. A backup's cut is the start of the list, so a backup, a point in time and a promotion are the same case.

## What I had wrong

- A gap could end at the open checkpoint. Such a cursor is equal to one of the abandoned history that had seen that checkpoint close. A stream now waits until its gap's checkpoint has closed.
- A partition can know a checkpoint before the reader's node does. That cursor would have looked abandoned after the next election, so the reader limits it to its own metadata.
- A cursor of an unknown timeline does not say where the histories parted. The timelines since the restore have skipped its checkpoint, so it is the end of the last one that began before it.
- A source whose clocks were two hours ahead had used the checkpoints that its restored cluster took from the right time, which an existing test showed. A restored cluster now adds the time of its restore to its clock.

## Events beyond the cursor

A cursor stands for whole checkpoints, and events precede it by up to 5 s, or by a whole backlog. A cursor that only the cluster stores even goes back with it. Neither consumer learned what a restore had undone.

| Option | Outcome |
| --- | --- |
| A gap for such consumers after every restart without tokens | Needs no state, but reports a restore after each reboot |
| The newest page of each partition in the cursor | Small, but a new stream would replace a mark before it has checked it, so it would have to wait for all partitions first |
| Read the tail of the topic or the file | Needs a further permission in Kafka, is approximate during a backlog, and fails for a pipe |
| **The request has the last id of each slot** | Chosen. The index stored them already. The stream's first scan of a slot passes that page or reveals its absence, before any later event of the slot leaves |

The other exports keep these ids and their cursor in a local file: the ids before the destination's write, and the cursor after it. The file is only evidence, and the cluster's cursor still chooses the start.
So a lost or outdated file, or one of another cluster, changes nothing, and `delete-consumer` still restarts an export.

## Limits

- An export that has lost its state file before a restore has no record of what was undone. No fix exists for restored disks: the cluster and the export then have the same state as in a run that stopped at the copy, in which a `RESTORED` gap would be false.
  After a restore from a backup, the consumer is unknown, and its request equals that of a renamed consumer whose destination has only read the restored cluster. A `RESTORED` gap would make that one discard every event
  since the restore, including those that retention has deleted. Only the consumers' names in the backup could separate the two, and a consumer that began after the backup would still be missed.
  The `NEW_CONSUMER` gap therefore lists the cuts, and the destination decides. The tail of an output file does not help: its events name neither a cluster nor a timeline.
- The skip uses the median of the control group's clocks. If those were once far ahead, ids can repeat until that time; the detection does not depend on it.
