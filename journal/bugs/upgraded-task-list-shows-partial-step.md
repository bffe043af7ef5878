# A search shows an unfinished step behind an upgraded user task (open)

**Found by** an independent model tester of the fix to old tasks' tags: `scripts/operator/upgraded-task-list-shows-partial-step.py`. That fix caused it.

**Symptom.** During a long step after the completion of a task of 0.2.0, a search listed neither the task nor its successor. A message without TTL, sent after that answer, never correlated: 6 of 6 times.

**Cause, by reading.** `RequestGate` lets a `ConfirmHit` with `reads_attributes` pass an unsettled instance, and its `NOT_FOUND` counts as the task's end.

**Untried fix.** Read the attributes without requiring a live element. Only the script shows the bug.
