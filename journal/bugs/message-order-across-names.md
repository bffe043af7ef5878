# A key's newer message overtook an older one of another name

**Found by** independent testers of client histories, messages and BPMN. The limit of 128 names was known from the project's own audit.

**Symptom.** Competing instances took the messages 0, 3 and 4 of six. Successors started from all messages of the first start event before any other. The order failed beyond 128 names
in another slot, and beyond 8 subscriptions if steps added names. An instance's newer wait could take a message from its older one.

**Cause.** A delivery yielded only to heads that named its own instance. Starts compared no ages. Each open carried all its siblings, which was quadratic and therefore limited.
When a step added a name, the instance replaced its undrained subscriptions, but only those in memory, and the replacements lost their positions in the queue.

**Fix.** A delivery yields to the older head of each channel in whose queue its instance is. Yielding to every head of the process was simpler, but lets an outage
of one instance block another that waits for other names. A succession compares the candidates of all start channels.
One command registers a set of siblings, and is acknowledged with a key of the channel's slot. Buffered deliveries carry such a key too. The instance returns a delivery that is older than
its last set, and refuses its copies for good, so nothing is replaced and no subscription has to be enumerated.

An independent model tester of the engine found that 8,000 waits for two names then took 19 s instead of 3 s: each sibling's cold read repeated the set's transaction. They are now read in one round,
and `scripts/bpmn/sibling-waits-register-slowly.py` takes 2.4 s.

**Cost.** A wait for several names in another slot takes one more outbox entry and two more commands. The number of commands is linear in the names.
An instance remembers 64 keys for the order across steps.

**Test.** `MessageOrderTest`, `NameOrderTest` with 250 names and a bound on commands. Without the prefetch, `ManyWaitsTest.coldSiblingsRegisterWithFewReruns` counts 396 runs of one transaction.
