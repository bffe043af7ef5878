# A timeout stopped clients that could have repeated the call

**Found by** a model tester who ran the community's Kafka Connect sink against three nodes.

**Symptom.** With a backlog and the sink's default deadline of 1 s, its task died after 500 of 3,000 events in two of three runs. The publications had a `messageId` and a TTL.

**Cause.** Every unknown outcome was `INTERNAL`, so that the Node.js SDK would not repeat a creation. The sink repeats a call only after `DEADLINE_EXCEEDED` and `UNAVAILABLE`.

**Fix.** The status now says whether a repeat is safe: `Requests.isSafeToRepeat`.

| Option | Verdict |
| --- | --- |
| `DEADLINE_EXCEEDED` for every call, as Zeebe documents | The Node.js SDK repeats creations and publications without an id, without limit |
| `UNAVAILABLE` for deduplicated calls | It means "not applied", and the audit checks that |
| Any positive TTL counts | With a TTL of 1 s and a deadline of 10 s, the id has expired before the client learns of the timeout |
| `SetVariables` counts, as an idempotent write | The process may change the variable between the two writes, and a repeat by the SDK would silently undo that |
| **By command, with a TTL above two timeouts** | Chosen |

`FailJob` counts, although its repeat can end the job's next lease. A failure after the job's timeout already can, its retries are absolute, and the protocol's own retry policy lists it.
An unknown outcome that is no timeout, such as a failed command after a lost attempt, stays `INTERNAL`: its repeat would fail again, without end.

The load generator and the audit already counted both statuses as unknown.

**Test.** `UnknownOutcomeTest`.
