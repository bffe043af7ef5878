# The commands hid the index's gaps

- **Found by:** an independent test of 0.4.0.
- **How it showed:** After a gap or a deletion by the retention, `instance list`, `get` and `history` said that nothing matched, or that the index was complete.
- **Cause:** None of them read `hasGap` or `truncatedUntil`.
- **Fix:** All three, and the 404 of REST, name both.
- **Cost:** None.
- **Test:** `InstanceListCommandTest`

## Open: stock clients cannot see a gap

A search after a gap, or beside a process whose level is too low, still gets 200 without those instances. The events are gone or were never written, so no answer can have them, and a stock client shows nothing but the items and the status.
The only other answer is a refusal. It would last for the whole retention after one gap, and for as long as one process has a lower level, for every search that does not exclude those instances. That was not built.
