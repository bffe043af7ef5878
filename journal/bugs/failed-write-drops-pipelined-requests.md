# A failed write dropped pipelined requests

**Found by** `HttpServerTest.servesTheRequestsThatAClientPipelinedBeforeItDisconnected`, which timed out once on a busy machine.

**Symptom.** A client pipelined job completions and disconnected. Some were never served, so their jobs would run again. None had been acknowledged.

**Cause.** Reading pauses while requests are queued. If the write of a response failed before the loop had seen the end of the input, Netty closed the socket with its unread requests.

**Fix.** A failed write only shuts the output down. The socket is then read to its end, which closes it.

**Test.** `HttpResetTest` resets the client from the connection's own loop.
