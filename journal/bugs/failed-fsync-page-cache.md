# A batch whose fsync had failed was acknowledged by the next process

## Found by

Reading the code. An independent model tester of storage reproduced it on a failing loop device.

## Symptom

Without `O_DIRECT`, a kill after a failed fsync left a batch in the page cache only. The next process built on it, and the log was corrupt after a remount.

## Cause

Linux marks the pages clean after the failure, so the recovery's fsync did not write them. Only a surviving process erased the header.

## Fix

The recovery evicts the last three segments from the page cache before it reads them, and the prefetcher leaves those alone, because a page in use is not evicted. Writing the last batch again was rejected: a power loss could then tear acknowledged data.

## Cost

A start reads up to 96 MiB of log without prefetching.

## Test

`WriteAheadLogTest.restartDiscardsABatchThatAKillAfterAFailedSyncLeftInThePageCache`
