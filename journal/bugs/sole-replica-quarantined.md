# A node without its metadata quarantined the only replica

## Found by

An independent model tester of storage.

## Symptom

After `disk/metadata` was deleted, a node whose settings omitted `replicas: 1` moved its intact log and state to quarantine.

## Cause

Without metadata, the settings of a new cluster decided whether the disk held a sole replica.

## Fix

The log's `synced-position` file exists exactly while the node holds one, and is a second record of that.

## Cost

None.

## Test

`DataDirectoryTest.refusesASoleReplicaThatOnlyTheLostMetadataNamed`
