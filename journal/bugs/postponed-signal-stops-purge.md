# A postponed thrown signal stopped the purge

The renewal was [deleted](../instance-clock.md#rules) in 0.4.0, because the wait behind a throw event needs the messages that it let the purge remove, and three tests lost their limit of 60 s.
From feature level 5 it is back, with those limits, for a thrower whose root process catches no message and calls no process (`SignalRenewals`). The thrower's logical time is now stored apart from the throw time.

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

**Cost.** One new command between slots. A waiting signal's outbox entry is rewritten every 30 s, with its variables. The watermark lags by up to 30 s more.

**Clock steps, by reading.** The sender limits the renewed time to its own, so it exceeds the publication by at most the renewal's transit, whatever the clocks show. The dedup record outlasts the publication by 4 minutes of slot time.

**Tests.** `SignalAfterTimerTest.postponedSignalDoesNotHoldThePurgeWatermark`, `SignalTest.delayedSignalIsPublishedOnceDespiteLostAcknowledgements`.

## A signal that its own step holds

**Symptom.** A signal that was thrown early in a long step held the watermark until that step's end, because it had not left and so got no renewal.

**Fix.** Once a held signal is 30 s old, each resend sends only its id, name and time as `held_signal`. The receiver answers with a renewal unless it has published the signal, and does nothing else, so the step stays invisible.
After 85 s of such a step, the watermark lagged by 24 s instead of 84 (one run each).

**Test.** `PurgeBoundTest.signalThatALongStepHoldsHoldsTheWatermarkOnlyWithoutRenewals` and `signalThatIsHeldAfterItsPublicationIsNotPublishedAgain`.

## A slow delivery (open)

A published signal holds the watermark until it is acknowledged. Two outbox entries do so, and removing one gains nothing.

| Entry | Option | Outcome |
| --- | --- | --- |
| The thrower's | Mark it as published, drop its bound, and let its resends only ask for the acknowledgement | Safe, but not built, because the other entry remains |
| Each delivery's, also for a broadcast or message | Drop its bound | Rejected. The waits that the delivery begins count from its match time, so they would miss messages that expired during a cut link or a long step |

The hold is needless only for a receiver that catches no message, which the channel does not know.
`PurgeBoundTest.signalDeliveryToAProcessWithoutMessagesDoesNotHoldTheWatermark` is expected to fail.
