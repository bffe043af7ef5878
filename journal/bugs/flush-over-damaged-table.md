# One flipped bit stopped a follower at every flush

## Found by

An independent model tester of storage.

## Symptom

A follower exited at its first flush after each start, and never asked for a snapshot.

## Cause

An ingestion seeks its first key in the older tables. That call did not classify corruption as damage of one store, so it failed all stores.

## Fix

It now counts as a failed read: the replica resigns and gets a snapshot, or stops if it is the only one. The store drops that buffer and all later ones, so its tables stay a prefix of the writes. Reads on the loop are turned off first, since one could otherwise see an outdated value before the loop has seen the report. Keeping the buffers instead would have blocked the other stores' memory.

## Cost

None.

## Test

`StoreDamageTest.flushThatMeetsDamageReportsAFailedReadAndStopsNoOtherStore`
