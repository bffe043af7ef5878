# A move of thousands of message waits timed out

- **Found by** an independent test of the fixes.
- **Symptom.** A move of 4,500 catch events to themselves got 504, and the instance answered after 12.7 s. Creating them took 1.4 s.
- **Cause.** The instance holds the closes of the old waits until the new ones are registered. They were a list in its own record, which each of the 4,500 confirmations parsed and wrote again:
  about 55% of all samples in a profile. The first guess, the linear search for a subscription to take over, was not among the 60 most frequent methods.
- **Fix.** From feature level 5, the closes beyond 64 are in a record of their own, which a confirmation does not read. Taking over more subscriptions would have helped only a move to the same message and key.
- **Cost.** A new kind of record, `1F`. A command for an ended wait of such an instance reads all of it.
- **Test.** `RepairLimitTest.movedWaitsSpillTheirClosesAndTakeEachMessageOnce`.
