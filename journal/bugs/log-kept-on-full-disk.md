# A node that was short of space kept its whole log

## Found by

An independent model tester of storage.

## Symptom

After another program had filled the disk, 640 MiB of log stayed, and the partitions refused the very writes that would have trimmed it.

## Cause

The retention was computed only after writes.

## Fix

While the disk is below `min-free-disk`, `LogMonitor` applies the retention and repeats the flush requests.

## Cost

None.

## Test

`LogRetentionTest.shrinksWithoutAWriteWhenTheDiskRunsShort`
