# Polls ignore `idempotency-key` (open)

**Found by** a model, from reading the code. The API page exempted only feeds.

**Symptom.** A repeated poll with the same key leases further jobs, instead of getting the first answer. The jobs of a lost answer wait for their timeout.

**Why it stays.** A key is stored with one command in one slot. A poll is no command: the gateway fills it from leases that any partition has pushed. Storing its answer
would add a commit to each poll, and a repeat would give one lease to two callers, possibly after the job's completion. Refusing the header would break clients that add it to every call.
The API page now names the exception.
