# The statistics counted a loop's body as completed

**Found by** an independent test of 0.4.0.

**Symptom.** 3 active inner instances became 4 completed.

**Cause.** The ended counts included the body's row, which has the same id.

**Fix.** They omit it. The stored totals of 0.4.0 include bodies, and a new format version would end the rollback. So a writer leaves its epoch in an empty total, and counts again if its predecessor left none. Subtracting the bodies in each search would have read every ended loop.

**Cost.** One scan of the element rows when the index or a PostgreSQL export first opens after 0.4.0.

**Test.** `IndexContract.answersRandomSearchesLikeTheModel` and `countsEndedElementsAgainAfterAnOlderWriter`.
