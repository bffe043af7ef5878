# The first search after an upgrade omitted hidden messages

**Found by** a model tester, as an unconfirmed lead. `scripts/operator/upgraded-search-omits-hidden-messages.py` reproduces it.

**Symptom.** For 5 of 5 keys with [hidden messages](hidden-message-pages.md), the first search listed 4 of 10 messages and no `endCursor`.

**Cause.** The search starts the repair, which publishes the copies in later transactions. The search took the log's current end for the last message.

**Fix.** While a channel is being repaired, its page has a cursor. The copies are appended, so later pages list them.

**Rejected.** Refusing the search, or ending the page at the repair's position. Every upgraded channel with indexed pages is checked, so a first search would fail or be empty
although nothing is hidden. By reading, that leaves one gap: a page that becomes visible in place after the search has passed it, for example because a delivery
was pending during the search. A new search lists it.

**Cost.** The first search of such a channel takes further pages, which may be empty.

**Test.** `StoredMessageTest.pagesOfTheFirstSearchListEachHiddenMessageOnce`.
