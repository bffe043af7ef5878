# The ninth export on a node got no events

- **Found by:** an independent test of 0.4.0.
- **How it showed:** It retried for ever with `RESOURCE_EXHAUSTED`.
- **Cause:** A node served 8 streams, and a cluster allows 16 consumers.
- **Fix:** The limit is twice the number of consumers.
- **Cost:** Up to 32 threads and queues of 2 MiB on a node.
- **Test:** `IndexRecoveryTest.drainWaitsUntilAnotherNodeHasCopiedTheIndex`, at its end.
