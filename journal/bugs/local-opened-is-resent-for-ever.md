# A command within one slot was resent for ever (fixed)

**Found by** `SettlementPropertyTest`, after a change of the resend times gave its seeds other schedules. Without that change, 4 of the first 400 seeds failed, and the test runs 12.

**Symptom.** After all instances had ended, one outbox record remained, and was resent twice a second for good. No message was lost or repeated.

**Cause.** A channel sends `opened` to a subscriber that has ended, and keeps it in the outbox until the instance's slot answers. That slot withheld its answer `unknown` while its
outbox had any record for the subscription, which it took for the close. If both are the same slot, the record is the `opened` itself.

**Fix.** A record that a channel has written does not count as the close.

**Test.** `SettlementPropertyTest` with seed 7, which now has such a schedule. 1,500 seeds pass.
