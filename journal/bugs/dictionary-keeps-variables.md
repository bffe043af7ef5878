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

Any old record may use a dictionary that release 0.2.0 stored. `DictionaryRemover` rewrites those records once, in the background, and then deletes the dictionaries.
It uses no transactions: they can still read records of a deleted range, and cannot reach the released or staged slots of a move. It omits the keys that changed during its read instead.
A new term starts the pass again, and only reads what is already rewritten. The bytes leave the disk with later compactions, as those of any deleted variable.

## Cost

On the sample in [value-compression.md](../value-compression.md), a stored value has 498 bytes instead of 385. After an upgrade from 0.2.0, most of the state passes through the log once.

## Test

`ValueCompressionTest.deletedValuesLeaveNoFragmentInTheStore`. `PartitionFeatureLevelTest.deletesTheUnusedDictionariesOfAnEarlierRelease`.
`DictionaryRemoverTest` fails if concurrent writes or range deletions are ignored.

## Disk rule

Its sizes per record were raised by the sample's 30%, to 910 and 340 bytes, and checked with the run that had fitted it (200,000 instances, 990 messages/s, 25 minutes).
With all messages expiring, the state was between 358 and 717 MiB, in samples 10 s apart, instead of 284 and 505. The sizes give 366 MiB, so the factor rose from 1.8 to 2.
This run shared its CPUs with another cluster, which may have delayed compactions.
