# On btrfs, a power loss after a merge damaged the state store

**Found by** an independent test of 0.4.0.

**Symptom.** The node did not start on the image of its disk after a power loss: the manifest named a table that still had its name `merge-N.sst`.

**Cause.** RocksDB renames the outputs of a merge and asks for a sync of the directory "for a new file", which it skips on btrfs. The manifest was synced, and the renames were not.

**Fix.** The compaction service's callback `on_installation` runs between the renames and the manifest's write, and syncs the directory. A sync after `compactFiles` would have left a window.
The import of a snapshot links its tables in the same way, so the directory is now synced after it too. RocksDB has no callback there, so a power loss between that manifest write and the sync can leave a staging store without its tables.
A start drops every staging store, and a test with deleted tables showed that it does so without them too. Only the read-only check of a node with a group's only replica opened them, and refused to start. It now omits them.

**Cost.** One sync of a directory per merge and per snapshot.

**Test.** `CompactionJobTest.renamedAndImportedTablesAreSynced`, `StoreTransferTest.restartIgnoresAnImportWhoseTablesAreMissing`.
