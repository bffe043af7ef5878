# An endless loop stops feeds and the purge

The endless mode that this describes has been [replaced by an incident](../instance-clock.md#rules). Its expected failures pass, and its scripts assume the old mode.

**Found by** a review of 12de2b3c, and an independent history tester. No release has this bug.

**Symptom.** One message began a loop whose exit condition was never true. Until a cancellation, the cluster deleted no expired message, and the process got no further message of that name and key.
A feed stopped for all keys and was aborted after 60 s. A correlation that started such an instance never named its key.

**Cause.** [An instance confirmed a message only when it was quiescent](finite-work-counted-as-endless.md). Unlike a command's answer, an unconfirmed message holds shared state:
its channel's cursor, the purge bound of its outbox entry, and its position in a feed's ordered results.

**Fix.** A message waits for quiescence for at most 5 s, counted from its match or from the start of the steps, whichever is earlier. Both times were stored already.
Commands still wait without a bound. A correlation's timeout names the instance that it started, as a publication's does.

| Option | Outcome |
| --- | --- |
| A bound of 60 s, the longest retry | Not built. Each such message would still abort its feed |
| Free the channel and the purge at once, and hold only the answer | Not built. The feed would still stop, and a retry would need a new stored link from the message to the instance |
| Confirm messages as soon as the loop counts as endless | The earlier behaviour. The next message after a cycle of 40,500 repetitions is lost |

**Cost.** A publication is acknowledged before the waits behind a finite cycle that ends more than 5 s after the match, so the next message without a TTL can miss them. An outage counts towards those 5 s.
A message that begins an endless loop delays its feed and its channel by about 5 s.

**Test.** `LongCycleTest`, with an expected failure for the early acknowledgement. The scripts are `scripts/history/endless-loop-*.py` and `correlated-endless-start-has-no-key.py`.
