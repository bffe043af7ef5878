# No call returned the key of a runaway instance

**Found by** an independent model tester of BPMN.

**Symptom.** A first step entered a loop around a multi-instance of 60,000 items. The creation and its repeats got 504, and the search by the main key
got 503 "No leader answered" from a healthy leader. The instance accepted a cancellation, but nobody knew its key.

**Cause.** Since [finite work no longer counts as endless](finite-work-counted-as-endless.md), every answer that has the key waits until the instance has settled.

**Fix.** The leader's `HELD` notice has the key of the root instance that the call waits for, and the gateway puts it into the error at the call's deadline.
The notice leaves after the commit, like any response, so the key is that of a stored instance. Statuses and the rules for holding are unchanged.

| Option | Outcome |
| --- | --- |
| Acknowledge the creation once the instance is long-running | A message with TTL 0 after the acknowledgement is lost, which was the earlier bug |
| Confirm a long-running instance as a search hit | A client that polls the search before it publishes loses that message too. An instance without a main key stays unknown |

**Cost.** One key per held call. The key arrives only with the timeout, as text. A publication that waits for a delivery, a start lock or its own
earlier attempt reports no key.

**Test.** `LongRunTest.heldCreationAndSearchReportTheKeyOfALongRunningInstance`, `RequestRetryTest.timeoutOfAHeldCallReportsTheAwaitedInstance`.
