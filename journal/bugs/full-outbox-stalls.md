# A full outbox stalled on commands that waited for each other

**Found by** a rerun of the scripts behind [many waits](many-waits.md) on real processes, after that fix.

**Symptom.** Of 200 instances with 1,000 waits for buffered messages each, at most one had finished after 210 s. 20,000 waits for one key did not get their messages in 90 s.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The open and `opened` of a held close stay unanswered until the instance has settled, which needs its other commands. They kept the capacity on the heap that those needed, so the outbox could stop for good | While a target has untracked entries and no capacity, an entry that times out leaves the heap |
| Each tick scanned and parsed up to 8,192 records for which there was no capacity, and the first records of a scan always won | Each target has its own queue of slots. It is scanned only as far as the target has capacity, and skips nothing |
| A close answers a delivery, but queued behind all other deliveries. Each of them therefore timed out, at 1,024 a second | Closes have their own window and reserve |
| Each tick computed the purge bound from 65,536 entries: 38% of the loop's samples | It is raised after one tick per 2,048 entries |
| Decoding a group copied and searched its list of undrained subscribers once per subscriber: 37% of the samples with one key | The list is read in one pass |

| Version | 200,000 waits, on a busy machine |
| --- | --- |
| Without the window for closes | 197 of 200 instances in 210 s |
| That, and `opened` confirmed while a close is held | 188 s |
| All fixes | 55 s |
| All fixes, and that confirmation | 45 s. Dropped, because it changes the protocol for a small gain |

The waits for one key take about 70 s. Their deliveries are sequential, with two commits each.

**Wrong guesses.** The profile suggested only quadratic work. Without that work the loop was 75% idle and the burst was still slow, because timeouts paced it.
The held closes were blamed next, but the closes' position in the queue mattered far more.

**Cost.** With more than about 57,000 unanswered commands, each repeat needs a scan, and `engine_outbox_wait_seconds` keeps growing until all of them fit again.
A full outbox raises its purge bound up to 32 ticks later.

**A later profile** of 80,000 waits on one partition, which took under 40 s on three busy cores, found no quadratic work and no timeouts. A sixth of the time parses and writes the instance's up to 64 held closes.
On the same cores, all 200,000 took 61 s with their creations and timers, and none of 128 publications for other keys failed.

**Test.** `ManyWaitsTest`. `tickVisitsFewEntriesOfAFullOutbox` counts 50,000 entries per tick without the fourth fix, and `SubscriberGroupTest` 744 allocated bytes per key without the fifth.
