# An emptied page hid later messages

**Found by** an independent model tester of messages.

**Symptom.** After a correlation had raced a cancellation, 6 of the next 10 acknowledged messages of that key were neither delivered nor listed.

**Cause.** A failed correlation removes its message and can leave an indexed page empty. When another page expired, the log's first indexed page
advanced over empty pages, on the assumption that a counted page is never empty, and passed the tail. With a purge limit of 0, the emptied page's task also
took its purge time of 0 for "deleted", so the page stayed counted for ever.

**Fix.** The first indexed page passes only pages without a record, and never the tail. An empty page is deleted whatever the limit.
`HiddenPages` repairs old records: an indexed page with messages before the first indexed page was hidden from its creation, so nobody has consumed it.
Making it visible is not enough once a cursor has passed it. Rewinding the cursor does not work either, because a subscription in another slot drops a message
with a lower key than its last. Such messages are published again.

**Cost.** A republished message arrives after later ones, and has a new key. The repair reads each page number of a channel with indexed pages once. It starts
at the channel's first use, because no index lists the affected channels.

**Test.** `MessageStoreTest`, `MessageStorePropertyTest`, and `StoredMessageTest` on a state that release 0.2.0 wrote.
