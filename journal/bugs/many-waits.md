# Many waits at once stalled a partition

**Found by** an independent model tester of messages.

**Symptom.** 20,000 waits for one key with buffered messages got 22 messages in 90 s. 200,000 waits for distinct keys made unrelated publications fail for minutes. With 65,536 waits for an
unavailable partition, a lost command to any other was never resent.

**Cause.** The outbox sent every new command at once, and repeated up to 25,600 a second however few were answered. The answers that end the burst queued behind those copies.
Entries beyond the bound on the heap were sent once, and looked for only when half of the others had ended.

**Fix.** A window limits the unanswered commands per target partition to 512. Opens have their own, because their answers depend on deliveries and closes, and so do repeats, so that commands which stay unanswered delay no new one.
Each target has a reserve of 1,024 entries beyond the bound, and a scan per tick finds the entries that fit. A timeout that grows with the number of entries was simpler, but would have delayed recovery after
an outage by up to 16 s. A window is refilled by its answers.

The two largest bursts needed [further fixes](full-outbox-stalls.md).

**Cost.** A command behind a burst to the same partition waits for it, and one that is lost behind many unanswered ones waits for a second per 1,000 of them.

**Test.** `ManyWaitsTest`.
