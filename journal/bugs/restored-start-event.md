# A buffered start message displaces the next one after a rollback

**Found by** an independent model tester of histories, with [a script](scripts/history/restored-start-event-skips-buffered-message.py).

**Symptom.** An instance ended while the latest version lacked the start event of a buffered message. After that event returned, a correlation got 404 and started an instance with the older message. A message without a TTL was acknowledged and dropped.

**Cause.** The group's start position stayed on the older message, which took the lock at the next publication.

**Undone.** In `c4c40179`, a message without a TTL moved that position to itself. A tester of that fix showed that it [skipped the whole backlog](scripts/history/message-without-ttl-drops-start-backlog.py) of acknowledged messages, which is worse.

**Fix.** A start message waits until its lock is free and the latest version has its event. A lock names the channels that queue behind it, and its removal matches them.
A channel whose event is absent gets an entry in `SuspendedStarts`, which each installation and each acquired slot scans. The entry is due at the message's expiry, so it needs no other cleanup.

| Option | Outcome |
| --- | --- |
| Keep all former start names with the latest version | They grow with each version, and each end of an instance would read a channel per name |
| Index each message that queues behind a lock | A put and a delete for each, although the event is nearly always present |
| Poll the channel | 100,000 such keys would cost 10,000 transactions a second for their whole TTL, or start late |

**Limit.** A lock of release 0.3.0 names no channel until the key's next message of that name.

**Test.** `StartMessageTest`, from `bufferedMessageStartsAnInstanceWhenItsStartEventReturns` on.
