# On btrfs, a power loss after a merge damaged the state store

**Found by** an independent test of 0.4.0.

**Symptom.** The node did not start on the image of its disk after a power loss: the manifest named a table that still had its name `merge-N.sst`.

**Cause.** RocksDB renames the outputs of a merge and asks for a sync of the directory "for a new file", which it skips on btrfs. The manifest was synced, and the renames were not.

**Fix.** The compaction service's callback `on_installation` runs between the renames and the manifest's write, and syncs the directory. A sync after `compactFiles` would have left a window.
The import of a snapshot links its tables in the same way, so the directory is now synced after it too. RocksDB has no callback there: on btrfs, a power loss between that manifest write and the sync can still damage the disk of the node that receives the snapshot. That was only read, and the sender has the data.

**Cost.** One sync of a directory per merge and per snapshot.

**Test.** `CompactionJobTest.renamedAndImportedTablesAreSynced`.
