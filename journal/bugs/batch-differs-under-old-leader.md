# A batch selected other instances under a leader of 0.4.0

**Found by** reading both releases' matchers, after an independent test had shown another such difference.

**Symptom (read).** During an upgrade, a batch also matched a running loop's output collection, a listener's variable, and a process's listener by the process id. It omitted a process's own incident and some main keys.

**Cause.** Each partition's leader evaluates the filter with its own code.

| Option | Outcome |
| --- | --- |
| Hold the batch while a node of 0.4.0 is a member | Not built. After a rollback that release coordinates the batch, and holds nothing |
| **Refuse those filters below level 5** | Chosen |

**Cost.** Until the finalization, a selection by variable or main key needs a search and a list of keys. The audit's batches now select by business id.
A batch that a node of 0.4.0 has accepted was [checked only later](old-node-accepts-batch-with-two-meanings.md).

**Test.** `BatchSelectionTest.levelFourRefusesWhatAnOldLeaderAppliesDifferently`.
