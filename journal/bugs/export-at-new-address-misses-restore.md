# An export at a new address missed a restore

- **Found by:** an independent test of 0.4.0.
- **How it showed:** It got `NEW_CONSUMER` instead of `RESTORED`, and kept 10 undone instances.
- **Cause:** The default state file was named by the addresses and the destination.
- **Fix:** It is named by the consumer and the cluster's id, and begins as a copy of the file of a related cluster, or of 0.4.0. One file per consumer would be simpler, but two clusters' exports on one machine would share it.
- **Cost:** One more call at the start. An export that has read another cluster waits until a new one is restored or has a deployment.
- **Test:** `DefaultStateFilesTest`.
