# The upgrade from 0.1.0 dropped undelivered messages without a TTL

**Found by** an independent tester of operators' tools.

**Symptom.** Release 0.1.0 had acknowledged two messages for consecutive waits of an instance in another slot. After the upgrade, the instance applied the first and never got the second.

**Cause.** That release dated the second wait to the first message's match time. Later ones add the transit times of the delivery and the open, which they can afford because they hold the first publication.

**Fix.** A channel of record version 1 stores the end of its messages. Until these are purged, their deliveries and the channel's opens use the exact times. A longer TTL for
old messages was the alternative, but it would revive expired ones.

**Cost.** None after those messages have expired. A directory that release 0.2.0 has already rewritten has lost the version.

**Test.** `StoredMessageTest.undeliveredMessagesWithoutTtlReachConsecutiveWaits`, on a state that release 0.1.0 wrote.
