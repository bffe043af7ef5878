# A search showed an unfinished step behind an upgraded user task

**Found by** an independent model tester of the fix to old tasks' tags: `scripts/operator/upgraded-task-list-shows-partial-step.py`. That fix caused it.

**Symptom.** During a long step after the completion of a task of 0.2.0, a search listed neither the task nor its successor. A message without TTL, sent after that answer, never correlated: 6 of 6 times.

**Cause.** `RequestGate` lets a `ConfirmHit` with `reads_attributes` pass an unsettled instance. It required a live element, and its `NOT_FOUND` counted as the task's end.

**Fix.** The call needs only the instance. A removed element's key resolves until its step is settled, also if that step ends the instance and starts a successor.
Until then the list shows the old task, as it shows one of this release.

**Rejected.** Holding the call until the instance is settled: one long step would block the whole list.

**Test.** The two `readsTheAttributes` tests of `ListedRecordTest`.
