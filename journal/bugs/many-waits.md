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

## Waits that compete for one key

**Symptom.** The 20,000 waits for one key took 55 to 72 s.

**Causes.** Each wait was sent a batch of 128 messages, took one, and returned the rest. Each repeated open parsed that batch again.
Also, a channel has one pending delivery per process, so each wait takes two commits in sequence.

**Fix of the first.** After a wait has ended, the next one gets as many buffered messages as that one took. The commands shrink from 40 KB per wait to under 2 KB, for messages of 500 bytes.
A wait that takes more costs one further round trip.

**Wrong guess.** The profile blamed the batches, but the script only went from 60 to 54 s, in one run each. The repeated opens were blamed next, but with a resend timeout of 4 s the script took 62 s on a busier machine. The time is about linear: 2,500 waits take 10 s.

**The work is linear.** In the engine's test cluster, a wait takes 8.1, 8.9 and 9.1 transactions with 2,000, 8,000 and 32,000 waits, and 40, 51 and 54 reads. On three cores of a busy machine,
the script took 24 s for 5,000 waits and 63 s for 20,000, in one run each.

**Fix of the second.** [Parallel deliveries](../parallel-deliveries.md). They had been thought impossible, because a wait can take any number of messages.

**Test.** `ManyWaitsTest.competingWaitsAreSentEachBufferedMessageAboutOnce` and `competingWaitsTakeTheirBufferedMessagesConcurrently`, and `ParallelDeliveryTest`.
