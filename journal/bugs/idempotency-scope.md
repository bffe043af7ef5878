# Different operations shared an idempotency key's record

**Found by** an independent model tester of messages; the job updates by reading the code.

**Symptom.** A publication that reused a correlation's key got 200 and was dropped. A correlation after a publication got 200 although nobody waited.
`UpdateJobTimeout` after `UpdateJobRetries` had no effect. A creation with result after one without got 504 at once. A repeated creation with result
got 504 after 2 minutes, although its key lasts an hour.

**Cause.** The request id hashes the internal command's type, and these operations share a command. The result of an instance was a separate record
with the retention of a gateway's request.

**Fix.** The engine appends a suffix for the operation to the record's key. It still reads the key without a suffix, and uses such a record unless its
response shows the other operation. A result is kept for an hour if its creation had a key.

The first version appended an empty suffix to all other keys. That has a length byte, and hid the records of 0.2.0; the test for them caught it.
Changing the hash was rejected: the gateway would have to send both ids, and pending correlations store the old one. Giving a creation with result a scope of
its own was rejected too: a client that repeats a creation with another `awaitCompletion` would start a second instance. That repeat is refused instead.

**Cost.** One more point read, in the same round, for a publication, correlation or job update with a key. Results of creations with a key stay on disk for
an hour. A job update that 0.2.0 recorded cannot be told from the other kind, so it suppresses both for the rest of its hour.

**Test.** `IdempotencyScopeTest`.
