# A disk stall exhausted the heap with values that compress well

## Found by

An independent model tester of storage.

## Symptom

Timers that copied 3 MB of text fired during a stall of 3 s, and the leader ran out of heap.

## Cause

The limit of 16 MiB of unapplied entries counted compressed bytes, while the overlay holds the values uncompressed.

## Fix

`CommitPipeline` counts the uncompressed bytes: 16 MiB per partition and 32 MiB per event loop. A partition without unapplied entries may always propose, so one without a quorum stops no other.

## Cost

Fewer large commands run ahead of a slow disk.

## Test

`ProposalBatchingTest.stalledCommitsStopCommandsAtTheLimitOfUncompressedBytes`
