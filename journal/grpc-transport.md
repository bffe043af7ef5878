# gRPC on Netty's HTTP/2 codec

**Problem.** On one node at 15,000 messages/s, the gateway took 29% of the CPU and 30% of the allocation. Sockets were 4 points of the 29, routing and job dispatch 6, and our parsing and validation 2.
The other 17, about 23 µs per message, were grpc-java's server and Netty's encoder: a context, a deadline timer, two tracers, a deframer and a framer per call, and three queued commands, five buffers and about ten promises per response.

grpc-java's server also had no place for our limits. They were two decorators of its frame listener, installed by a handler that waited for its pipeline, a stream tracer, a scoped value that connected the two,
an allocator, and a handler that copied its small buffers together again. `CallLimiter`, `MessageLimiter` and `CallShedder` each saw a part of a call.

An [earlier entry](gateway-wake-ups.md) rejected an own server, for an estimated 9 µs. That counted the read path of a bare call, and not the product's stack around it.

| Design | Saves, of about 23 µs | Protocol code of our own | Result |
| --- | --- | --- | --- |
| A frame listener takes unary calls away from grpc-java | Most | Two servers, each with every limit | Not built |
| `Http2ConnectionHandler`, with its encoder for every frame | 8 in a prototype | gRPC's framing and statuses | Not built in the product: the encoder alone was 4.7% of the node |
| **`Http2ConnectionHandler`; a frame that need not wait is appended to one buffer** | **About 14, by the shares below** | The same, and the 9-byte frame header | Chosen |
| Only Netty's frame reader | 22 in a prototype without stream states or windows | All of HTTP/2 except HPACK | Not built. The codec's remaining cost is 2 to 3 µs, which does not pay for owning its defences |

Netty keeps the stream states, both directions' windows, HPACK, settings, GOAWAY and the limits on control frames. A response that does not fit its windows goes through the encoder.
Handlers still implement grpc-java's `ServerCallHandler`, and `StubAdapter` lets its generated stubs and its health service run unchanged.

## Measured

Two single nodes side by side on an overloaded machine, `shipment` at scale 0.2, one profile of 14 s each. Both refused calls, so only the shares mean anything.

| Share of the node, % | grpc-java | Own calls |
| --- | --- | --- |
| CPU of the whole gateway | 29.0 | 20.3 |
| Of it, reading a call until its handler has submitted it | 10.0 | 5.5 |
| Of it, writing, with the system call | 9.5 | 4.2 |
| Allocation of the whole gateway | 30.0 | 12.6 |

What remains is flat: the system call 2.5, HPACK and stream creation 1.8, parsing and validation 2.3, routing and jobs 6.

## What failed

The first version sent every status other than OK through the encoder. Under overload, where most responses are refusals, that was 4.6% of the node, and its many small buffers made the channel unwritable.
At each change of writability Netty searches all streams for waiting frames, another 2.3%. Now every header block is appended, the last refusal's block is reused, and a writable channel just gets a flush.

An independent test of 60 cases found two differences from grpc-java: a request of another protocol got the HTTP status 200, and a unary request that never ended outlived its deadline. Both are fixed.

## Rules that a reader might not expect

- No header block uses HPACK's dynamic table, because precomputed and encoded blocks are interleaved. Each appended block sets the table's size to 0, which a client that has lowered its limit requires.
- A complete unary call has no deadline timer. Its handler answers before the deadline, and the client cancels it otherwise.
- A request counts as an upload only if it is incomplete at the end of a read. Counting every call cost 0.7% for a concurrent set and a clock read.
- Netty's limit of 200 resets in 30 s is off. Clients cancel polls, and a proxy joins those of many clients.
- Early pings are no longer punished. The limits on unsent control frames bound a flood.
- A forced stop resets its streams before it closes. A closed connection gives `UNAVAILABLE`, which promises that a call was not applied.
