# Calls that were held for a stopped partition caused refusals at a healthy one

**Found by** an independent model tester, in 2 of 7 runs. No release has it.

**Symptom.** While one partition had no leader and another reported a queue, calls that needed neither got `RESOURCE_EXHAUSTED`.

**Cause.** A held call keeps its credit for four times the longest reported queueing delay, whichever partition it waits for.

**Fix.** While a partition owes an answer and has given none for 500 ms, the longest resend timeout, no reported delay counts. A held call then returns its credit after 30 ms, as in 0.4.0.
An overloaded partition answers continuously, and an election is usually shorter.

| Option | Verdict |
| --- | --- |
| A delay per target partition | Not built. A held input waits for whatever its instance waits for, and a chain of slots hides its end, so the target is unknown |
| Mark the slots with commands to a silent partition | Not built. Under load, all slots are marked within seconds |

**Cost.** During the outage of one partition, an overload between the others shows as timeouts and not as refusals, as it always did in 0.4.0.

**Remains.** A call that waits for a stopped partition only through another one keeps its credit, if its own partition has no command for the stopped one.

**Test.** `HeldCallCreditTest.healthyPartitionServesCallsBesideHeldOnesWhileAThirdReportsAQueue`, which was an expected failure.
