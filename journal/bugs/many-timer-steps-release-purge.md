# Beside 100,000 unfinished timer steps, the purge deleted a message that a wait had to take

**Found by** an independent test of 0.4.0.

**Symptom.** The wait behind a timer's long step took the second message instead of the first, which had expired after the timer's due time.

**Cause.** A step beyond the limit of tracked steps counted as a dropped timer only if its process catches signals.

**Fix.** Every such step counts as a dropped timer, and so holds the purge bound until a later scan finds it finished. Signals do not wait for those of processes without signals.

**Cost.** Beyond that limit, the watermark lags by up to 10 s more.

**Test.** `PurgeBoundTest.stepBeyondTheTrackedOnesHoldsThePurgeBound`.
