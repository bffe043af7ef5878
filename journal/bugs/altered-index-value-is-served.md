# An altered value of the index was served

- **Found by:** an independent test of 0.4.0.
- **How it showed:** After one flipped bit, searches returned `invoice-4711` for `invoice-4710`.
- **Cause:** SQLite has no checksums.
- **Fix:** Each row has [a checksum](../index-checksums.md), and a mismatch counts as damage.
- **Cost:** About 5 bytes a row. A search reads the rows of its page twice.
- **Test:** `SqliteIndexTest.alteredValueIsReportedAsDamage`, `changesOfAnOlderWriterAreNoDamage`
