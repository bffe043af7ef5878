# Compression dictionaries kept the variables of ended instances

## Found by

It was a documented limit. An independent model tester of storage reproduced it.

## Symptom

After all instances had been cancelled, a table still held one of their variables.

## Cause

Each partition trained dictionaries on its values, and never deleted one.

## Fix

The training is removed, and every value is compressed alone. Deleting old dictionaries would need a rewrite of all values that use them, again and again.
Training only on frequent fragments does not help: the tester's secret was in every instance.

The dictionaries that release 0.2.0 stored remain, because any old record may use them. Removing them needs one rewrite of the whole state, which is not built.

## Cost

On the sample in [value-compression.md](../value-compression.md), a stored value has 498 bytes instead of 385.

## Test

`ValueCompressionTest.deletedValuesLeaveNoFragmentInTheStore`. `PartitionFeatureLevelTest.deletesTheUnusedDictionariesOfAnEarlierRelease` is expected to fail.
