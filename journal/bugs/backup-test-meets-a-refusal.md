# `BackupCommandsTest` got a refusal

**Found by** one run on a busy machine. A publication of the final verification, on a cold restored cluster, got `RESOURCE_EXHAUSTED`.

**Cause.** That verification published from a parallel stream, so with one call in flight per core: 16 there. A gateway starts with a credit of 8 calls per partition, and counts any further call as a backlog.
Each way to refuse a small call for an overload needs such a backlog: new demand, [which was too easy to reach then](../queueing-delay.md#clients-that-wait-for-their-answers), and a slowdown of 3 s, which a busy machine can still cause.

Which of them it was stays unknown. With the detector of that time, 25 runs of 16 publishers on a cold node, at 19 to 175 answers a second and with one or two partitions, had no refusal.

**Fix.** Both ways are closed for clients that wait for their answers. The detector's model of them ended at 3 s, just before a slowdown counts. Run for 30 s, it showed an overload for some seeds: the excess reached a new maximum whenever a batch of answers was smaller than all before it.
A slowdown must now have added more than 16 calls since its first window. `OverloadDetectorTest` shows it. The process test's failure was never reproduced, so this is its likely cause.

**Rejected.** A verification with at most 8 calls in flight (aef0c955) cannot be refused, but no longer shows that a cold restored cluster serves more clients. It was reverted, because a failure is no reason to lighten a test's workload.
