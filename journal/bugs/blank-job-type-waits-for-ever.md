# A computed name of only white space waited for ever (fixed)

**Found by** reading, during the search for wrong answers to stock clients.

**Symptom.** A task whose job type evaluated to `" "` created a job that no worker could get, and no incident. A message or signal name did the same.

**Cause.** The compiler and the gateway refuse blank names, but the engine refused only empty ones.

**Fix.** The engine applies the same rule, and raises an incident.

**Test.** `ControlFlowTest.raisesAnIncidentForABlankJobType`.
