# A page of open user tasks took 160 ms

**Found by** an independent test, whose listings of all pages did not finish on a busy machine.

**Cause.** Each page counts the open records, which scans a range in each of 16,384 slots. Each range opened an iterator of RocksDB.

| Option | Outcome |
| --- | --- |
| Count only for the first page | Not built. A client that pages until `totalItems` would stop early |
| Carry the count in the cursor | Not built. It would be as old as the listing |
| **One iterator finds the empty ranges of a scan** | Chosen. 15 to 19 ms of CPU for a page of 17 of 300 tasks, against 43 to 56 ms, on one busy node whose state was still in its write buffers |

**Cost.** In a scan of 32 or more ranges, one more seek for each range with records. Where every slot has records of other kinds, each range still takes a seek; that was not measured.

**Tests.** `BufferedStoreTest.scanOfManyRangesMatchesSortedMap` and `scanOfManyRangesFindsARecordBehindManyTombstones` check the results. None checks the time.
