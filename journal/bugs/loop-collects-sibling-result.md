# A multi-instance collected a sibling's result

**Found by** an independent model tester of BPMN.

**Symptom.** With `outputElement="={item: item, price: price}"`, a parallel call activity collected 20, 30, 40, 50, 50 instead of 10 to 50.
Resolving the incidents of a completion condition turned the collected 10, 20, 30 into 30, 30, 30.

**Cause.** A result is merged into the process one or two steps before its instance completes, and siblings run in between. A retry
evaluated the output element again, long after that.

**Fix.** In or inside a parallel loop, an instance keeps a local copy of the result variables that the output element or the completion
condition reads. An item is collected once, which also protects the items that release 0.2.0 collected before an incident.
Deferring the merge until the completion was the first plan. It would have split a script's read from its write, so that parallel instances of `total + item` lose updates.

**Cost.** After an incident, a wrong result must be corrected on the incident's element instance, since the copy hides the process's variable.

**Test.** `LoopResultTest`.
