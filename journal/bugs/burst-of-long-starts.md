# A burst of long starts fails another process's creations

**Found by** an independent test of the change that removed the gateway's queue per process.

**Symptom.** 4,000 creations with 3,000 script tasks each arrive at one partition within 0.4 s. Most end with an unknown outcome, and another process's creations fail. The cores were heavily shared.

| Build | The other process fails for | Long starts that succeed |
| --- | --- | --- |
| 0.4.0 | 20 s | 0 |
| With a queue per process | 10 s | 393 to 701 |
| Without it | 20 to 27 s | 65 to 203 |

**Cause,** by reading. The whole burst reaches the leader before any step has shown its cost, and all starts then share its time.

**Open.** The queue refused a quarter to a half of a process's cheap creations beside an importer that waited for its answers, which 0.4.0 served, so it stays removed.

**Tried and undone.** A creation waited at its gateway while 512 of its process were held with unfinished steps on that partition. On one node with shared cores:

| Limit | Runs | Failed calls of the other process | Long starts that succeed | Unknown outcomes |
| --- | --- | --- | --- | --- |
| None | 1 | 3, for 30 s | 23 | 3,977 |
| 512 | 2 | None; the first waited for 6.4 and 6.9 s | 1,137 and 1,272 | 479 and 473 |

An independent test then stopped a partition, and sent 25 creations a second that ran a few steps and waited for a key there. After 512, the process's creations with healthy keys were refused, which breaks a guarantee after one ordinary fault.
The wrong guess was that a call which is held with unfinished steps keeps them until its answer. The leader sends that notice once, so the limit needs a second one for the steps' end.
`LongStartTest.manyBlockedStartsKeepNoLaterStartOfTheirProcessOut` has that case.

**Test.** `LongStartTest.burstBeyondItsDeadlineIsRefused`, an expected failure. It shows the unknown outcomes, and not the other process.
