# Overload between slots ends calls with an unknown outcome

**Found by** the project's load runs, as unexplained errors of `relay`. An independent test of 0.4.0 repeated them, and read the cause.

**Symptom.** Above the capacity, a seventh of the attempts ran into their deadline instead of being refused.

**Cause.** A call that waits for another partition's queue is held, and returned its credit.

**Fix and cost.** [Such calls keep their credit](../held-calls-and-credit.md#queues-between-slots).

**Test.** `HeldCallsTest`, and the two tests of the queue delay in `RequestQueueTest`.
