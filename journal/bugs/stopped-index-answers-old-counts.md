# A stopped index answered with old counts

- **Found by:** an independent test of 0.4.0.
- **How it showed:** With a paused index or a dead export, a search counted 30 running instances 190 s after their cancellation. On 48 nodes it counted 8 million of 20 million.
- **Cause:** Only the property `index` showed the lag, and stock clients ignore it.
- **Fix:** A search gets 503 if the index may lack a change that is older than 30 s. See [the rule](../index-freshness.md).
- **Cost:** Searches are unavailable during a backlog, and while a partition has no leader for over 25 s.
- **Test:** `IndexSearchesTest.refusesSearchesWhileTheIndexIsBehind`
