# Bytes that clients make a gateway hold

## Problem

350 calls that waited for a result kept their 3 MB bodies and ended the node. Responses that a client did not read had no limit at all. 18 uploads
that stalled filled the upload budget, and blocked all large requests until the idle timeout of 600 s.

## Options for stalled transfers

| Option | Verdict |
| --- | --- |
| A timeout or a minimum rate per transfer | Fails a slow client although the node has space |
| A budget per connection | A client opens more connections |
| **One budget, and aborting old transfers only when it is full** | A slow client is affected only when its bytes keep another out |

A response cannot be refused once it is written, so the decision is made earlier, on the core's loop, where a query can still fail as
retryable. A result that is refused says that its instance completed. The connection then counts the bytes until they have left.
gRPC cannot discard the buffers of a call that it has closed, so a stalled call costs its whole connection.

## Cancellation

Listeners and handles would have had to cross threads, and follow a call through its steps. The router's tick polls a flag instead, which
gRPC and Netty already keep. A call is dropped only after 50 ms, so that a script that sends a message and closes its socket still works.
