# The acknowledgement of a chunk had a lower checkpoint than the chunk's entry

## Found by

Seed 1547 of `RandomSimulationTest` at `4d02be98`, the only failure in 2,500 seeds.

## Symptom

"A cut has the acknowledged chunks of each released slot": cut n had the source's release, and no trace of the move in the target.
A restore takes such slots from the source's released copy, so no wrong restore is known. The cut broke the rule on which backups, the archive and events rest, that no effect precedes its cause.

## Cause

The target built the acknowledgement's envelope when the chunk arrived, and sent it after the commit. An entry gets its number when it is proposed. If the number rose in between,
the entry had n + 1 and the acknowledgement n, and the source could release the slots in an entry with n. All other senders create the envelope when they send it.

## Fix

The target does so too.

## Test

`CheckpointTest.acknowledgementCarriesACheckpointThatArrivesBeforeItsChunkIsProposed` fails without the fix. With only the fix added to that commit, the seed passes.
