# Another branch's timer made the wait behind a delayed message miss the next one

**Found by** an independent test of 0.4.0.

**Symptom.** 10 of 10 instances missed an acknowledged message if an unrelated timer was due during the outage, and none did otherwise.

**Cause.** Every wait began at the latest event time of its whole instance.

**Fix.** [Each token has its own time](../committed-times.md#rules) in a late step.

**Cost.** 7 bytes per waiting join token, and 8 per running scope other than the process. Each completion updates its enclosing scopes.

**Test.** `CommittedTimeTest.timerOfAnotherBranchDoesNotPostponeTheWaitBehindADelayedMessage`. `DelayedDeliveryTest.waitBesideAJoinBeginsAtItsOwnMessage` has its assertion of 0.3.0 again.
