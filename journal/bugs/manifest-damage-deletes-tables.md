# A flipped bit in the manifest made a start delete intact tables

## Found by

An independent model tester of storage.

## Symptom

With one replica, a start deleted two tables and then stopped, because the store ended before the log began.

## Cause

RocksDB takes a record whose length points beyond the file for a torn write. The read-only check accepted that older version, and the comparison with the log came after the writable open.

## Fix

The read-only check compares each store's applied index with its log's base index. If the log still covers the lost records, the replay restores them and no refusal is needed.

In that case the start still deletes the unlisted tables, and the tester's script, which counts only deleted files, reports the bug. It did so once on a busy machine.
Flipping the last and the second last record forced the case: one table was deleted each time, and all 1,200 instances were intact.
The script's own record, the fourth from the end, is covered in some runs, depending on when the log was last trimmed. In one of four further runs the start deleted two tables, and all instances were intact.

## Cost

None.

## Test

`DataDirectoryTest.refusesASoleReplicaWhoseManifestSeemsTornBeforeTheLogBegins`

## A later report of the script

It reported the bug once more after the change of the compaction policy. Six runs with a check of all instances settled it: three refused to start and deleted nothing.
Three, with a bit flipped in one of the last three records, deleted one or two unlisted tables and served all 1,200 instances intact. The script's criterion is wrong for that case, and the store is right.
