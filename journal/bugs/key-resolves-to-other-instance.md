# A key resolved to another instance

**Found by** an independent model tester of client histories.

**Symptom.** With two large instances in one slot, completing a listed user task of the second got 500, "Instance ... lacks element", until the first had ended.

**Cause.** A key is first looked up through the start of its block of 64, which can load an unrelated instance. The next lookup asked each loaded
instance for the element. The record of a spilled element does not name its instance, so the unrelated one read it as its own.

**Fix.** That shortcut considers only elements that are in memory. Every other key resolves through its key record.

**Cost.** A second lookup of a spilled element in one transaction may read its key record again.

**Test.** `KeyResolutionTest`.
