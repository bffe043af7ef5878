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

## Limits

- The resolution is one checkpoint. A consumer that stopped within 5 s after copies of running nodes is not told about the events of those seconds. Only a lineage per partition in the cursor would tell it.
- A cursor that only the cluster stores goes back with it. Nothing outside of the destination knows what was undone.
- The skip uses the median of the control group's clocks. If those were once far ahead, ids can repeat until that time; the detection does not depend on it.
