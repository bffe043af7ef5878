# Small requests exhausted a node's heap

**Found by** an independent stress tester (health checks, compression, cancelled calls, the order of a 413), an independent storage tester (open calls), and reading the code (the rest).

| Symptom | Cause | Fix |
| --- | --- | --- |
| One health check of 15 MiB stopped a node, without a token | The parser kept unknown fields, at over 100 times their size. Known repeated fields grow about 30 times | All services share a parser that discards unknown fields, and counts values before it parses |
| 300 compressed watches stopped a node | A watch keeps its decompressed request, which no budget counted | A health request has at most 1 KiB, and a connection few health calls |
| 1.2 million calls without a message stopped a node | Calls were limited per connection only | `CallLimiter` charges for each HTTP/2 stream, with its headers and small frames, until it is closed |
| 8 MiB of an HTTP body were buffered before the token was checked | The filter ran after the aggregator | `HeaderChecker` runs it on the headers, and discards the body of a request without a token |
| A 413 overtook an earlier response | The aggregator wrote it, and a 417 too | Every refusal is a call in the connection's queue |
| Cancelled calls filled the response budget until healthy connections were closed | gRPC reports the size of a response after the stream has closed | A closed call reserves nothing |
| A message over 16 MiB got `RESOURCE_EXHAUSTED`, which the Node.js SDK repeats without end | gRPC's own limit has that status | The gateway enforces the limit, with `INVALID_ARGUMENT` |

The search for other cases found these, which are fixed too: a JSON tree for a list of 4 MiB; a body with 800,000 fields; 2,700 HTTP headers in 8 KiB; fragments that kept the whole
buffer of their read; polls that kept their headers and lists; variable names and resource names that no budget counted; unread static files in direct memory; and an unlimited number of
connections without a token. With TLS, the frame listeners were installed one read too late if the first calls arrived with the end of the handshake.

A wrong guess was that other methods keep a decompressed request until the half-close. A test for it never failed: gRPC keeps the received bytes, which are counted.
A tracer or interceptor cannot bound calls: a stream that gRPC has refused stays open until the client ends it. The token is therefore checked on the frames, and a refusal resets the stream.
`BodyLimiter` not counting a body's last part is no fault: that part has at most 8 KiB, and the request leaves the aggregator in the same call.

**Measured** with 0.2.0, without TLS: an open job stream holds 2.0 KiB, an idle gRPC connection 6.5 KiB, and an idle HTTP connection 3.0 KiB.

**Cost.** Each gRPC call makes one more budget entry, a copy of its request and a pass over its headers. JSON bodies over 40 KB are scanned twice. The limit of connections now also follows the heap.

**Not bounded.** The frames that a paused feed has not read are limited to 1 MiB of payload per connection, without their overhead. That needs a token.
This ended when the gateway got its own gRPC transport, which appends the frames to one buffer, but the known issues kept the row. `GrpcTransportTest.pausedStreamKeepsOnlyThePayloadOfSmallFrames` now shows it with a million frames of one byte. My first test bounded the allocated bytes, and failed on 58 bytes of garbage per frame.

**Tests.** `GrpcMemoryTest`, `MessageLimiterTest`, `AnonymousClientTest` and `HttpServerTest`.
