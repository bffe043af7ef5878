# Checksums in the index

SQLite detects only damage to its structure, so a flipped bit in a value was served.

| Option | Result |
| --- | --- |
| SQLite's checksum VFS | Needs a build of the native library with that extension, and files that 0.4.0 would write without it |
| A checksum of the file at a clean stop | Misses every flip while the node runs, and reads 10 GiB at a start |
| `PRAGMA integrity_check` | Finds only values that an index repeats, and holds a snapshot for minutes, during which the log grows |
| A checksum in each row | Chosen. 32 bits, in a column that 0.4.0 ignores |

Only the last was built. The writer verifies each row that it reads, and further ones with [their entries in the secondary indexes](bugs/altered-index-entry-stays.md) for 2% of its time. A search compares each item with its verified row.

After a rollback, 0.4.0 changes rows and leaves their checksums, and a false alarm would cost the whole history. A trigger that clears them would slow every update. Instead `user_version` holds the epoch
of the last writer that maintained them. After any other, the column is renamed and added again, which takes constant time.

## Limits

- A row of an instance takes 14 µs of CPU with its entries, in a cached file of 500,000. So a pass over 25 million takes at least 5 hours, where 64 rows a write took over four days. Until then an altered row is never returned, but a filter or a count can miss it. The small tables of totals and definitions take seconds.
- A row of 0.4.0 has no checksum until it changes.
