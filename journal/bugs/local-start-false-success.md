# `local start` reported what it had not done

## Found by

An independent model tester of the commands.

## Symptom

It reported success for another cluster on its ports. On an existing directory it dropped every option, even `--set security-dir`.

## Cause

It accepted the status of whichever process answered, before its own nodes had tried to bind. Options were read only for a new directory, and the flags' defaults overwrote `--set partitions`.

## Fix

It requires the port to be free before it starts a node, and refuses an option that differs from the stored one or that it would overwrite.

## Cost

None.

## Test

`LocalStartTest`
