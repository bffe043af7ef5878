# A resize estimated half of its bytes and time

**Found by** the full-size run after the tables were compressed: "about 10332 MiB in 61 s" for a resize that moved about twice as much. Without compression, the same population had given 18861 MiB in 113 s.

**Cause.** A partition reported the size of its table files, which now have compressed blocks. Slot moves and backups copy records, and `move-rate` counts those. The same mean size of a slot also sets the slots per move and the disk space that a resize and each move reserve, and the reported size is the total in a backup's progress.

**Fix.** From feature level 5, a report also has the bytes that the compression saves, from the tables' properties. Those users take the sum. The placement of replicas and the removal of a node keep the stored size, because a new replica stores as much as the old one. A restore's check takes the size of the backup's content, which has not changed.

**Cost.** The checks of a resize and of a restore ask for as much space as before the compression, though the tables will take less. A leader reads its tables' properties once after each flush or compaction.

**Tests.** `ResizeTest.estimatesThePlainBytesOfCompressedTables`, and `CompressedTablesTest` for the sum at feature levels 4 and 5.
