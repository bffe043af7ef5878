# A burst of long starts fails another process's creations

**Found by** an independent test of the change that removed the gateway's queue per process.

**Symptom.** 4,000 creations with 3,000 script tasks each arrive at one partition within 0.4 s. Most end with an unknown outcome, and another process's creations fail. The cores were heavily shared.

| Build | The other process fails for | Long starts that succeed |
| --- | --- | --- |
| 0.4.0 | 20 s | 0 |
| With a queue per process | 10 s | 393 to 701 |
| Without it | 20 to 27 s | 65 to 203 |

**Cause,** by reading. The whole burst reaches the leader before any step has shown its cost, and all starts then share its time.

The earlier queue refused a quarter to a half of a process's cheap creations beside an importer that waited for its answers, because its limit was the credit.

**Fix.** A creation waits at its gateway while 512 of its process are held with unfinished steps on that partition. Other calls pass it, and one that expires there is refused. Repeats and messages never wait there.

| One node on shared cores | Runs | Failed calls of the other process | Long starts that succeed | Unknown outcomes |
| --- | --- | --- | --- | --- |
| Before | 1 | 3, for 30 s | 23 | 3,977 |
| After | 2 | None; the first waited for 6.4 and 6.9 s | 1,137 and 1,272 | 479 and 473 |
| 400 tasks each, before | 1 | 1 | 4,000 | 0 |
| 400 tasks each, after | 1 | None; the first waited for 5.3 s | 4,000 | 0 |

**Cost.** Beyond that limit, cheap creations of the process wait behind its costly ones. 512 that never settle keep the others out until their calls time out.

**Open.** The starts that are running at their deadline still have an unknown outcome. The limit is per gateway, so a burst through many gateways is limited less, and one of start messages not at all.

**Test.** `LongStartTest.largeBurstWaitsAtTheGatewayWhereOtherCallsPassIt` and `creationsThatExpireAtTheGatewayAreRefusedAndNotExecuted`. `burstBeyondItsDeadlineIsRefused` is still expected to fail.
