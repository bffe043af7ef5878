# In a parallel loop, an end listener's variable does not reach the process

**Open.** Found by an independent test.

**Symptom.** A job returns a price, and the item's end listener corrects it. The output collection has the correction, and the process keeps the job's value. A sequential loop corrects both.

**Cause.** A parallel item keeps a local copy of each merged variable that the loop reads, so that no sibling replaces it. The listener's merge ends at that copy.

| Option | Outcome |
| --- | --- |
| Pass over a local variable that the model does not declare | Not built. A start listener, a job's failure and a client also set local variables, whose values would then overwrite the process's |
| Store which variables are copies | Not built. It is exact, and needs a stored field. Left to try |

**Test.** `ExecutionListenerTest.endListenerOfAParallelItemCorrectsItsMergedResult` is expected to fail.
