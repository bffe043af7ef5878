# A retry revived a message after others had acted on its expiry

**Found by** an independent test of [the fix that restarts a TTL](ttl-ends-before-acknowledgement.md). No release has it.

**Symptoms.** After a gateway was cut off for longer than a TTL:

- An instance took a feed's messages in the order 0, 2, 1.
- It took two messages with one `messageId`.
- A search listed a message as consumed by a process that had skipped it, because the skipped range was purged.

And while commits took 540 ms, a publication with a TTL of 1 s was applied but never answered.

**Causes.** The retry undid the expiry, but not what had followed from it. Every retry had the same limit on its answer's delay.

**Fix.** `ExpiryReversal`: an expired message is revived only if its id was not reused, and each process that has passed it still records it as skipped, with all later messages of the key.
Otherwise it stays expired, as in 0.4.0. A retry's answer may take as long as the call so far, so each `INTERRUPTED` doubles the limit.

| Option, none measured | Outcome |
| --- | --- |
| Never revive | Brings back the original bug |
| Revive only the key's last message | A stalled commit with several messages of a key loses all others |
| Never interrupt a retry | A retry that joins the stalled commit is answered after its TTL |
| Hold each TTL until the gateway confirms the answer | Would fix the open cases too, but needs a new message and another write per publication |

**Cost.** Only the retry of an expired message reads more. The rule is conservative: a cursor cannot tell a consumed message from a purged range, so a message that one process has consumed is not revived for another.
Any later message of another name counts as taken, as do names in records of their own.

**Tests.** `RetriedPublicationTest` and `HeldEffectSimulationTest.constantlySlowCommitsAnswerAPublicationWithAShortTtl`.

A message that stayed expired was still acknowledged, until [a later fix](expired-message-is-acknowledged.md).
