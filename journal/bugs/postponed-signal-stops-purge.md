# A postponed thrown signal stopped the purge

**Found by** an independent tester of histories, with [a script](scripts/history/postponed-signal-stops-purge.py).

**Symptom.** While a thrown signal waited for a timer's long step, no expired message was deleted anywhere. The watermark lagged by 140 s after 140 s. No data was lost.

**Cause.** A thrown signal's outbox entry holds the watermark at its throw time. That retains the receiver's dedup record while the sender may resend, and lets the receiver drop copies far below the watermark.
It protects no message. The hold was short until signals were [postponed for long steps](publication-overtakes-timer.md).

**Fix.** An unpublished signal has no dedup record. Once it is 30 s old, the receiver answers a resend with its own time, and the sender advances the throw time and the purge bound to it.
That answer leaves after a quorum round, so every publication follows it. The dedup record counts from the publication at the earliest, so it covers the renewed time even if an old copy is published.
The barrier keeps the latest copy's task. Otherwise it would release a copy below the watermark, and the signal would queue again behind later timers.

| Alternative | Why not |
| --- | --- |
| No purge bound | A signal that waits for 2 minutes would be dropped as a late duplicate for ever |
| The sender renews by itself | After lost acknowledgements, the dedup record would be purged and the signal published twice |
| Revert the postponement | Signals would miss waits again |

**Cost.** One new command between slots. A waiting signal's outbox entry is rewritten every 30 s, with its variables, and each rewrite resets `engine_outbox_wait_seconds`. The watermark lags by up to 30 s more.

**Limit.** As before, a signal holds the watermark from its publication to its acknowledgement, and while its own instance is unsettled.

**Tests.** `SignalAfterTimerTest.postponedSignalDoesNotHoldThePurgeWatermark`, `SignalTest.renewedSignalIsPublishedOnceDespiteLostAcknowledgements`.
