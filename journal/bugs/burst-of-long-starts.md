# A burst of long starts fails another process's creations

**Found by** an independent test of the change that removed the gateway's queue per process.

**Symptom.** 4,000 creations with 3,000 script tasks each arrive at one partition within 0.4 s. Most end with an unknown outcome, and another process's creations fail. The cores were heavily shared.

| Build | The other process fails for | Long starts that succeed |
| --- | --- | --- |
| 0.4.0 | 20 s | 0 |
| With a queue per process | 10 s | 393 to 701 |
| Without it | 20 to 27 s | 65 to 203 |

**Cause,** by reading. The whole burst reaches the leader before any step has shown its cost, and all starts then share its time.

**Open.** The queue refused a quarter to a half of a process's cheap creations beside an importer that waited for its answers, which 0.4.0 served, so it stays removed. No design that serves both has been built.

**Test.** `LongStartTest.burstBeyondItsDeadlineIsRefused`, an expected failure. It shows the unknown outcomes, and not the other process.
