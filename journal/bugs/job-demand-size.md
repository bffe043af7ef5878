# Job streams made a node's demand too large to send

**Found by** an independent model tester of stress and limits.

**Symptom.** 750 streams with long `fetchVariable` lists made all workers of their node lose the remote partitions.

**Cause.** A demand lists every subscription with its variable names. Their number was bounded, their size was not, and the transport drops an envelope above 32 MiB.

**Fix.** Each subscription has 2 KiB for names, counted as on the heap, and all share 2 MiB beyond that. A further one is refused with `RESOURCE_EXHAUSTED`. The allowance keeps long lists from
excluding ordinary workers. Sending each list only once would not have bounded the first demand, or the leaders' heaps.

**Cost.** A node takes about 40 lists of the maximum length at a time.

**Test.** `JobDeliveryTest.longVariableListsAreRefusedBeforeADemandExceedsItsEnvelope`.
