# A long poll answered "no jobs" although a job existed

**Found by** an independent model tester, during resizes on overloaded cores.

**Symptom.** Polls with a `requestTimeout` of 600 ms ended empty, although their job was acknowledged before the call and no other worker existed.
With three nodes on one core, 737 of 14,142 polls did. After the fix, none of 13,268 did, and 2,670 were refused instead of 1,300.

**Cause.** From 500 ms on, a poll needed only a serving leader of each known partition that had once confirmed its subscription. That may have been
before the call, or in an earlier term. Any delay beyond the poll's timeout therefore gave a wrong answer: a slow push, a slot that was moving
or not yet scanned, or a job that another node was returning. A stopping node ended its open polls empty by the same rule.

**Fix.** A long poll needs the evidence of a short one: an `EmptyBacklog` for every slot since the call. It asks after half of its duration or 4 s.
One round serves all open polls of the node, of all job types. A poll without the evidence waits up to 700 ms more, and then fails with `UNAVAILABLE`.
That replaces the final check for [new partitions](growth-fails-long-polls.md).

| Option | Why not |
| --- | --- |
| Refuse if a partition has reported a backlog, or has a new term | A late report cannot be told from none |
| Ask at the timeout | Every idle poll would end late, and one that ends at its client's deadline would always be refused |
| Ask at the call | Polls that get a job within milliseconds would pay too |

**Exception.** A poll without free capacity, because its worker's stream has the jobs, still ends empty. That is how the worker's capacity is kept.

**Cost.** An idle node sends each partition one demand per 4 s instead of per 5 s, or per half of its shortest `requestTimeout` if that is less.
Idle polls are refused instead of empty while partitions answer too slowly, and when their node stops before they have the evidence.
A poll of a few seconds can be refused for 3 s after another node's failure.

**Tests.** `LongPollSimulationTest`, `LongPollDemandTest` and [the script](scripts/history/long-poll-answers-no-jobs.py).
`JobDeliveryTest.renewingAnIdleLongPollSendsNoDemand` required empty answers without any demand. Its replacement requires exactly one per poll and partition, and none for the renewal.
