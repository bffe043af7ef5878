# With a private CA, the Node.js SDK's gRPC workers get no job (open)

**Found by** an independent model tester of clients.

**Symptom.** A worker that is created together with its client logs "unable to verify the first certificate" for as long as it runs. Other calls of that client work.

**Cause.** `@camunda8/sdk` 8.8.13 reads the CA file in a promise. A worker builds its own channel at once, without the CA. The client refuses the handshake, so a node cannot help.

**Workaround.** Await `client.topology()` before the first worker. The deployment guide now says so.

**Tests.** `NodeSdkTlsTest`, with an expected failure, and [the script](scripts/clients/node-worker-ignores-ca.py).
