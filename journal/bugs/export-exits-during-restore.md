# A running export exited while its cluster was restored

- **Found by:** an independent test of 0.4.0.
- **How it showed:** Exit code 1: "the cursor is from a cluster that this one was not restored from".
- **Cause:** The new cluster refused the cursor for good before it knew its source.
- **Fix:** The refusal is transient while the cluster is being restored or has no deployment.
- **Cost:** An export at the wrong, empty cluster logs that instead of exiting.
- **Test:** `EventReaderTest`.
