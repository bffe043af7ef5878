# Job credit

2,000 workers and 64 partitions make 128,000 pairs. A job should be leased in the entry that creates it,
an idle poll should cost nothing, and a lost push should not wait for the job's timeout. Figures are
virtual time from the tests of `GatewayCore` against fake partitions with a 0.2 to 1 ms round trip. The
rejected options were reasoned about, not built.

## Where capacity waits

| Option | Cost |
| --- | --- |
| Poll the partitions in turn | Up to 64 round trips per poll, and a second commit per job |
| Copy all capacity to every leader | A backlog leases up to 64 times what the workers can take |
| Notify, then grant | One more round trip and commit per job |
| **Split it as standing credit; move it to reported backlog** | With less capacity than partitions, most jobs fall back to notify and grant |

Workers with equal type, timeout and variables share a subscription. A partition's share is capped at 256
and topped up at half, so a large fleet sends few updates. 2,000 polls arriving at once, with 2,000 jobs
on 64 partitions, were served within 20 ms by 64 demand messages.

Credit moves without waiting for its revocation. Waiting would let one dead partition keep the only credit.
The price is an occasional excess job, which is held 25 ms for the next poll and then returned. One poller
with `maxJobs` 1 got 70 jobs from all 64 partitions in 139 ms, with no return, although one partition had
500 waiting. Standing credit outlasts a poll by 10 ms. Credit against a backlog does not, because it would
be spent at once on a worker that is busy.

Answering a poll with the first push would give a client that asks for 10 of 10 existing jobs only one
partition's share. A lone poll therefore waits up to 50 ms while some partition has a backlog or has not
confirmed the subscription. In steady state neither holds, and it waits for nothing.

## Settling a lease once

The ledger has two sets ordered by deadline. An offer of a lease in `received` is ignored; any other is
returned and enters `returned`, which blocks a late push from a slot's former owner. When a set forgets an
entry, a watermark rises to its deadline.

One shared watermark was the first idea. With two-hour timeouts and a full ledger it stands two hours
ahead, and would block the push of every job with a shorter timeout. So `received` may be evicted early,
and its watermark only mutes offers; `returned` is never evicted before its deadlines.

A lease is forgotten when its completion is acknowledged, so the ledger's usual size is the jobs in progress.

## Capping a stream

HTTP/2 flow control alone lets a blocked worker take thousands of jobs, so a stream holds at most 64
unfinished. Behind a load balancer the completions reach other gateways, and counting only local ones
would limit the stream to 64 jobs per timeout: about 2 a second at 30 s.

| Option | Cost |
| --- | --- |
| Free a slot after a fixed short time | A blocked worker drains the backlog at a steady rate |
| The engine reports every ended lease | An event per job for all users, and lost ones need their own recovery |
| **A full stream asks whether its jobs are still leased** | One read per job, only when completions go elsewhere; one read a second for a blocked worker |

With every completion going through another gateway and 100 ms of service time, one stream finished 2,000
jobs in 5.3 s, with 3,998 reads. The cap alone allows 3.2 s.

## Can the tests fail?

Four defects were planted in turn: returning an offered lease that was delivered, delivering a returned
lease, ignoring a gap in the events, and ignoring the watermark. The 100-seed random fault test finds the
first three, and a scenario with a ledger of four entries finds the last.

## Thin batches on 48 nodes

`LoadTrafficTest` counts envelopes on 48 nodes and 64 partitions, with 2,000 workers and 0.147 jobs per message. It has no
cross-slot steps. Each column is one simulated window of 1.6 s. Envelopes between two nodes at one instant count as one write; a busy real
loop joins more.

| Per client message | 30,000/s | 90,000/s | 30,000/s, 5 ms | 90,000/s, 5 ms |
| --- | --- | --- | --- | --- |
| Requests and responses | 2.30 | 2.26 | 2.28 | 2.20 |
| Raft, with heartbeats | 3.29 | 1.45 | 1.81 | 0.63 |
| Job events alone: pushes and confirmations | 0.20 | 0.15 | 0.19 | 0.14 |
| Job demand alone | 0.07 | 0.04 | 0.07 | 0.04 |
| **Socket writes** | **5.8** | **3.9** | **4.3** | **3.0** |
| Bytes | 910 | 760 | 780 | 690 |

The last two columns have a partition batch interval of 5 ms instead of 2. The guess was that credit updates and pushes dominate.
They are 5% of the writes, so these were not built:

- Sending the refresh with a request batch would save 2% at 90,000/s.
- Preferring the workers of the gateway that sent the triggering message would save 4%, and skew the workers' load.
- At 90,000/s, one gateway sends one leader 40 requests a second, which no acceptable delay can batch. Routing through a 7 x 7 grid
  with 4 ms per hop would halve these writes only at 300,000/s (derived), and add a node that can fail to each request.

## Each mechanism without itself

Measured later with the same test at 30,000 messages/s, after pushes began to wait for a sign of life ([job-delivery.md](job-delivery.md#withdrawing-pushes)).
The window of 1.6 s contains no refresh, which adds 0.02 to both columns. All traffic was 7.3 socket writes per message.

| Envelopes per client message | Demand alone | Job events alone | Verdict |
| --- | --- | --- | --- |
| Before, with a refresh every 800 ms included | 0.181 | 0.183 | |
| Now | 0.120 | 0.126 | |
| Contact valid for 20 ms; for ever | 0.128; 0.135 | 0.139; 0.145 | Pings cost nothing measurable, so 10 ms |
| No preference for gateways that were just heard | 0.253 | 0.267 | Kept |
| Credit is revoked at once, not after 10 ms | 0.184 | 0.135 | Kept |
| Credit is topped up at once, not at half | 0.466 | 0.132 | Kept |
| No cap of 256 per partition | 0.120 | 0.126 | Deleted; also identical on 3 nodes |
| An excess job is returned at once, not after 25 ms | 0.120 | 0.126 | Kept for lone pollers: with four workers, 1 return in 241 jobs instead of none |

Not built: letting a top-up wait for the next request to its partition, which would save at most 1.4% of the writes. The lookup of a job that is
older than 1 s adds one read for every ten jobs of `shipment`; doing it only after a lost registration would save about 1% of all requests.

A stock worker pauses 100 ms after an empty poll, which revoked and restored its credit at every partition. Credit now outlasts an empty long poll by 500 ms,
so an idle poll sends nothing.

## Refreshing idle demand

Since leaders ping before they push, a refresh only repairs a message that was lost without a reset. All sessions now refresh every 5 s, or every 12.5 ms times
the partition count: 13 refreshes per node and second on 64 partitions instead of 80. That replaced the following design.

A refresh every 800 ms costs nodes times partitions. It drops the demand of a failed gateway and reveals a lost last event, and both
matter only after an event. So a session without events refreshes every 12.5 ms times the partition count, and asks the
engine for a timeout that is longer by as much. The first event restores the 3 s timeout. When the engine drops such demand, it sends
an empty event, which reveals a gap and triggers a refresh.

Nothing changes up to 64 partitions. The price beyond: a gateway that is cut off while idle can get jobs for 3 s up to 26 s later
(2,048 partitions), and those wait for their timeout. A poll that returns at once still asks every partition.
