# The history listed a task before the steps that led to it

**Found by** an independent test of 0.4.0.

**Symptom.** `weigh`, `start`, `check`.

**Cause.** The elements of a transaction have one time, and the key breaks the tie. An element with a job has a key from an earlier block.

**Fix.** In an order by `startDate`, a task that outlasts its start time follows the instance's other elements of that time. A column with the order of the events would have needed a new format, and would be empty in old rows.

**Cost.** A job's task that ends in the millisecond of its start still sorts by key. Cursors of 0.4.0 for that order are refused.

**Test.** `IndexContract.answersRandomSearchesLikeTheModel`.
