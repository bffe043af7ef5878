# A thrown signal that waited for minutes raised no alert

**Found by** an independent model tester of the signals' renewal: `scripts/history/postponed-signal-raises-no-alert.py`.

**Symptom.** After a wait of 150 s, `engine_outbox_wait_seconds` had peaked at 30, and `status` listed no problem.

**Cause.** Each renewal called `Outbox.trackEntry`, which tracked the entry as a new one.

**Fix.** A renewal changes only the purge bound of the tracked entry, which keeps its time, its position and its resend timeout.
Keeping the time of every replaced entry was rejected: a close replaces an open, and a partly accepted delivery replaces itself, so a busy subscription would look stuck.

**Limit.** The alert fires again. `status` has never listed an outbox's wait, only the purge's lag, which such a signal no longer causes.

**Test.** `SignalTest.renewedSignalReportsItsWholeWait`.
