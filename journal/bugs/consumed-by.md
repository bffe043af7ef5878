# `consumedBy` disagreed with the instances

**Found by** the project's own audit (the early name), and independent testers of messages and of client histories (the others).

**Symptom.** A list named a process before its step had taken effect, so a following message with TTL 0 was lost. It also omitted consumers, named a process that had skipped a message,
and showed a reserved message as `BUFFERED`.

**Cause.** The list inferred all from the cursor. An unsettled instance consumes buffered messages at once. The list did not read range pages, a skipped message without a TTL left no range, and
a pending delivery was ignored.

**Fix.** A channel notes the instances that took buffered messages until a close, a confirmation or a live delivery shows that they have settled. The gateway confirms those like the hits of a search.
A process whose start is pending is omitted, and the message is `DELIVERING`, as it is behind a pending delivery. Range pages are read, and a held message always leaves a range.
Writing the consumer to each message would have needed no removal, but every list would then depend on the partitions of all consumers.

**Cost.** A list waits for the partition of a consumer that is not known to have settled. It reads one record per start message, so such pages are shorter.

**Test.** `MessageStoreTest`, `MessageStorePropertyTest`.
