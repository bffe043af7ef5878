# The index dropped its search indexes for the backlog of their own creation

**Found by** an independent test of [the catch-up](../index-catch-up.md), before its release.

**How it showed.** After one surge, an index of 12 million rows at 75% of its capacity created its search indexes for 110 s, was then 2 minutes behind, and dropped them again. Searches got 503 for 9 minutes, until the node got more CPU.

**Cause.** The writer applies nothing during the creation, and that backlog counted toward the next drop.

**Fix.** If the creation has left the index behind, it keeps the search indexes until it is current again, or reloads after a gap.

**Cost.** A new surge in that time is applied at the slower rate, as in 0.4.0.

**Test.** `SqliteIndexTest.keepsItsSearchIndexesDuringTheBacklogOfTheirCreation`. The run on real processes was not repeated.
