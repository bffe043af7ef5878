# A batch ignored the incident of a listener

**Found by** an independent test of 0.4.0.

**Symptom.** `hasElementInstanceIncident: false` cancelled an instance whose task had a failed start listener.

**Cause.** The incident is stored on the listener, and the matcher tested the task and the listener as two elements.

**Fix.** A listener with an incident represents its owner, and one without is no element. The process can satisfy a condition that requires an incident, as in the index.

**Cost.** None.

**Test.** `FilterEquivalenceTest`.
