# Instances that competed for several keys' buffered messages stalled

**Found by** an independent test of the [order among keys](newer-key-overtakes-older-message.md), which caused it.

**Symptom.** 20 instances that each took 3 buffered messages of three keys needed 11 to 16 s instead of 0.2 s, and a third of their creations timed out.

**Cause.** A message waits for the bounds of its instance's other keys. A subscriber behind another instance learned its bound only from the resend of its open. With A first for one key and B for the other, both waited for a resend, at each message.

**Fix.** From feature level 5, a channel sends its bound to a subscriber that registers behind another instance. An instance that defers a message for another key sends `broadcast_bound` if its delivery says that other subscribers wait. On it, that message's channel tells its undrained subscribers.
A channel whose first message is not deferred advances by itself, so nobody needs its bound. The command requests no match, and a message that waits for a timer does not send it, so two instances cannot wake each other for ever.

| Option | Outcome |
| --- | --- |
| Send the bound whenever the first message changes | Not built. Instances that wait for only one key would cost up to 128 commands per message |
| The deferring instance asks the other keys | Not built. The answer can still be too early, so it needs polling or a stored list of those who asked |
| Ask for the broadcast at every deferral | My first version. An instance without competitors paid a command per message |
| **Broadcast when the first message is deferred and others wait** | Chosen. The test's rounds take 0.9, 0.6 and 0.4 s in one run, without a timeout |

**Cost.** One command per registration behind another instance while a message is buffered. A deferred message costs one command, and a read and a command for each of up to 128 competitors.

**Open.** Two kinds of subscriber still learn a later bound from a resend: those beyond the 128 that a group lists, and those of a name that yields to an older message of another name with the same key.
The second is known only from reading. With 70 instances per key all 140 creations are answered within 200 ms, and with 130 only one of 260: `over128InstancesThatCompeteForTwoKeysNeedNoResend` is expected to fail.

**Tests.** `KeyOrderLimitTest.instancesThatCompeteForTwoKeysNeedNoResend` and `manyInstancesThatCompeteForTwoKeysNeedNoResend`.
