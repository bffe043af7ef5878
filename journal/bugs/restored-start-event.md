# A buffered start message displaces the next one after a rollback (open)

**Found by** an independent model tester of histories, with [a script](scripts/history/restored-start-event-skips-buffered-message.py).

**Symptom.** An instance ended while the latest version lacked the start event of a buffered message. After that event returned, a correlation got 404 and started an instance with the older message. A message without a TTL was acknowledged and dropped.

**Cause.** The group's start position stayed on the older message, which took the lock at the next publication.

**Undone.** In `c4c40179`, a message without a TTL moved that position to itself. A tester of that fix showed that it [skipped the whole backlog](scripts/history/message-without-ttl-drops-start-backlog.py) of acknowledged messages, which is worse.

**Not tried.** Starting the older message when the event returns: no index lists the channels with such messages.

**Test.** `StartMessageTest.bufferedMessageStartsAnInstanceWhenItsStartEventReturns`, an expected failure, and `messageWithoutTtlDiscardsNoBufferedOneAfterTheStartEventReturns`.
