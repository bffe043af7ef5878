# Many waits at once stalled a partition

**Found by** an independent model tester of messages.

**Symptom.** 20,000 waits for one key with buffered messages got 22 messages in 90 s. 200,000 waits for distinct keys made unrelated publications fail for minutes. With 65,536 waits for an
unavailable partition, a lost command to any other was never resent.

**Cause.** The outbox sent every new command at once, and repeated up to 25,600 a second however few were answered. The answers that end the burst queued behind those copies.
Entries beyond the bound on the heap were sent once, and looked for only when half of the others had ended.

**Fix.** A window limits the unanswered commands per target partition to 512. Opens have their own, because their answers depend on deliveries and closes, and so do repeats, so that commands which stay unanswered delay no new one.
Each target has a reserve of 1,024 entries beyond the bound, and a scan per tick finds the entries that fit. A timeout that grows with the number of entries was simpler, but would have delayed recovery after
an outage by up to 16 s. A window is refilled by its answers.

**Not fixed.** On real processes, the two largest bursts still drain too slowly. Of 200 instances with 1,000 waits each, 1 to 72 had finished after 210 s, although no unrelated call timed out.
20,000 waits for one key got 1,152 messages in 92 s, and 7 of 632 unrelated publications failed. Stack samples show the outbox's scans and `recomputePurgeBound`; the cause is not confirmed.
No test shows it, because the in-memory cluster has no cost per scan.

**Cost.** A command behind a burst to the same partition waits for it, and one that is lost behind many unanswered ones waits for a second per 1,000 of them.

**Test.** `ManyWaitsTest`.
