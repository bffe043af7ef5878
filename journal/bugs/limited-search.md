# A search by key with a small limit was empty although instances waited

**Found by** an independent model tester of client histories.

**Symptom.** Five instances waited for a key, while a client created and cancelled further ones. 149 of 1,500 searches with the limit 1 answered with no item.

**Cause.** The key's slot applied the limit, and the gateway then removed the hits whose instances had ended.

**Fix.** If a hit is refuted and the slot has more, the gateway asks again, and names the hits that it has confirmed and refuted. Repeating the whole search
was the alternative, but a large page of a busy key would never be without a refuted hit.

**Cost.** A further scan and round of confirmations in that case.

**Tests.** `RecordListingsTest.searchByKeyFillsItsLimitAfterRefutedHits` and `KeySearchTest.continuedSearchReplacesItsRefutedHits`.
