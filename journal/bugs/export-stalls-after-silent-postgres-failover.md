# The export stalled after a failover of PostgreSQL that reset no connection

- **Found by:** an independent test of the first 0.5.0 build.
- **How it showed:** No row and no log line for 180 s, although new connections worked.
- **Cause:** Only the socket's timeout of 10 minutes ended the wait.
- **Fix:** After 15 s without a commit, a second connection asks whether the server is working for the writer, which is aborted otherwise. A shorter timeout would fail a long statement of a repair for ever.
- **Cost:** One short connection every 15 s while nothing commits.
- **Test:** `PostgresIndexTest.abortsAWriterWithoutCommitsUnlessTheServerWorksForIt`.
