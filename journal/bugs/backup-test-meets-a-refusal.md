# `BackupCommandsTest` got a refusal

**Found by** one run on a busy machine. A publication of the final verification, on a cold restored cluster, got `RESOURCE_EXHAUSTED`.

**Cause.** That verification published from a parallel stream, so with one call in flight per core: 16 there. A gateway starts with a credit of 8 calls per partition, and counts any further call as a backlog.
Each way to refuse a small call for an overload needs such a backlog: new demand, [which was too easy to reach then](../queueing-delay.md#clients-that-wait-for-their-answers), and a slowdown of 3 s, which a busy machine can still cause.

Which of them it was stays unknown. With the detector of that time, 25 runs of 16 publishers on a cold node, at 19 to 175 answers a second and with one or two partitions, had no refusal.

**Not fixed beyond that detector's correction.** A verification with at most 8 calls in flight (aef0c955) cannot be refused, but no longer shows that a cold restored cluster serves more clients. It was reverted, because a failure is no reason to lighten a test's workload.
