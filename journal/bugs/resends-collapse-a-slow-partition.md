# Resends between slots collapsed a slow partition, and with it the cluster (fixed)

**Found by** [creating 200 million instances on 48 machines](../where-the-time-goes.md), with 24,000 calls in flight.

**Symptom.** The rate fell from 120,000 to about 50,000 creations a second, and stayed there until one node was restarted. One of its partitions had 20,000 to 45,000 queued commands,
while another on the same node had 24. The node read three times as many records per partition as the others. Every call to that partition waited for seconds, also one that needed no other slot.

**Causes.**

1. The resend timeout of the outbox ended at 500 ms. Behind a longer queue, every command timed out. That freed its position in the window, so the window no longer limited anything.
   The slow partition also resent its own commands, because their answers waited in its own queue, and each copy brought another answer into that queue.
2. Requests and the commands of other slots shared one queue in arrival order. Credit bounds the former at about 100 ms of work, but each of 63 partitions may send 512 of the latter per kind.

**Fix.**

1. A command is not resent while its partition keeps answering commands that left before it. It is resent as before once a later one is answered, or nothing is for one timeout.
2. Requests overtake the commands of other slots until they have a quarter of the work, as tasks already did.

| Option for the first cause | Result |
| --- | --- |
| As before: 1,000 creations behind a queue of 5 ms per command, which need 3,000 commands | 102,840 commands |
| The order of answers | 5,120. The excess is from the start, when no answer has arrived yet |
| An estimate of the round trip without the upper limit | Not built. After an outage of 10 s the estimate stays at 10 s on a quiet link, and the next lost command waits that long |
| A window that shrinks with the number of partitions | Not built. It would cap one busy pair at about 1,000 commands a second |

On the cluster, both changes came with one restart, so their gains are not separated. The slowest leader still sets the rate, which was 80,000 to 125,000 a second afterwards.

**Tests.** `SlowTargetTest`, and `StartQueueTest.fewOutstandingRequestsGetAQuarterOfTheWorkBehindManySlotCommands`.
