# Held messages got the wrong TTL

**Found by** an independent model tester of messages. The case of many returns was found by reading the code.

**Symptom.** After an outage, all but 16 held messages of a key expired at once, and their repeats applied twice. An instance that began to wait during the outage missed a
message that a later one received.

**Cause.** The log kept 16 ranges of restarted TTLs and dropped the oldest. While a message was held, other processes compared their waits with an expiry that counted from the call.

**Fix.** A channel stores the position of its first held message. A held message with a TTL matches every wait, and its TTL starts in one place: when that position passes it.
The new start is written to the message's page, which is now small. Only a restart of more than 128 pages, or of old pages, needs a range, and no range is dropped before its messages.
Whether a message is live could not serve as that position, because it moves back while a start is undecided.

An independent model tester of client histories then found the same for a message whose answer waits for the instances that it started. Its TTL now starts again when the last
has settled. Holding the channel's position for it was rejected: later messages, which are answered already, would outlive their TTLs.

A later tester showed with [a script](scripts/history/unanswered-start-message-expires.py) that such a message still counted as expired before that answer. A wait that began then skipped it for its whole process, and a repeat with the empty key started a second instance.
The channel now names these messages, which count as held. An id also lasts while its message has a pending start.

**Beyond 64.** The channel first named at most 64, which the empty key can exceed, so a wait for that key missed a further one. Each message's own pending record now tells whether it is held, and the channel keeps lower bounds for the purge.
One bound that resets at a count of zero would never advance under steady traffic, and finding the next unanswered message takes unbounded reads. Two generations, of which only the newer grows, need neither.

**Cost.** One put per page whose messages were held for 500 ms or returned. A start message with a TTL changes its channel's record once more, unless its instance settles in the same transaction.

**Test.** `MessageStorePropertyTest`, `MessageStoreTest.manyReturnsDoNotShortenAnEarlierTtl` and `ttlOfAStartMessageCountsFromItsAnswer`, and `StartMessageTest`.
