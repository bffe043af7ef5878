# An export hung after its topic was created again with fewer partitions

- **Found by:** an independent test of 0.4.0.
- **How it showed:** It wrote nothing more, and logged nothing.
- **Cause:** The producer retries without a timeout, to keep the order, also for a partition that no longer exists.
- **Fix:** While a flush waits, the sink checks the number of partitions each second, and starts a new producer from its cursor if that has fallen.
- **Cost:** A virtual thread per flush.
- **Test:** `KafkaSinkTest.failsAWriteToAPartitionThatNoLongerExists`.
