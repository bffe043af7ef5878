# A flipped bit in the manifest made a start delete intact tables

## Found by

An independent model tester of storage.

## Symptom

With one replica, a start deleted two tables and then stopped, because the store ended before the log began.

## Cause

RocksDB takes a record whose length points beyond the file for a torn write. The read-only check accepted that older version, and the comparison with the log came after the writable open.

## Fix

The read-only check compares each store's applied index with its log's base index. If the log still covers the lost records, the replay restores them and no refusal is needed.

## Cost

None.

## Test

`DataDirectoryTest.refusesASoleReplicaWhoseManifestSeemsTornBeforeTheLogBegins`
