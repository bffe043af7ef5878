# After a growth, the lists of all incidents and user tasks timed out

**Found by** an independent tester of client histories (`scripts/history/growth-makes-lists-time-out.py`).

**Symptom.** With 955 slot ranges and a round trip of 6 ms, an idle cluster answered every such search with 503 after 9.5 s.

**Cause.** A scan ended at the first slot that its partition did not own, and the gateway asked for one range after the other.

**Fix.** A scan continues with the partition's later slots, and reports those that it skipped. `PageMerger` uses only the prefix that scans have covered
without a gap. The gateway scans at the first gap, and prefetches from up to 15 other partitions. The script's lists now take 0.2 s, with 943 ranges.
An older partition skips no slot, and an older gateway does not ask for it.

Rejected: asking every partition for a whole page multiplies the memory by their number. Finding the empty slots first still takes a round trip per record.

**Cost.** A page that the first scan does not fill may prefetch records that it does not use. A slot with a marker after a skipped slot takes a call of its own,
so that a list does not wait for a step beyond its page.

**Test.** `FragmentedListingTest` and `FragmentedSlotsTest`.

## Other work that grows with the ranges

A new leader scanned all start timers once per range. The ranges now share at most two scans. This was found by reading.

A build whose genesis gave each of the 16,384 slots its own range ran on 3 nodes with 16 partitions, through a kill, a restart and the start of a shrink.
Signals, empty short polls, the topology and the status each took under 0.6 s, and 1,200 user tasks in two pages about 0.5 s at most. These costs remain:

| Work | Cost per range |
| --- | --- |
| A shrink | One move. That run made about 6 per second |
| The scan for references to deleted definitions (read) | At least one tick of 20 ms, per partition in parallel |
| A signal's barrier, and the evidence for an empty poll (read) | About 8 bytes, in one message per partition |
| The metadata, the status and the console (read) | One row |
| Each batch of responses, only after a clock correction (read) | Up to one time offset |
