# Damage that only searches read was never repaired

- **Found by:** an independent test of 0.4.0.
- **How it showed:** One zeroed page made searches fail for good, without a rebuild, a log line or a warning.
- **Cause:** Only the writer's failures were tested for damage, and it read only the rows that changed.
- **Fix:** A search reports damage to the writer, which replaces the file. The writer also reads all rows in turn. After any other unexpected failure it starts again a minute later.
- **Cost:** Up to 64 rows of each table are read with each write.
- **Test:** `IndexSearchesTest.reportsDamageThatOnlyASearchReads`
