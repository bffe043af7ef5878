# Execution listeners and task listeners

## Problem

Listeners were the last refusal of 10 of 392 public Camunda 8 files. A listener is a job that blocks a step of its element. The engine's jobs had one limit that stood in the way: a job has the key of its element.

## Where the job lives

| Option | Result |
| --- | --- |
| The owner has its listeners' jobs, one after the other | All have one key. A repeated completion of a start listener would complete the task's own job. Not built |
| The owner has a second kind of job with a key of its own | Leases, backlog, backoff, incidents and key resolution would each need a second case. Not built |
| The compiler inserts service tasks | Mappings, boundary events and local variables belong to the owner, so it would need a sub-process around each, whose elements users see. Not built |
| **A listener is a child element with its owner's id** | Jobs, incidents, termination, slot moves and backups needed no change. The interpreter got one state, `STARTING`. Clients, events and token counts see the owner |

An element without listeners pays three null checks, and stores the same bytes.

One rule had to know the new state. An inclusive join defers to a gateway that is "firing", by scheduling its scope again. A gateway that waited for a listener would have kept that step running for ever.

## The answer to a user task's change

A completion with a listener is answered when a worker has decided it, which can be after a failover or a move of the slot.

Holding the call in the leader, as for an instance that is unsettled, would count it against the limit of held calls for seconds, and a denial's reason would need a request record that is written long after the request.
Instead the command answers at once that it is pending, and is recorded like any other. The gateway then awaits a stored result, as for a creation with result.

My first plan passed the outcome straight to the waiting call. That would have told a client of a completion before the next catch event had subscribed in another slot, and its next message without a TTL would be lost.
The waiter is therefore only told to ask again, and that request passes the instance's barrier. It costs one more round trip.

## Not built: `canceling`

Camunda blocks a termination until such a listener has ended. Here a termination takes constant time, because it only raises a generation and leaves the removal to the background.
Blocking would need a search of the whole subtree first, and a state in which an instance is cancelled but has jobs. A listener that ran after the termination would look the same in a model and behave differently. It is refused.

## Tests

`RandomModelTest.listenersWithoutVariablesChangeNoResult` adds listeners to random models, and compares them with the reference interpreter, which has none, at two budgets.
`ListenerSimulationTest` completes tasks whose listeners deny 0 to 2 attempts, under faults and resizes, and checks that each call gets its own outcome.
