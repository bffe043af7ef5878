# A sole replica dropped its damaged last batches

## Found by

Reading the code. An independent model tester of storage reproduced it, and showed that it is not limited to one batch.

## Symptom

After 64 KiB of zeros at the end of the log, the node started and answered 404 for 15 acknowledged instances.

## Cause

Nothing outside the end of the log recorded how far it was synced, so damage looked like a torn write.

## Fix

`SyncMark` records that position in a file of its own, between the fsync and the acknowledgement. A second batch after each batch would be lost to the same damage. An unsynced mark would be free, but would miss damage after a power loss.

## Cost

A second fsync per commit, only on a node that holds the only replica of a group.

## Test

`DataDirectoryTest.refusesASoleReplicaWhoseLastBatchesAreZeroed`
