# A publication was acknowledged although its message had expired

**Found by** an independent test of the first 0.5.0 build. 0.4.0 has all three cases. They remained after [two](ttl-ends-before-acknowledgement.md) earlier [fixes](retry-revives-expired-message.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| An answer waited 3.5 s between two nodes, and acknowledged a TTL of 2 s | Only the leader checked an answer's age | The gateway applies the same limit, and retries. The age is the smaller of the attempt's round trip and the lag of the answer's time, so a long queue at the leader causes no retry |
| A revived start message started nothing | The start position had passed it | The revival moves that position back |
| A wait had taken a later message instead, or the id was reused, and the retry still got OK | The revival failed silently | The call ends with an unknown outcome |

The rule is now that an OK implies a running TTL. A cursor keeps its skipped ranges for the 2 minutes in which a retry can come, so it can tell a consumed message from a skipped one.
Without that, each late retry of a message that one process had consumed would have failed.

| Option for the third case, none measured | Outcome |
| --- | --- |
| Hold each TTL until the gateway confirms the answer | A second transaction and write for each publication |
| Publish the message again, behind the later one | A feed loses its order, and a process that took the original gets it twice |
| **Report an unknown outcome** | Chosen. It is true, needs no new status, and a gateway of 0.4.0 understands it |

**Cost.** A comparison per answer. Skipped ranges stay as long as the request records of their messages. An answer that is over 500 ms late costs a second transaction.

**Open.** A TTL below 100 ms can end before the gateway's answer. Any TTL can begin earlier by the delay that also meets the retry, and no node can see a delay between the gateway and the client.
`ttlStartsAtAnAnswerThatTheNetworkDelays`, with a lasting 450 ms and a TTL of 300 ms, is still expected to fail.

**Why no fix exists.** Take a TTL of T, and a delay d above it. In one run the answer takes d to reach the client, which then begins a wait at once. In the other it arrives at once, and the client idles for d first.
All nodes get the same bytes at the same times, but the wait must take the message in the first run, and must not in the second. A confirmation by the client would only move that to the last message, and stock clients send none.

Between the leader and the gateway, only the round trip is known. A retry that starts the TTL later by that time would keep messages too long whenever the request was the slow direction. A refusal from a round trip of T would fail every publication with a TTL of a few milliseconds.
Neither closes the case, because the delay to the client remains. The result is a valid history: the TTL has run from an instant between the call and its answer.

**A single delay below the tolerance.** The leader and the gateway each accepted 500 ms, whatever the TTL. I built the refusal, and a lower limit for the first attempt, and simulated three nodes.
Each cell gives, of 10 publications, how many got OK, and how many of those a wait took that began just after the answer.

| Delay | TTL | Before | Refusal from a round trip of the TTL | Retry from half of the TTL |
| --- | --- | --- | --- | --- |
| None | 1 ms | 10, 0 | 0 | 10, 0 |
| None | 50 or 300 ms | 10, 10 | 10, 10 | 10, 10 |
| 20 ms on each link | 50 ms | 10, 0 | 0 | 10, 0 |
| One answer, 400 ms | 50 or 300 ms | 10, 0 | 0 | 10, 10 |
| All answers, 450 ms | 50 or 300 ms | 10, 0 | 0 | 10, 0 |

The refusal makes the expected failure's message an unknown outcome, but wherever it has a 0, it also failed all 10 publications that a waiting instance took. The gateway cannot tell them apart, so programs that work today would get errors without any fault. It is rejected.
**The retry is kept**, with a floor of 50 ms, below which ordinary commits would run twice. It changes nothing from a TTL of 1 s. A shorter TTL costs a second transaction after a delay of half its length, and can then end with the unknown outcome above.

**A client's repeat.** A tester saw by reading that, after the unknown outcome of the third case, a repeat with the same idempotency key got the stored success. The failure now replaces that record, so the repeat gets `INTERNAL` with the cause.
Publishing again instead would give the message twice to a process that took it. If the first call ends without any retry, its repeat still gets the first result, as after a delay to the client.

**Tests.** `RetriedPublicationTest`, `HeldEffectSimulationTest.ttlStartsAtAnAnswerThatWaitsAtAPausedGateway` and `ttlOutlastsASingleDelayOfItsAnswer`.
