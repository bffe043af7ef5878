# Pipelined job completions were dropped at a disconnection

**Found by** an independent tester of client histories.

**Symptom.** Of 30 completions on one HTTP connection that was then closed, 29 were not applied.

**Cause.** A closed connection discarded its queued calls.

**Fix.** It serves them in order, as calls whose client has gone. It still drops them if the server ended the connection, because the client then repeats them. Serving only the completions was
rejected: one could overtake an earlier update of its variables. A request that the node had not read when the connection was reset cannot be served.

**Cost.** None.

**Test.** `HttpServerTest.servesTheRequestsThatAClientPipelinedBeforeItDisconnected`.
