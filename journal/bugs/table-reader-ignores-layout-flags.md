# The table reader reported stored keys as absent under other RocksDB options (fixed)

**Found by** a review of the code against RocksDB's sources. No released build writes such tables, but a new default of RocksDB could.

**Symptom.** With separated keys and values, 63 of 5,000 stored keys were absent and the others threw. With a filter of prefixes, all were absent.

**Cause.** Both layouts are within format version 6, which was all that the reader checked. It masked the four flag bits of a block's restart count, and never read `whole.key.filtering`.

**Fix.** A block with any flag, or a table without that property, is left to RocksDB. `RocksOptions` sets the layout explicitly wherever the Java API has a setter.

**Test.** `TableReaderTest` writes tables with five other options. Those two failed before.

**Related.** Reads on the event loop need `RWF_NOWAIT`, which tmpfs and overlayfs lack: 0 of 5,000 cached reads succeeded there, and nothing showed it.
A node now probes its directory at the start, and counts the hits and misses.
