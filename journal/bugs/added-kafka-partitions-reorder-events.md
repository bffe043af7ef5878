# Added Kafka partitions split an instance's events without a gap

- **Found by:** an independent test of 0.4.0.
- **How it showed:** Half of 30 instances had their start and their end in different partitions.
- **Cause:** The producer hashed each key by the number of partitions that it last saw.
- **Fix:** The sink chooses the partition, and writes a `REPARTITIONED` gap to all before it uses a new number. After a restart it recognizes added partitions by being empty. Keeping the first number for good would defeat the purpose of adding partitions, and an event does not say when its root began.
- **Cost:** One query of the offsets per producer. A change while the export is stopped is missed if another producer has written to every added partition.
- **Test:** `KafkaSinkTest.gapPrecedesTheUseOfAnAddedPartition`.
