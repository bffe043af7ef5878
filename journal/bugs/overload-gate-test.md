# A test of the admission gate had been weakened

**Found by** a review of the history.

**Symptom.** "The gate refuses the slot after a burst" had become "it admits fewer than 75 of 100 samples".

**Cause.** The original test was wrong, and fails today. Its burst arrives while calls of the slot wait, so the core refuses all 200. A millisecond later the waiting calls have been
sent, and the gate rightly admits. At twice the capacity the two states alternate.

**Fix.** The burst now starts when the gate is open, and the gate must refuse after each of 50 bursts. The sampling test also requires each verdict to equal the core's.

**Test.** `OverloadTest.theGateRefusesASlotAfterABurstAndAdmitsItsNeighbors` and `theGateRefusesAnOverloadedSlotAndAdmitsItsNeighbors`.
