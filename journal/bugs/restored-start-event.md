# A buffered start message displaced the next one after a rollback

**Found by** an independent model tester of histories, with [a script](scripts/history/restored-start-event-skips-buffered-message.py).

**Symptom.** An instance ended while the latest version lacked the start event of a buffered message. After that event returned, a correlation got 404 and started an instance with the older message. A message without a TTL was acknowledged and dropped.

**Cause.** The group's start position stayed on the older message, which took the lock at the next publication.

**Fix.** A message without a TTL moves that position to itself if no lock, subscriber or scheduled matching delays a start. A message with a TTL still queues, so both start an instance.

**Not fixed.** The return of the event does not start the older message: no index lists the channels with such messages. After a message without a TTL, the older one starts nothing, and stays available to waits.

**Test.** `StartMessageTest.messageWithoutTtlStartsItsOwnInstanceAfterTheStartEventReturns`.
