# Pipelining a key in the feed

## Problem

The feed had one message of a key in flight, so a key got one message per commit. Results leave in the order of the batches, so the busiest depot delayed
every message of its stream by seconds (`one-machine.md`).

## Options

| Option | Outcome |
| --- | --- |
| Sending without waiting | A refusal, a new leader or a slot move reorders messages |
| One request with a key's waiting messages | Not built. It needs several results per call, and a step budget and held answer for each |
| A sequence number per stream and key | Not built. It needs a record per stream that something must expire |
| **Each message names its predecessor's request id** | A message is already its own request record, so the check stores nothing |

The partition rejects a message unless its predecessor is in the last 16 pages of that channel. The rejection of a retry is recorded like any other, so a
delayed attempt cannot succeed later. The gateway sends the rejected messages again, in order and under new ids. Its window starts at 1, grows with each
success, and falls to a quarter at a rejection, so a stream of duplicates does not multiply the load.

Order of publication was not enough. While the predecessor is on its way to another slot, a message with another name could reach the instance first, and
one with TTL 0 could miss the wait that the predecessor causes. Both are rejected until the predecessor's answer is released.

## Measurements

`shipment`, one run each. The builds of the first row differ in other changes too.

| Load | Before | After |
| --- | --- | --- |
| 6,000 messages/s on one stream, 300/s of them to one key; three local nodes on a busy machine: p50 and p99 | 8,724 and 11,190 ms | 52 and 113 ms |
| 21,000 messages/s on three saturated VMs: served, and p99 per 8 s | 16,600 to 17,600/s; 5.2 to 6.7 s | 17,900 to 21,000/s; 0.4 to 3.5 s |

At 30,000 messages/s on 3 x 4 cores, three runs, the feed took 137, 120 and 128 us per message, and unary calls 204, 174 and 173. Each feed run
followed a unary run on the same nodes, so its code was warmer; REST, which ran third, took 190, 176 and 183.

Its median latency was 65 ms against 27. Most batches contain a message for another slot, which takes three commits, and a batch has one result.

The simulator has no feed, so no removal patch covers this rule. `PipelinedMessageTest`, `GrpcServerTest` and the audit do.
