# The verifier missed a deleted log segment

## Found by

An independent model tester of storage.

## Symptom

A running node reported nothing, and its next start failed.

## Cause

The verifier read through the open descriptor.

## Fix

It also checks the name, and the usual repair follows; a missing file is not recycled. The verifier now survives any exception of one task, where it had ended silently.

## Cost

None.

## Test

`LogVerifierTest.deletedSegmentIsDiscardedAndTheVoteSurvives`
