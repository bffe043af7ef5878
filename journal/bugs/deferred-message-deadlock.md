# Three faults behind many undrained subscribers

**Found by** reading the [merge of buffered messages](../instance-clock.md), and by `BufferedMergePropertyTest`. Only the third is in a release.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An instance with 300 late waits for one key never settled | A channel sent a bound only to the 128 undrained subscribers that its record lists | Each repeated open of a queued subscriber gets one | `InputOrderTest.manyWaitsForOneKeyTakeItsLateMessages` |
| An instance with many keys took message 43 before message 25 | A delivery raised the bounds of its key's other names. A channel orders only the names that it knows, and a large instance does not tell it all | Such an instance awaits each name's own bound | Seed 16 |
| A subscriber and its key's expired messages stayed on disk until the next publication | A duplicate of an open recreated the subscriber after its close. Beyond those 128, only a resend noted it as undrained, and none came | Once the buffer is empty, a pass over the queue drains the unlisted subscribers | Seed 217; `InputOrderTest.lateOpenBehindManyUndrainedSubscribersLeavesNoRecord` |

An outbox entry per unlisted subscriber would also fix the third, but costs a put, a delete and two commands for each wait of a burst.
