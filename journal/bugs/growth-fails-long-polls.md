# A growth without any fault failed idle long polls

**Found by** an independent model tester of client histories.

**Symptom.** While three nodes grew from 16 to 64 partitions, about 5% of the idle long polls got `UNAVAILABLE`, and their connections were closed.

**Cause.** A long poll needs a confirmation of every partition that has had a term. A new partition counted from its first term, before it could have confirmed any demand.

**Fix.** If only partitions that have never confirmed a demand are missing at its timeout, a long poll runs the final check of a short poll. It answers
"no jobs" once an owner of every slot has confirmed that, so a partition without slots is not needed. [Every long poll](long-poll-answers-no-jobs.md) now needs that evidence.

Rejected: skipping partitions that own no slot in the gateway's routing table, which may be older than a move.
First attempt: the final check for any missing partition. It delayed each refusal during an outage, and `JobDeliveryTest.aLongPollFailsIfOnePartitionHasNotServedIt` failed.

**Cost.** Such a poll ends up to 700 ms later, within its client's deadline, and costs one demand per partition. That also applies on a node
that has never reached a stopped partition. A job that arrives more than 150 ms after the timeout is handed back, and the poll is refused.

**Test.** `PollAnswerSimulationTest.growthRefusesNoIdleLongPoll` and `longPollIsRefusedInTimeIfANewPartitionWithSlotsDoesNotAnswer`;
[the script](scripts/history/growth-fails-long-polls.py).
