# One clock that was ahead made `status` report a stalled purge

**Found by** an independent model tester of clock errors, with [a script](scripts/core/fast-clock-reports-stalled-purge.py).

**Symptom.** After 2 minutes, `status` said that the purge watermark had not advanced, although it was 9 s old.

**Cause.** The lag was the largest by any node's clock.

**Fix.** It uses the median of the clocks, as the check of their skew does.

**Test.** `StuckWorkProblemsTest.oneClockThatIsAheadShowsNoLag`.
