# Retries and overload control in the gateway

Stock clients barely retry, and those that do repeat a creation without an id. The gateway therefore has
to hide an election, and must say "safe to retry" only when it is true. Figures marked *simulated* are
virtual time from the tests of `GatewayCore` against fake partitions. The rejected options were reasoned
about, not built.

## Telling attempts apart

The first plan counted sent and refused attempts per call. It fails with a late answer: attempt 1 is
rejected by the old leader (`NOT_FOUND`, not recorded), its answer is delayed, attempt 2 reaches the new
leader and succeeds, and the client has been told `NOT_FOUND` for an applied command.

Each attempt now has its own call id, `number << 20 | attempt`. Success counts from any attempt. A
rejection counts only from the latest attempt, or from one that had `is_retry` and was therefore
recorded. A refusal counts only from the attempt in flight. Once an attempt is abandoned unanswered, the
call can end only with a final answer or as "unknown".

This assumes that the network does not duplicate a request: one copy could be refused and the other
applied. TCP does not.

## What to do while the leader is gone

| Option | Cost |
| --- | --- |
| Resend every call with backoff | 30,000 calls per round after one second, and each unanswered attempt turns a call's outcome into "unknown" |
| Hold calls and wait for the announcement | One lost announcement stalls until the control tier catches up |
| **Hold calls, probe all replicas with one query** | Three small messages per round; one more round trip after a reset of a healthy connection |

A link is suspended by a reset, a `NOT_LEADER` without news, or 250 ms of silence. Any higher term
resumes it in the next batch, without a probe. The probe interval is a quarter of the outage so far,
from 5 to 250 ms. Simulated: held calls are answered within 2 ms of the announcement; with a silent
leader and no announcement, within 320 ms; a one-second outage at 30,000 calls/s repeats 60 requests,
and the worst latency is 1,003 ms.

A window of 4,096 calls per partition paces the backlog, which would otherwise overflow the new leader's
queue and come back as `OVERLOADED`.

## Refusing overload but not a failover

A limit driven by latency alone cannot tell the two apart: after a one-second outage with 20% spare
capacity, latency is above target for almost five seconds. What differs is the slope. The limit starts
only if the minimum latency of every 100 ms window was over 100 ms for a second **and** the queue did
not shrink. It is then throughput times target latency. A new leader lifts it and gets 3 seconds to warm up.

| Simulated | Result |
| --- | --- |
| One-second outage, 30,000 offered, 36,000 capacity | 255,000 calls, none refused |
| Twice the capacity, steady | 99.98% of capacity served, worst latency 141 ms |
| Twice the capacity, at its onset | Worst latency 1,316 ms: the price of the one-second observation |

That rule also refused a cold JVM's slowdown of 1 to 2 s, since its queue grows for the whole second. A longer
observation alone would triple the latency at the onset of real overload. `OverloadDetector` therefore asks whether the
clients changed, and compares latencies, since one gateway's pending count for one partition is small and noisy. The limit starts if:

| Condition, while the latency is above target and not falling | After about |
| --- | --- |
| The gateway receives 1.75 times its earlier demand, which twice the capacity always exceeds | 1 s |
| The fastest answer took over 3 s | 4 s or more |
| Neither, as with 5% too much load | 8 s |

Simulated: slowdowns by 2 to 50 times for 1 to 2 s refuse nothing, and the test of twice the capacity passes unchanged. The price is a larger backlog when
capacity is lost for good. With a tenth of the capacity, the first version served nothing for over 14 s: queued calls were sent just before their deadlines,
and the leader executed them in vain. Calls that have never been sent are now refused when the limit starts.

Memory is bounded separately. A partition may hold twice the budget that is still free, so one leaderless
partition gets two thirds, and k of them leave 1/(2k+1). Equal fixed shares would have given 1,250 calls
to each of 64 partitions, too few for a hot one.

## Idempotent creations

All attempts must reach one slot. The key's hash does that, but makes each of an instance's 65 messages
cross slots. The main correlation key of version 1 never changes and keeps them local. A gateway that has
not seen version 1 cannot fall back to the hash, because another gateway would choose differently. It waits
2 seconds and answers `UNAVAILABLE`.

## Order in a feed

Resending in submission order is not enough for per-key order: a leader can refuse one message and accept
the next. A guarantee with pipelining needs per-key sequence numbers in the engine. The feed instead keeps
one message in flight per key, which limits one key to one message per commit and leaves others unaffected.

## Can the tests fail?

Accepting a rejection from any attempt, and reporting an abandoned attempt as not applied, were each
planted in turn. Each fails its own scenario and the 100-seed random fault test.

## Resends that turned a slow leader into a collapse

During a resize from 16 to 64 partitions on 48 machines at 30,000 messages/s, one leader's event loop
saturated while the JIT compiled the handoff code. Requests then waited up to 23 s, and the gateways
counted 8.6 million resends for about 1.2 million calls. The same resize on warm JVMs showed nothing.
Three rules fed each other:

- After 250 ms of silence a gateway repeated its calls, and again after 2 and 4 s. With 48 gateways, each
  sends too little to one partition to see that a slow leader still answers. The duplicates filled the
  leader's queue.
- A call refused as overloaded was retried every 25 ms, so the leader spent its time refusing.
- The adaptive limit stopped at 256 calls per gateway, which is 12,000 for the partition.

Now silence only suspends the link and starts the probes. A call is repeated after 1 s only if something
sent after it has been answered, and otherwise after 4 s; a new leader or a reset connection still repeats
it at once. An overload answer pauses the channel for 100 ms, and the limit goes down to 32.
`slot-handoff.md` has the resize before and after.

## A result that expired

Seed 200027 (with `RESIZE,ROLLBACK,CONFIRM_DISK,REMOVE_NODE,ADD_NODE`) showed a creation with result that
ended in `NOT_FOUND`, which means "not applied", although its instance had completed. The response was
lost, and the stored result expired before the gateway asked again. Cutting a gateway off for two
minutes has the same effect. It now reports a result timeout, which names the instance.

## A node that never joins

Seed 301607 (with `RESIZE,HANDOFF_FAILURE`) missed its progress timeout with every partition healthy. Three of five nodes
had no metadata, and held each call that reached them until its deadline, so a client with about 180 sequential messages
needed 0.7 s for each. Five seconds after its start, a gateway without a slot map now answers `UNAVAILABLE` at once.

## Asking instead of repeating

The rule "repeat after 1 s if something sent later was answered" is always true for a call that waits behind its key. At 20 million instances one
depot key had 26,000 commands queued, 70% of them the gateways' own repeats, and waits of over 30 s ended on an idle cluster.

| Option | Verdict |
| --- | --- |
| Repeat only on a new term or connection | The transport drops messages without a reset when a send queue is full or a dial fails, and the engine drops result waits on purpose |
| Keep the timer, and merge repeats at the leader | Each repeat still carries its payload, and makes the outcome "unknown" |
| Sequence numbers per gateway and partition | Needs tail probes in both directions, and says nothing about calls that the engine dropped |
| **Ask the leader after 1 s** | 8 bytes per call. The leader names the attempts that it does not have, behind the responses that await their commit |

Repeats after a reset are merged as well, and each request carries its remaining time, so the leader skips it once nobody waits. Completions
carry none: dropping one makes a worker repeat the job.

A key's commands were prefetched once on arrival, when the mailbox was still missing, and up to three more times. Now each miss of the key's
first command prefetches the next 128. In `RequestQueueTest`, 700 messages with two dependent reads each need fewer than 56 rounds of reads.

Refusing a busy key at the leader was rejected: the gateway would send the whole backlog again after each backoff. The gateways limit the
calls in flight per slot ([credit.md](credit.md)), and searches to 8 per partition, and keep the rest.

Removing the timer changed the seed of the one-way cut test, which then missed its progress timeout. The cause was older: a gateway that can
reach nobody held every call until its deadline. Keeping the test's clients away from that gateway made it pass, and was reverted. Such a gateway now refuses at once after 5 s of unanswered probes.
