# A thrown signal that waits for minutes raises no alert (open)

**Found by** an independent model tester of the signals' renewal: `scripts/history/postponed-signal-raises-no-alert.py`.

**Symptom.** After a wait of 150 s, `engine_outbox_wait_seconds` had peaked at 30, and `status` listed no problem.

**Cause, by reading.** Each renewal calls `Outbox.trackEntry`, which restarts the entry's time. No fix was tried. The renewal stays, since such a signal otherwise stops the cluster's purge.

**Test.** `SignalTest.renewedSignalReportsItsWholeWait`, an expected failure.
