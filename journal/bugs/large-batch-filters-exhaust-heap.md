# Batches with large filters exhausted the heap at 64 partitions

- **Found by** an independent test of 0.4.0.
- **Symptom.** With 32 filters of 450 KB, a node ended with `OutOfMemoryError`.
- **Cause.** Each partition parsed its own copy, of about 5 MB, and kept it for 10 s after the batch. The coordinator also serialized one copy per partition in one round.
- **Fix.** The partitions of a node share one `BatchOperation`, and drop it when their slots are done. The coordinator keeps 4 MiB of creations in flight, and runs four batches above 64 KiB at a time. The batches of a partition share its 16 concurrent slots. No message or record has changed, so this holds for stored batches too.
- **Cost.** A fifth large batch waits, and a large one takes some rounds of 100 ms to reach all partitions.
- **Test.** `BatchTest.onlyFourLargeBatchesRunAtATime`.
