# Setting variables got 404 for an active element whose key a search had returned

**Found by** an independent test. 0.4.0 has it too.

**Symptom.** Five of seven keys from an element search and from a task's variables got 404, unless the instance had been read first.

**Cause.** An element's key resolves only with a key record, which is written before a client can learn the key. Events, a variable's `scopeKey` and a called instance's `parentElementInstanceKey` published keys without one.

**Fix.** Each of them indexes the key. A snapshot does too, so an element from before the fix resolves after the next gap, as it does after a query of its instance.
Asking the index for the instance was the alternative, and would have made a command depend on the index.

**Cost.** From the level `elements`, one key record is written and deleted for each element that outlasts its transaction and has no job or user task. At `instances`, one for each call activity.

**Test.** `PublishedKeyTest`.
